# A restart removed the guard of a rebuild's plan

**Found by** reading: it was a stated limit of [an earlier fix](erased-survivor.md).

**Symptom.** After the nodes that kept the shown plan had restarted, `--accept-data-loss` accepted a larger loss than the operator had seen.

**Fix.** Those nodes save the plan in their data directories before it is shown, from cluster version 5 on.

**Test.** `TestShownPlanSurvivesARestartOfAllNodes`.

**Cost.** A plan waits for one sync on each of five nodes, and fails if one of their disks hangs.
