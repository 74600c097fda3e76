# Beside slow disks, a leader never handed over

**Found by** an independent model that tested moves and merges. The frozen merge also shows on `457dfda`.

**Symptom.** Every sync took 350 ms. A decommission did not end for the shards that its node led. If that node's disk hung, those shards were not repaired,
their watermarks stopped, and one that a merge had frozen served nothing until the node was killed.

**Cause.** A peer with a slow disk was never a successor. A leader with a stalled disk also skipped its timers while it waited for one.
The controller repeated the refused transfer, and planned nothing else for that shard.

**Fix.** That leader runs its timers if it cannot hand over, because its followers still commit. A leader that is being replaced accepts, as a last choice,
a slow voter that has synced all applied entries. The repeats of a transfer yield to repairs. A stall of all disks still moves no other leadership.

**Test.** `TestMergeEndsWhenItsLeaderHangsBesideSlowDisks`, `TestLeaderIsReplacedBesideSlowDisks` and `TestLeaderIsDecommissionedBesideSlowDisks` fail without the fix.

**Limit.** `cluster drain` still waits for a successor whose disk is not slow.
