# Beside a node of `457dfda`, a rebuild still replaced shards with two live members

**Found by** an independent model that tested [the previous fix](rebuild-omits-catching-up-member.md).

**Symptom.** Three right halves whose second member awaited a snapshot were replaced, which ended their snapshots.

**Cause.** The plan read a new field to tell whether a split had committed. `457dfda` leaves it unset.

**Fix.** The plan uses the replica's last entry, which every build reports. The field is removed.

**Test.** The inventories of `TestPlanCountsOnlyAMemberThatCanReceiveASnapshot` have only the fields of `457dfda`.
