# A learner's snapshot kept a restarted node from becoming ready

**Found by** an independent model, by reading. It was not shown on real processes.

**Cause.** `isBehindLocally` counted every incoming snapshot. A restarted node that was the target of a long repair could fail `/readyz` until that ended, although no majority depends on a learner.

**Fix.** Only a snapshot for a voter counts. A learner still counts while it is being installed, since it has a claim and no replica then.

**Test.** `TestOnlyAVotersSnapshotDelaysTheCatchUp`. There is no cost.
