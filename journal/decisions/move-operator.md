# A move has a deadline for progress, and optional work yields to a recovery

## Cancelling a move

**Problem.** The planner removed a learner under seven conditions. Each named one reason for which a leader refuses a promotion, and two were still missing:
two clocks that disagree only with each other, and a slow target beside a slow voter. Such a learner blocked its shard for 10 minutes.
A condition for the second had [restarted every slow copy](../bugs/balancing-copy-restarts.md), because the controller could not tell a copy in progress from a refused promotion.

**Design.** The leader reports the lag of a learner that has its snapshot. `MoveOperator` counts as progress a new descriptor, the end of the copy, a new lowest lag and a new leader.
Without progress for 20 s the move is cancelled, whatever the cause. That includes a move whose next step the leader keeps refusing, which had no deadline at all.
The timeout doubles with each failure of one shard. A repair then prefers another target, and balancing leaves the shard alone for 10 minutes.
`needsHealthyTarget` and its two helpers are gone. Two reasons to cancel remain, and neither guesses the leader's decision: the target should lose its replicas, or a repair needs the shard.

| Option | Why not |
| --- | --- |
| One more condition for each cause | The controller sees each clock alone, so it cannot compute the first |
| A flag for "the copy has finished" | A learner that works off a long log on a slow link would time out, and copy again |
| Bytes of the snapshot as progress | A snapshot can wait for minutes behind others, at the sender or the receiver, with nothing wrong. The copy keeps its 10 minutes |
| No doubling after the copy | A decommission with one unfit target would repeat a whole copy every 20 s |

**Cost.** A decommission or repair to an unfit target changes its target 20 s after the copy. It used to change as soon as the node reported its fault.

**Tests.** `TestLearnerWhoseClockDisagreesWithAVotersIsRemoved` and `TestBalancingLearnerThatCannotBePromotedIsRemoved` were known failures. The second now runs through the reports, since the planner alone no longer decides.

## Optional moves during a recovery

**Problem.** In one run at 65% of peak, the controller moved replicas between two nodes that had just returned, and back 6 s later, while 8 shards were under-replicated.

**Design.** A node is recovering if it or another voter of one of its data shards reports that it is catching up. Balancing, filling and merges copy nothing from or to such a node. Repairs do not wait.
A brake for the whole cluster was rejected: among 600 nodes some node is often restarting, and one that cannot catch up would stop all balancing. After a zone's return the two rules are the same.

## Shedding leaderships

**Problem.** In the same run a node that was slow from sending snapshots gave up all its leaderships at once, and its successor then led 17 of 20 shards. 15 such handovers followed.

**Design.** Every 600 ms a slow node hands over the share of its shards that equally utilized peers have room for, which is one minus its utilization, and at least a quarter.
It skips a successor that is refusing requests. The existing rule that ends a degradation when the peers have become as slow can then act before all load has moved.

The first version took a quarter in every step. It would have delayed the handover of an idle node with a slow disk by 1.8 s, for nothing, so the step follows the utilization.
Stopping as soon as the node is fast again is not possible: its meters keep a delay for 8 s.
