# A shrinking Raft snapshot exhausted the disk, and the node could not start again

**Found by** an independent model that tested [the new floors of the reserve](reserve-floors.md), which caused it.

**Symptom.** A follower missed the overwrite of 84% of its values. It staged 85 MiB with 169 MiB free, exited with `ENOSPC`, and failed 25 of 25 starts.

**Cause.** Such a snapshot could take two thirds of the free space. After the installation the engine's files grew by as much again, by reading through compactions.

**Fix.** Below half of the reserve it may take a fifth. A node whose snapshot is larger stays full, as it did before those floors.

**Measured.** The node kept running in two runs; it recovered in one, and stayed full in the other. In one run of the case for which the floors were made, it stayed full again, with 52 MiB free.
That case needed up to half of the free space, as this one did, so no fraction serves both. Compactions would have to check the free space first.

**Test.** `TestShrinkingImportLeavesMostOfTheRemainingReserve` fails without the fix.
