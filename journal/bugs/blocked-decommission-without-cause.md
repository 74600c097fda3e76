# A blocked decommission of a lost node named no cause

Found by an independent model that tested the operator's commands.

**Symptom.** `decommission` of a node that was declared lost, and had no successor, waited for its whole timeout of an hour. So did a `drain` whose only successor was slow.

**Cause.** A retired node keeps its mode, so `findBlocker` checked only for the blockers of a drain. It also accepted a successor to which the leader refuses to hand over.

**Fix.** It treats a retired node as leaving, with the zone rule of a repair, and does not count a slow successor.

**Test.** `TestBlockedCommandNamesItsCause` in `internal/controller`.

**Cost.** None.
