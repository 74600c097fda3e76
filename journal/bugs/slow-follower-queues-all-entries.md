# A slow follower queued the entries of all its leaders

**Found by** reading, after [the fix of catch-ups](catch-up-memory.md). A unit test shows it; no real process was measured.

**Cause.** Raft bounds the entries in flight at 8 MiB for each shard. A worker's inbox and the log's buffer had no limit.

**Fix.** A node drops appends, except the catalog's, while those two hold a sixteenth of `--memory`, and at least 32 MiB. The leaders send them again as backlogs, which have their own budget.

**Test.** `TestSlowWorkerQueuesABoundedSizeOfEntries` covers the inbox. The part of the log's buffer has no test.

**Cost.** Two atomic additions for each frame with entries. After a drop, a shard's follower lags until its leader probes it again.
