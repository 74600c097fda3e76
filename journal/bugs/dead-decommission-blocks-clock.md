# A dead node's decommission left the clock check without a majority

**Found by** an independent model, on real processes.

**Symptom.** A dead node's replicas had moved to its successor. The controller's node then died, another restarted, and nothing served although two of three voters ran.

**Cause.** The dead node counted until its ID was retired, so the restarted node's clock check saw two nodes of four.

**Fix.** The controller announces a decommission when it begins. Such a node counts in a clock check only while its heartbeats arrive.

| Option | Why not |
| --- | --- |
| Mark it inactive once it is silent and empty | Its replicas can move before it has missed three reports, and the controller can fail before it says so |
| Mark it inactive at once | A rebuild does not wait for an inactive node, which may still hold the newest replica |
| Never count it | A blocked decommission in a cluster of three would leave two nodes that each need the other |

**Test.** `TestRestartedNodeServesDuringTheDecommissionOfADeadNode`.
