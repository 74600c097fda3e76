# One allocator of disk space, and a pause for full followers

**Problem.** Seven known issues had one cause. A full follower had to keep replicating in order to receive the deletes that would free it, so its shards refused all puts,
and twelve rules with eight fractions divided its reserve. [The last of those fixes](../bugs/shrinking-snapshot-exhausts-disk.md) ended with "no fraction serves both".

**Design.** `diskspace.Allocator` has four classes with descending floors, which [the architecture](../../docs/architecture.md#free-space) lists. Three changes made the other rules unnecessary.

| Change | What it ends by itself |
| --- | --- |
| A shard needs only a majority with space. The follower drops any append that does not fit, committed or not | Refused puts beside one full disk, and delayed appends that exceeded the free space |
| A replica that makes no progress for 15 s asks to be removed, by an ordinary change of members | Deletes that waited behind puts, also after a missed split. The classes for growing, shrinking, small and unchecked snapshots, the single holder of the reserve, and snapshots in place of backlogs |
| Compactions check the free space while they write, and are cancelled. Blob file rewrites check it before they start | Exits during a catch-up, the margins that kept a compaction from ever fitting, and the tracking of pinned rewrites |

A snapshot's header now says whether its sender needs the receiver, which ends the issue of two healthy nodes that cannot reach each other.

**Options.**

| Option | Result |
| --- | --- |
| Pause as soon as the disk is full | Rejected on paper. Equal disks fill at nearly the same time, and the first would lose replicas just before the second stops the puts. With the pause at 3/4 of the reserve, three volumes of 512 MiB filled and recovered without a removal. A node that hovers there also stays full, so it gets no learner that it would have to give up again |
| Remove a replica only if its shard has shrunk | Rejected on paper. It compares two nodes' estimates, which include garbage, and a node whose data has outgrown it would keep all its shards paused instead of giving up a few |
| The leader pauses from a flag in the heartbeat | Rejected on paper. Appends in transit still arrive, and no leader knows how many replicas the others remove |
| Refuse a small volume at startup | Not done: existing directories must open |
| A ballast file | Not done. A node still exits if another program takes the last byte |
| Delete differential snapshots, about 300 lines | Measured, and rejected. A node with 850 MB in 40 shards and about 450 MiB free caught up in 32 s instead of 10 s, with 95 refused snapshots instead of none, and 2.2 GB sent instead of 0.9. One run each |
| A compaction concurrency of 0 while space is short | Pebble divides by it. A cancelled compaction sleeps for a second instead |
| A fixed margin of 512 KiB for the buffers of compactions | It kept a table of 263 KB from being compacted with 346 KB free, and concurrent compactions exceeded it. Their buffers are counted now |

**A wrong guess.** The first version passed every simulated test, and its follower still exited on a real volume of 512 MiB with values of 700 bytes. It also refused 1% of the puts.
The failing write was to a blob file. An append counted only for a second, although its memtable is written later, and blob file rewrites were not checked at all.
The refusals are attributed, by reading, to brief stalls of the healthy follower: each made the leader rely on the full one, which then spent its reserve.
Memtables and rewrites now count as taken, and a leader waits 3 s for a healthy voter. These three fixes were measured only together.

**Measured** on three processes on three shared cores, with `--memory 512MiB`, 16 tenants and ext4 volumes. After the load, 12 tenants were deleted, and one of the rest was exported to count its keys. Each row is one run.

| Small volumes | Load | Puts refused | Lowest free space | Removals | Not full and fully replicated after the deletion |
| --- | --- | --- | --- | --- | --- |
| One of 512 MiB, first version | 600 MiB of 700 B | 9,077 of 898,000 | 0, and an exit | 3 | Never |
| One of 1 GiB, first version | 1,500 MiB of 6.5 KiB | 0 of 236,200 | 42 MiB | 8 | 23 s |
| One of 512 MiB | 600 MiB of 700 B | 0 of 898,000 | 73 MiB | 5 | 40 s |
| The same, frozen during the second half | 300 MiB of 200 B | 0 of 1,572,000 | 50 MiB | 2 | 13 s |
| The same, with another node killed for 26 s | 6.5 KiB until refused | All from then on | 69 MiB | 0 | 11 s |
| Three of 512 MiB | 700 B until refused | All once full | 88 MiB | 0 | 5 s |

**Cost.**

- A shard whose replica is paused or removed tolerates no further failure. Before, it refused puts and kept three current replicas. If a second node fails, a paused voter can still catch up from its reserve, but a removed one cannot.
- A disk that another program fills below the pause loses the replicas of its busy shards, a quarter of the reserve every 15 s, even if that does not free it.
- With a paused follower, commits resume 3 s later after another voter's failure.
- The code did not shrink: the files of this area have about as many lines as before, because differential snapshots stayed.

**Tests.** `internal/testing/sim/full_disk_test.go`, whose random runs passed 120 seeds, `TestCompactionWithoutSpaceFailsAndCanBeRepeated`, `TestBlobFileRewritesWaitForFreeSpace`, and the seven tests that were marked as known issues.
