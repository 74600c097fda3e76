# Cleanup compacted all keys at once, and the node ran out of space

**Found** by an independent model that tested storage.

**Symptom.** On a volume that small values filled to two thirds, the release of a snapshot ended the node with `no space left on device`.

**Cause.** One manual compaction covered all keys, and Pebble frees the inputs only at its end. Its own compactions had no bound in terms of the free space either.

**Fix.** A manual compaction takes one partition at a time: at most a quarter of the free space and an eighth of the tables, or one table with those above it. One that would leave less than a quarter of the reserve waits.
A sparse table of deletions could still overlap a whole level, so new tables end at the bounds of such partitions. Fewer compactions run at once when space is short.

**Tests.** `TestCleanupNeedsNoMoreSpaceThanTheReserve`, `TestNewTablesEndAtPartitionsOfTheFreeSpace`, `TestCompactionWaitsForFreeSpace`.

**Cost.** Once the tables exceed a quarter of the free space, flushes write more and smaller files. The effect on throughput was not measured.

**Limit.** A table that was written with much more free space keeps its width until it is compacted.
