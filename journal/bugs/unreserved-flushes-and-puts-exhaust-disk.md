# A flush beside a compaction, and a leader's own puts, exhausted the disk

Both were found by an independent model. Two writers took space without asking the [allocator](../decisions/disk-space-allocator.md).

## A flush beside a compaction

`TestCompactionsOfPendingSmallValuesStayWithinTheFreeSpace` exceeded its capacity in 1 of 186 runs, and in 4 of 52 with the race detector, with 20 processes on 12 cores.
Two traces of its file operations were alike. A compaction had written 1.0 MB and left 1.3 MB free. Then 1.7 MB reached the memtable.
The compaction stopped, but kept its output during the second that precedes its cancellation, and the flush wrote 1.4 MB meanwhile.
The guess that the test's sum of file sizes is not atomic, and so too high, was wrong: a second listing had the same excess.

A flush that does not fit while a compaction has unused output now waits until it does, for at most 3 s. It cannot wait longer, because only a flush lets the log be truncated.
Cancelling the compaction without its delay was not tried: Pebble deletes the output asynchronously, so the flush would have to wait anyway.

With that, the unchanged assertions passed 62 of 62 runs with the race detector, with 12 processes on 12 cores.
`TestFlushWaitsForTheSpaceOfACompactionsOutput` forces this order. It failed 3 of 3 runs before, and passed 61 of 61 afterwards.
`TestSweepFreesADiskThatSmallValuesHaveFilled` still fails. There the flushed tables themselves fill the disk, so it has another cause.

## A leader's own puts

This is find 3 of the [trial](../reviews/trial-of-full-and-slow-disks.md). A leader checked only the sampled state, which lacks the memtables and the last 250 ms.
Each proposal now counts as an allocation, and a leader takes puts only while the class of replication has free space. Otherwise it answers `unavailable`, and the router repeats the put.
By then the node has flushed, or it is full. The check precedes the proposal and does not use its size, because only a class without any free space triggers a flush, and a large put could otherwise wait indefinitely.

`TestPutsOfALeaderDoNotExhaustItsDisk` fails without the check. The table has one run each of a sole node with `--memory 2GiB` on tmpfs. The earlier build did not exit in these runs, unlike in the trial.

| Volume and reserve | Largest value | Callers | Lowest free space before | Afterwards |
| --- | --- | --- | --- | --- |
| 256 and 64 MiB | 3.5 MB | 32 | 6 MiB | 47 MiB |
| 256 and 64 MiB | 50 KB | 32 | 17 MiB | 35 MiB |
| 512 and 128 MiB | 3.5 MB | 24 | 31 MiB | 96 MiB |
| 512 and 128 MiB | 3.5 MB | 32 | 53 MiB | 45 MiB |

**Cost.** Puts slow down near the reserve, since an allocation counts twice for over a second. These runs took 15 to 21 s instead of 8 to 10. The cost for a disk with space is an atomic addition and a few loads per proposal, and was not measured.
The free space still fell below the floor of replication. Compactions may use that space, but this was not traced.

## Retries starved some puts

`TestPutsOfALeaderDoNotExhaustItsDisk` later failed with seeds 3 to 6: up to 58 of 256 puts were not served, because some writers' retries never met a moment with free space.
An earlier flush of the memtables changed nothing. A leader that is not full now queues such puts in order, and seeds 1 to 9 pass.

## Later fixes

[Compactions now fit on a full disk](../decisions/compactions-on-a-full-disk.md), and a follower that cannot be removed [asks for a snapshot](full-follower-that-cannot-be-removed.md).
