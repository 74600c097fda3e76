# A paused replica deletes what its shard has removed

**Problem.** A full follower drops puts, and the deletes that would free it come later in the same log. A snapshot has both, and is installed atomically, so its additions must fit before anything is freed.
[Removing the replica](disk-space-allocator.md) solved that, and [ended shards at the next failure](../bugs/full-follower-removed-without-replacement.md).

**Design.** After 15 s of refusals, the follower asks its leader for the keys and timestamps of the shard's versions, a page at a time, and deletes its other versions by range deletions. That needs almost no space.
The first deletion marks the replica as *pruned*, in the same batch. It then answers no request, sends no snapshot and takes no entry, until a differential snapshot replaces its state.

An orphaned span that awaits its snapshot is pruned in the same way.

The replica keeps its log, its vote and its binding, so it still counts for leases and elections. It is pruned only if it lacks a committed entry, so Raft cannot elect it, and a majority without it has everything that it has acknowledged.
Because the mark makes the data unusable, safety does not depend on which versions are deleted.

**Options.** All were rejected on paper.

| Option | Why it lost |
| --- | --- |
| Admit a snapshot that shrinks the shard below the floor of puts | It frees nothing if the additions alone do not fit, which three existing tests require. Only the end of a transfer shows whether it shrinks |
| Discard the replica's data, and wait for a full snapshot | A replica without state neither votes nor answers a restarted peer. It then needs space for the whole shard at the moment that it is needed |
| Remove the voter only once its shard has shrunk, and add it again | The shard has two voters until the copy fits, and the rule compares two nodes' estimates |
| Raise the follower's watermark, so that it could replay the log afterwards | Its sweep would remove versions that a hold later in the log needs |
| Keep the newest version of each key that still exists | A rebuild would lose less, but a shard whose values were all overwritten would need twice its size to catch up |

**Measured** on three processes, with one shard and one volume of 256 MiB. The node missed a part of 220 MiB in one tenant, and 60 MiB in another. It was fully replicated 28 s after the first tenant's deletion, and never had less than 36 MiB free. One run.

**Cost.**

- While a shard is paused, its keys cross the network repeatedly. A node prunes one shard at a time, and each at most a tenth of the time.
- A pruned replica needs a snapshot where a backlog might have fit.
- A rebuild from a pruned replica, after both other disks are lost, lacks the keys that were overwritten since it was paused. Its plan reports that no write is certain.
- A leader without the pruned replica's first missing entry among its applied ones cannot repair it. That takes a voter that never learned of that commit, and the loss of the leader that made it.

**Tests.** `TestPruningKeepsExactlyTheVersionsThatBothReplicasHave`, `TestPrunedReplicaAnswersNothingUntilItHasASnapshot`, `TestSeedsWithAFullDisk`, and the unchanged tests of `reserve_limits_test.go`.
