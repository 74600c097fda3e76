# Splits, merges and replicas without state

## No replica without state

A member that has no data yet is not a Raft node at all. The store answers for it with a request for a snapshot. That removes the
uninitialized replica, whose votes and persisted terms are a known source of faults.

Raft also never sees a snapshot. The store installs it, reopens the replica by the same path as a restart, and hands Raft an empty append after the
snapshot's last entry. Bootstrap, split, snapshot and crash recovery thus share one function, `alignLog`.

It has one consequence. After a split, two replicas of the left shard can skip the split entry by snapshot, which leaves the right shard with
state on one node, where it can never be elected. Any replica may therefore send a snapshot, not only a leader. Committed state is safe to install
from anywhere.

## The right half on one disk

That consequence was first taken for a question of liveness. Seed 449198 showed that it also loses data: the replicas that skip the split clear
the right half's keys, and the loss of one disk then loses the shard. Two rules prevent it.

- The state lists the entries of its last splits. A snapshot's receiver that has logged one of them applies it first.
- The left half neither splits again nor changes its members until the right half has committed an entry. Either could discard a copy.
  A leader that skipped the split, and so cannot tell, hands over when a membership change is waiting.

A [review](../reviews/split-review.md) showed that these two were not enough, and added three more.

- A replica applies its committed entries before it is destroyed or replaced. The right half's first commit does not prove that a majority has flushed the split.
- A shard splits only once every member has acknowledged an entry of its leader, and so has state.
- The handoff also covers a waiting split, and a leader that is locked for a right neighbour that its node never had.

`model/split.pml` covers all of these but the handoff.

## Merges

The first design froze the right shard and proposed the merge once all its replicas had flushed the freeze. The hard part is giving up.

| Option | Why not |
| --- | --- |
| The freeze is final | One failed node makes the right shard unavailable until it returns |
| The controller aborts | The catalog is then on the data path |
| The left shard's generation decides, and the right one unfreezes when it sees it change | Stale right replicas cannot tell "aborted" from "merged and split again" once the left shard has moved |
| Carry the right shard's last entries in the merge entry | A replica that needs a snapshot of the right shard blocks the left one |

The chosen protocol is a two-phase commit whose decision is in the right shard's own log: lock, freeze, seal or abort, absorb or unlock. Only the
seal needs every replica, and it can be abandoned. Since both shards are on the same nodes, each leader reads the other shard's committed state
from its own node, and no message between shards exists.

The watermarks need not be equal. The result takes the higher one, if the safe point and the snapshots of both spans permit it.

One tenant can have a fence on one side of the boundary only. Keeping that fence's timestamp would let the deletion commit below writes that the
other side had taken, so the merged fence is raised to the merge's timestamp.

## Two workers, one span

The two shards can be on different workers. Instead of a lock between them, the node keeps a table of claims on spans. A replica clears only
what it still claims, a frozen replica neither reads nor sweeps, and of two overlapping stored states the newer one wins at startup.
