# Cleanup compacted all keys at once, and the node ran out of space

**Found** by an independent model that tested storage.

**Symptom.** On a volume that small values filled to two thirds, the release of a snapshot ended the node with `no space left on device`.

**Cause.** One manual compaction covered all keys, and Pebble frees the inputs only at its end. Its own compactions had no bound in terms of the free space either.

**Fix.** A manual compaction takes one partition at a time: at most a quarter of the free space and an eighth of the tables, or one table with those above it. One that would leave less than a quarter of the reserve waits.
A sparse table of deletions could still overlap a whole level, so new tables end at the bounds of such partitions. Fewer compactions run at once when space is short.

**Tests.** `TestCleanupNeedsNoMoreSpaceThanTheReserve`, `TestNewTablesEndAtPartitionsOfTheFreeSpace`, `TestCompactionWaitsForFreeSpace`.

**Cost.** Once the tables exceed a quarter of the free space, flushes write more and smaller files. The effect on throughput was not measured.

**Limit.** A table that was written with much more free space keeps its width until it is compacted.

**A rare failure of the test.** `TestCleanupNeedsNoMoreSpaceThanTheReserve` once measured a peak of 146% on a loaded machine, against its limit of 133%. It also counted replaced tables that Pebble had yet to delete,
and its volume reports no capacity, so no compaction waited for those. In 449 further runs the peak was 106 to 116%, and with 20 ms for each deletion over 210%.
It now waits for pending deletions before it measures: 106% in all 320 runs, and with the delay. It still fails with one partition.
