# Compactions that fit on a full disk

**Problem.** `TestSweepFreesADiskThatSmallValuesHaveFilled` left 1 MB free beside 14 MB of tables. The sweep's tombstones took 1.3 MB and exhausted the disk,
and no compaction could have freed it, because one table had 2 MB. The [allocator](disk-space-allocator.md) left space for cleanup, but nothing made cleanup fit into that space.

**Design.** The rows are in the order in which they were added. The results are runs of that test, 12 to 24 at once on a busy machine.

| Change | Result |
| --- | --- |
| No table exceeds a twelfth of the space between the floors of `Quorum` and `Cleanup`. Each flush updates the split keys. Below the floor of `Quorum`, a sweep compacts its garbage before each step | Tables of 32 KiB: 3 of 3 failed, since their footers took 0.7 MB. 128 KiB: the one run hung |
| Partitions of 1/16 of the free space instead of 1/4 | 96 KiB: 4 of 4 failed. 128 KiB: 3 of 4 hung. 192 KiB: 4 of 4 passed |
| A compaction without space fails instead of being cancelled. Pebble repeats a cancelled one at once, and prefers it to every manual one. After a failure it skips those tables for 30 s | 5 of 12 processes hung, with two runs each |
| A compaction first waits 100 ms for the deletion of replaced files | 1 of 16 hung |
| Split keys are replaced when they no longer resemble the ideal ones. Before, only a change of size replaced them, so they stayed coarse after large tables had been split | 1 of 24 hung |
| A failed compaction within level 0, which Pebble does not skip, ends the manual compaction that waits behind it | 48 of 48 passed. With the race detector 3 of 22 failed, at least one of them with a table of 2 MB left |
| `Open` rewrites the tables that exceed the whole space for cleanup, up to 256 MiB of them | 20 of 20 passed, and 8 of 8 with the race detector |

The failure replaces the estimate of a manual compaction's input, which is deleted. That estimate also refused compactions whose inputs were mostly garbage.
A sweep stops while its garbage cannot be compacted and no space is left, so such a node stays full instead of exiting.

**Options that were not built.**

| Option | Objection |
| --- | --- |
| Constant partitions | Each flush of a node with 10 GB would write over 100 tables, however much space is free |
| The other classes leave the size of the widest compaction | A backlog that the majority needs would fit less often |
| Deleting differential snapshots, to shorten this area by about 250 lines | A full replica that cannot be removed [depends on snapshots](../bugs/full-follower-that-cannot-be-removed.md), and they were [three times slower](disk-space-allocator.md) without |

**Cost.** Tables are at most 9 MiB on a volume of 4 to 100 GiB, and 24 MiB on one of 250 GiB. The effect on throughput was not measured.
Large tables beyond the first 256 MiB keep their size until a compaction or the next start rewrites them. The eight files of the area have 1,249 lines, from 1,189, and their predecessors in `b6f5f55` had 1,192.

**Tests.** `TestSweepWaitsWhileItsGarbageCannotBeCompacted` is new. `TestFlushWaitsForTheSpaceOfACompactionsOutput` now delays the deletion of a failed compaction's output, since no compaction keeps its output for a second any more.
