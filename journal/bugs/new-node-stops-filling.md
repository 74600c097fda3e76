# A new node stopped filling after a restart in its zone

**Found by** an independent model, on real processes.

**Symptom.** The two nodes of a zone kept 543 and 58 replicas.

**Cause.** The mean size covered only active nodes. While the older node restarted, the new one was its own mean, and so counted as filled.

**Fix.** A node stays filling while it is below the mean of all nodes of its group that are not lost, leaving or reserved.

**Test.** `TestNewNodeKeepsFillingAfterItsZoneWasBrieflyInactive`.
