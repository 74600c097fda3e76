# The log of an idle node used the last free space

**Found by** an independent model, once. It then repeated on a sole node and on a follower.

**Symptom.** A node with 8 MiB free on 5 GiB lost 40 KiB a second without any client, and exited after three minutes with `no space left on device`.

**Cause.** A node syncs its peer record ten times a second, and each sync takes a block of 4 KiB. The log grows to three segments, or 48 MiB, before it recycles one, and their files are sparse.
That is more than the last floor of 16 MiB, and more than the ballast that a start frees.

**Fix.** The log halves its segments, down to a sixteenth, until two fit above the floor of `Cleanup`. It then keeps one closed segment, waits for no follower, and asks for a flush sooner. The format is unchanged.

A small log is not enough by itself. No compaction runs below that floor, so each flush deepens level 0, and Pebble stops all commits at 100 sublevels. A node at 12 MiB added one table in 45 s, and one in 5 s under a flood of snapshots.
So a running node deletes a second ballast once less than its size is free. At 50 sublevels it deletes the ballast of the next start too, which is what an exit and a restart would do.

| Option, rejected on paper | Why not |
| --- | --- |
| A running node deletes the only ballast at once | A program that is still writing takes that space, and the next start has none |
| Stop the peer record below a floor | The node would grant no ceiling, so a full majority could not delete a tenant |
| Preallocate the log's three segments | It takes as much space, and does not help a node that has started with only its ballast |
| The floor of `Cleanup` shrinks with the segments | It then recedes from every writer, until nothing is left for a flush |

**Measured** on real processes and ext4 volumes of 5 GiB, one run each.

| Run | Before | After |
| --- | --- | --- |
| An idle follower with 8 MiB free | Exit after 3 minutes | 27 to 38 MiB free for 17 minutes |
| An idle sole node with 1 MiB free | | 24 to 31 MiB free for 17 minutes |
| An idle sole node that has exited on a filled volume, and starts with only its ballast | Exit within 14 minutes, with no ballast left | 23 to 28 MiB free for 16 minutes |
| Three nodes with 40 MiB free. One is down for 120 or 240 s, and another then fails | A tenant can be deleted | The same, also with 8 MiB and 5 or 60 s |
| A sole node with 8 MiB free, and changes of a retention | Exit after 1,844 | 13,797 refused, and the node runs |
| Another program takes both the free space and the first ballast, except for 15 MiB, and an operator creates snapshots | | 50 tables after 25,027 snapshots. Then 2 tables and 37 MiB free, without a failed request |

**The first smaller log dropped the entries of an absent peer.** An independent model showed that a peer which was as full, and so could take no Raft snapshot, stayed behind, and that one more restart stopped the catalog in 5 of 5 runs.
The first remedy copied all entries forward while a peer was away, if they took at most a quarter of the dropped segments. Another independent model showed that this was worse: with 240 MiB of log and an abrupt fill, the copy took the last space, and both running nodes exited. And 6 MB of earlier puts made it drop the one missed entry.
A smaller log now always keeps each group's newest entries, in equal shares of a quarter of one small segment, and knows nothing of the peers. Admitting small snapshots below their floor was not built: it helps only the catalog, and their installation needs compactions.

A third model found that 256 idle shards left the catalog too small a share, in 6 of 6 runs. The catalog now takes up to half first. No tester has tried that.

**Open.** The other shards still get equal shares, although most hold only entries that every peer has: `TestSmallerLogKeepsTheNewEntriesOfAShardBesideManyIdleOnes`. Keeping the newest of all shards needs their age, which a copy's position does not show.
And a node with 50 MiB of unflushed writes exits if one allocation leaves it 12 MiB, as in `4d6a9338`, which then does not start again: `TestFlushAfterAnAbruptFillFitsOnTheDisk`. Releasing both ballasts before that flush was not tried, and would leave none for the start.

**Tests.** `TestSmallerLogKeepsTheEntriesOfAnAbsentPeer`, `TestSmallerLogKeepsTheCatalogsEntriesBesideManyGroups`, `TestSmallerLogKeepsABoundedNumberOfEachGroupsNewestEntries`, `TestIdleLogFitsBelowTheLastFloor`, `TestRunningNodeReleasesOnlyItsOwnBallast`, `TestNodeReleasesItsLastBallastBeforeAWriteStall`. The log's model test now changes the divisor between crashes.

**Cost.** Up to 32 MiB more of each volume. With under 48 MiB free, a node keeps as little as 256 KiB of entries for a peer, which otherwise needs a Raft snapshot.
A program that writes slowly can take both ballasts, and the node then starts only after space has been freed. A sync has one more comparison.
