# A node that was down with a full disk never freed its space

**Found** by an independent model that tested storage.

**Symptom.** A full node was stopped, a tenant was deleted, and the other nodes truncated their logs. After its restart the node kept that tenant, and all puts were refused again.

**Cause.** Only a Raft snapshot could bring the deletion, and a full disk refused every snapshot.

**Fix.** A full disk refuses only the snapshots of learners. Those of voters are [differential and bounded](snapshot-consumes-reserve.md).
One that does not fit waits 20 s, so that the others, which may free space, get the reserve.

**Test.** `TestFullNodeFreesATenantThatWasDeletedInItsAbsence`.

**Cost.** A full node may use half of its reserve for the length of a transfer.
