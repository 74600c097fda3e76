# A node erased the last copy of a split's right half

Suspected by a review of the storage code, and shown by an independent model that followed leads from the code.

**Symptom.** A rebuild's plan named a survivor that had missed a split. Six seconds later the plan said `all keys`, and 9 of 9 keys were lost.

**Cause.** The snapshot of the left half cleared the replica's whole former span. A removal that the replica learned of from outside its log did the same.

**Fix.** Those keys stay in the engine as a *remainder* (S9), with a record of their span and stamp. A rebuild uses it like a replica that has no vote.
It ends when a replica on that node takes the keys, or when a newer shard without that node has answered a read.

Five nodes also keep the last plan that was shown, and `--accept-data-loss` with the same IDs refuses one that may lose more.

Refusing the snapshot instead would have kept the left half from its majority for as long as the right half is down.

**Tests.** `TestRebuildUsesTheKeysOfAMissedSplit`, `TestRebuildRefusesAPlanThatHasBecomeWorse` and `TestRemainderIsDeletedOnceAnotherShardServesItsKeys` in `internal/sim`, and `TestRemainderDoesNotReplaceAShardWithAMajority` in `internal/rebuild`.

**Cost.** The disk space stays in use for a second or more, and its release takes one more flush. The engine has a new record, so remainders need cluster version 3.

**Limits.** A remainder has only the applied writes, which is what the plan states. A shown plan [was forgotten](shown-plan-is-forgotten.md) if all five of its nodes restarted.
