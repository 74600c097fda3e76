# After a peer's restart, deletes no longer freed a full follower

**Found by** an independent model that tested full disks. No data was lost.

**Symptom.** A follower with a reserve of 243 MiB was behind on several shards. While a peer restarted, its [backlogs](log-backlog-exhausts-reserve.md) left about 60 MiB.
It then refused the snapshot that would have freed 300 MiB, so its shards refused all puts.

**Cause.** Work that frees space needed more free space than work that takes it had to leave.

| Step | Had to leave, of the reserve | Now | Test |
| --- | --- | --- | --- |
| Backlog with puts | 1/8 | The same, or up to three log segments in a small reserve | `TestBacklogOfDeletesFitsAfterPutsHaveReachedTheirFloor` |
| Backlog without puts | 1/8, so no less than puts | 1/10, or one segment less | The same |
| Shrinking differential snapshot | 1/2 | Or [four fifths](shrinking-snapshot-exhausts-disk.md) of the free space, down to 1/12 | `TestFollowerBelowHalfOfItsReserveTakesASnapshotThatFreesSpace`, `TestShrinkingImportLeavesMostOfTheRemainingReserve` |
| Compaction for cleanup | 1/4, with partitions of at least 1/8 | Or half of the free space, with partitions down to 1/32 | `TestCompactionFreesSpaceAtTheFloorOfImports` |
| Cleaner | Nothing: it copied until `ENOSPC`, which a concurrent write of the log does not survive | The size of its copy, or 1/12 | `TestCleanerStartsNoCopyThatExceedsTheFreeSpace` |

Each test fails without the fix. Only the snapshot's row was seen on real processes; the others come from reading the code.

**Rejected.** A floor alone: a snapshot counts as shrinking until it has received more than is stored, so every large one would reach the floor every 20 s, beside a running compaction.
Half of the free space, which was tried first, refused 27 MiB with 53 MiB free. A floor of 1/16 is less than one log segment on a volume of 1 GiB.

**Measured** on three processes. Before, puts failed until the script ended 90 s after the deletes. With the limit of a half, they resumed after 17 and 18 s, and after 33 s with values of 700 bytes.
With two thirds, which [was unsafe](shrinking-snapshot-exhausts-disk.md), they resumed after 17 s, and after 27 s when both peers had restarted in turn.
In four runs the follower itself was also killed twice while the peer was down, which resets its account of backlogs. It kept running with as little as 12 MiB free, and then stayed full with 53 MiB or less:
the shard had 27 MiB of live data that the follower lacked. One of those runs had the limit of two thirds.

**Cost.** A snapshot that turns out too large holds more of the reserve until it is aborted. Below half of the reserve, tables are up to four times smaller.
Near the floor, the cleaner skips files that are mostly live.

**Open.** A snapshot whose additions exceed its limit waits, however much it deletes: `TestFullFollowerFreesDeletesBesidePutsThatDoNotFit`. After a missed split, the right half's snapshot waits for that of the left half, which may be a growing one:
`TestFullFollowerFreesTheRightHalfOfAMissedSplit`, seen once on real processes. Comparing the left half with the whole stored span was rejected on paper, since any grown and split shard could then keep the space down to the floor.
The same model showed it with 200 MiB of missed puts in the left half. If those exceed the free space, no limit helps: the node would have to give up the right half's keys
while its voter of the left half still covers them, and could be elected. That was not attempted, since it risks lost data.
