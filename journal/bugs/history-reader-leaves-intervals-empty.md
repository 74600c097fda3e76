# The history's reader left the intervals of `chaos` empty

**Found by** CI, in `TestShortRunKeepsEveryPromise`, which requires that the intervals count most of a run's operations.

**Symptom.** The timeline's intervals showed no operations and no latencies. The history and its verdicts were right.

**Cause.** Since `17e5f5a2` the reader decodes eight blocks for each core in parallel, and visited none before it had read them all.
That suits `verify`, which reads a complete file. `chaos` follows a growing file with the same function, so it waited for blocks that were not written yet.

**Fix.** `8337d00d`: `VisitEntries` reads one block at a time, and only `Load` decodes in parallel.

**Test.** `TestEntriesOfAGrowingFileAreVisitedBeforeTheNextRead` visits 0 of 100 entries without the fix.

**Cost.** None for `verify`, which uses `Load`.
