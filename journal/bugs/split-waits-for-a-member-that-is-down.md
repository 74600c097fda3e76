# A shard did not split while a member was down

**Found by** the project's own review, and shown by an independent model that tested stress: 94 MiB stayed in one shard of at most 8 MiB after its leader was killed.

**Cause.** A leader refused to split until every member had acknowledged an entry in its term. A new term, and every new right half, therefore blocked splits for a whole outage.
The rule prevented [a deadlock](../reviews/split-review.md): a member gets the right half without the left, the only node that knows of the split's commit loses its disk, and the two survivors refuse each other's snapshots.

**Fix.** The deadlock needs that order of snapshots, so the order is now forbidden instead of the split. A snapshot of a shard that has committed no entry names its left neighbour,
if that lists the receiver. The receiver refuses it until it holds or has destroyed that shard. Once the right half has committed, a majority knows of the split.
An earlier build ignores the field, so the old rule stays until cluster version 3 is active.

| Option | Why not |
| --- | --- |
| Record in the shard that every member has had state | A right half that is created during the outage still cannot split, and a growing key range needs exactly that |
| Let the right half's snapshot prove the commit of the split | The receiver may hold only a later descendant, so each shard would need the list of its ancestors |
| Require the neighbour only while its generation equals the right half's | A merge's lock raises the generation before the right half has committed |

**Tests.** `TestShardSplitsWhileItsFormerLeaderIsDown` and `TestRightHalvesSplitWhileAMemberIsDown`. `TestChainedSplitsRecoverAfterADiskLoss` now requires the second split,
and fails without the new refusal. It no longer requires a put to the newest shard before the disk loss, because that shard has one replica until then.
`model/split.pml` passes with splits by a majority, and its mutant `RIGHT_HALF_BEFORE_LEFT` fails.

**The split that waited 61 s beside an isolated node** ([flaky checks](../reviews/flaky-checks.md)) fits this cause: the wait ends when the repair replaces that node. It was not reproduced.
The earlier guess, a learner on the isolated node, is refuted by `TestShardSplitsBesideAnIsolatedLearner`.

**Cost.** A member that returns needs one more snapshot before it can complete the majority of a right half that has never committed. The model takes about 30 times as many states.
