# A range deletion of long keys could leave a full disk full

**Found by** an independent model as a lead, and confirmed on real processes.

**Symptom.** On a full volume of 384 MiB with keys of 2,000 or 4,000 bytes, `delete-range` stopped at the floor of deletes, and the space never returned. The free space fell to between 1 and 6 MiB, where even compactions of 1 MB failed. 2 of 4 concurrent runs ended so.

**Cause.** Compactions made the data larger, and so took the space for cleanup permanently. Pebble ended a block only once it was 90% full, which with long keys was between a tombstone and its value.
The key was then stored three times: in both blocks and in the index. Two tables with 500 such keys compacted to 1.5 times their size.

**Fix.** A block ends before a key that does not fit, if it is at least 10% full, and has 4,352 bytes, so that a few versions of the longest key fit. The same compaction now halves the tables. Of the lengths up to 4,096, in steps of 4, none grew.

**Options.** The wrong guess was the sweep's own tombstones. Compacting them from the floor of deletes on, instead of that of `Quorum`, left 3 of 4 runs stuck. The lower threshold alone left keys from 4,000 bytes on at 1.5 times.

**Test.** `TestCompactionOfLongKeysWithTheirTombstonesTakesNoFurtherSpace`. On the real volumes 4 of 4 deletions completed, with at least 30 MiB free.

**Cost.** A read that misses the cache takes a block that is 6% larger. That was not measured.

**Limit.** Escaping makes a key of nearly 4 KiB with over 200 zero bytes longer than a block.
