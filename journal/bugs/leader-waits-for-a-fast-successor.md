# Beside slow disks, a leader never hands over

Partly open. **Found by** an independent model that tested moves and merges. The frozen merge also shows on `457dfda`.

**Symptom.** Every sync took 350 ms. A decommission did not end for the shards that its node led. If that node's disk hung, those shards were not repaired,
their watermarks stopped, and one that a merge had frozen served nothing until the node was killed.

**Cause.** A peer with a slow disk is never a successor. A leader with a stalled disk also skipped its timers while it waited for one.

**Fix.** That leader runs its timers if it cannot hand over, because its followers still commit. `TestMergeEndsWhenItsLeaderHangsBesideSlowDisks` fails without that.

**Undone.** A leader that was being replaced accepted a slow successor as its last choice, and the controller planned a replacement after a refused transfer. Both cases then ended within 24 s.
Another independent model raised the syncs to 1 s, and those handoffs left serving shards without a leader: an election's timeouts allow for syncs of 300 ms, so the candidates overtake each other's terms.
A move that waits is the lesser harm. Elections must tolerate such disks first.

**Open.** `TestLeaderIsReplacedBesideSlowDisks` and `TestShardElectsALeaderWhenEverySyncTakesASecond` are expected to fail.
