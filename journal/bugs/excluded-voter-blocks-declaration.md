# An excluded voter without its replica blocked `declare-lost`

**Found by** seed 900089 of `TestHoldSeeds`.

**Symptom.** A node returned after over 2 s, with only the left half of a split. A second node was lost, and a voter of the catalog rebooted. The cluster stayed down, and `declare-lost` was refused permanently.

**Cause.** The waits formed a cycle. The catalog waited for the declaration, which needed the first node's replica of the right half. The survivor would send no message to that node until the catalog had replaced its checkpoint.
[The earlier fix](skipped-split-blocks-declaration.md) covered only a survivor that had rebooted.

**Fix.** A member without a live majority asks the voters that its node excludes whether they have a replica, and sends a snapshot if not. Neither message promises anything, so the checkpoint stays true.

**Test.** `TestLostNodeIsDeclaredAlthoughAnExcludedVoterLacksTheRightHalf` fails without the fix. The seed passes with this change alone.
