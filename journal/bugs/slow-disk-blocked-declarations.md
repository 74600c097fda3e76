# A slow disk made `declare-lost` and `rebuild` fail

**Found** by an independent model that tested the [durable reservations](concurrent-declarations.md), which introduced it.

**Symptom.** With syncs of 800 ms on one surviving node, both commands failed every time. The error said that this node did not answer, and suggested giving it up too.

**Cause.** A reservation takes two syncs, and had one attempt of 1.5 s. Each command has a new reservation, so repeating it did not help.

**Fix.** A node that has answered the previous round gets 8 s to store a reservation, and as long for the lost IDs. Silent nodes get no more time.

**Tests.** `TestDeclarationWaitsForASlowDisk` and `TestRebuildWaitsForASlowDisk`.

**Cost.** Beside a node whose disk hangs, a command takes about 8 s longer. Such a node still counts as not answering.
