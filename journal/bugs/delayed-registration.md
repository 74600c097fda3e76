# A delayed registration displaced a rejoined node

**Found** once by the simulator, and [explained by reading](../decisions/exact-snapshots.md).

**Symptom.** A node that had rejoined under a new ID was retired, although its disk was intact.

**Cause.** A displaced ID took its address back at once if its start count was above the stored one. The first report of a run on an old disk has such a count, and can arrive after that process has quarantined the disk and rejoined.

**Fix.** The count must also exceed that of the node at the address. Otherwise the registration waits for that node's silence.

**Test.** `TestDelayedRegistrationDoesNotDisplaceTheRejoinedNode`.

**Cost.** A volume that returns after its machine's clock has gone back waits a few seconds longer.
