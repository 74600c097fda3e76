# Restarted nodes waited 64 s for a time that only a lost node had used

**Found by** `TestLostNodeSeeds` 1200549 and 1500004, and traced by an independent model.

**Symptom.** Two restarted nodes had clocks that agreed, and stamped nothing for 64 s.

**Cause.** They remembered that a running node's time had contradicted theirs. Silence must not end that contest, because a partition would then make a wrong clock right.
In 1500004 the contesting node's disk had been destroyed, so it could never answer again.

**Fix.** A contest names its node, also when it is relayed, and ends when that node is no longer an active member. `TestMismatchEndsWhenItsNodeLeavesTheCluster` covers it, and seed 1500004 passes.

**Kept.** In 1200549 the contesting node had only restarted, and the wait remains, as the guarantees state. The simulator allowed for it only if it still lasted at the ordinary deadline,
and here it had ended 0.7 s earlier. It now notes the wait at every poll. The extended deadline is unchanged.
