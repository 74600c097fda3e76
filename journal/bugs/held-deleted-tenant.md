# An exact snapshot kept all later data of a deleted tenant

Found by an independent model that tested the storage engine.

**Symptom.** A snapshot that showed one key kept the 254 MiB that its tenant wrote later, after that tenant's deletion.

**Cause.** One hold prevents the purge of the whole tenant, and the sweep took each key's newest version for a live one.

**Fix.** Once the watermark has passed the deletion, the sweeper scans the tenant's keys and removes each newest value that no hold sees. It repeats that when one of the tenant's holds ends.

**Failed attempt.** The first version only deleted. Seed 15 of `TestHoldSeeds` then showed a scan at the hold that omitted a key: a scan takes a key whose newest version is swept for absent.
Changing the scan would have made a rollback to `457dfda` unsafe. The sweep now first writes a tombstone at `deleted_at` above the held versions, as if a client had deleted the key.

**Tests.** `TestExactSnapshotKeepsNoLaterKeyOfADeletedTenant`, `TestDeletedTenantKeepsOnlyWhatItsRemainingSnapshotsSee`, `TestRevisitsProceedInBoundedSteps`,
and the operation `revisitTenant` of `TestPermittedReadsAgreeWithModel`.

**Cost.** The progress is not stored, so a restart, split or merge scans the keys of such a tenant again, without their values.
