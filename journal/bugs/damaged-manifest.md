# A damaged record of Pebble's manifest was dropped, and its table deleted

**Found** by an independent model that tested storage.

**Symptom.** After one flipped bit in a synced record, a node deleted the table that the record named, reported a rollback and quarantined itself. A cluster of one node lost that data permanently.

**Cause.** Pebble takes an invalid record for the end of the manifest, and removes the files that the resulting version does not list.

**Fix.** The engine checks the manifest's chunks before Pebble opens it. An invalid chunk counts as a torn write only if no record follows it, and the file ends within it or has a sector of zeros. Anything else refuses the start.
Pebble's `record.Reader` could not be used, because it returns one error for both cases and no offset.

**Tests.** `TestDamagedManifestIsRefusedAndChangesNothing` damages every byte in turn. `TestTornLastRecordOfTheManifestIsAccepted` tears every sector.

**Cost.** One more read of the manifest at a start.

**Limit.** A manifest that was truncated, or whose last record has a zeroed sector, looks like a torn write. Its [synced length](truncated-manifest.md) tells them apart.
