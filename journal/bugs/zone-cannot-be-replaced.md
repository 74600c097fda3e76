# The last node of a replaced zone could not be decommissioned

**Found by** an independent model, on real processes.

**Symptom.** After the successors had joined in a fourth zone, the catalog's replica in the old zone had no target.

**Cause.** A second filter, stricter than the rule for zones, refused to take the catalog from four zones to three.

**Fix.** That filter is deleted. The repair of a dead node keeps its own: relaxing it too made a repair give up a zone that may return, which `TestPlannerConvergesAfterAnyFailuresAndJoins` forbids. A decommission or a declaration ends that wait.

**Test.** `TestZoneIsReplacedByAnother`.
