# A reboot just after a repair began left shards waiting for the dead node

**Found by** an independent model that tested the core under faults, in 9 of 24 attempts. One node was dead, the repair added a learner on a new node, and a follower rebooted at that moment.
Three of four members and the catalog ran, yet the shard stayed unavailable and the repair never ended.

**Cause.** The rebooted node's checkpoint listed neither the dead node nor the learner, which it had not met yet. The leader's pending promotion made both required.
A checkpoint stood in for a member only if exactly one was unlisted, even if the other had answered.

**Fix.** An unlisted member that has answered stays required, and the checkpoint stands in for the one that has not. Every quorum without the rebooted node still includes a member that answered.
That member's run does not matter: the node has acknowledged nothing to it since the checkpoint.

**Rejected.** Delaying the promotion until the voters are bound leaves the time in which the follower is dead and its epoch has not ended.

**Tests.** The protocol script `checkpoint_before_learner` waits without the fix. `checkpoint_two_silent_peers` still waits while both are silent, and now recovers once one answers.
`restart.pml` has the new rule, and passes with each pair of excluded members in both halves of a replacement.

**Cost.** None.
