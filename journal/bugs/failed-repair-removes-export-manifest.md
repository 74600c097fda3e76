# A failed repair of an export removed its manifest

Found by an independent model, by reading. A repeat of `export-all --at` on a complete export with one damaged file removed `export.json` first. If the cluster had been rolled back, the repair then failed for good, and had also replaced the damaged file by one of another history.

**Cause.** A repair turned the export into an incomplete one, and resumed that.

**Fix.** A repair holds its timestamps only while it runs, and writes each replacement under another name. It renames them after the checksum of all tenants has matched, and then replaces the manifest.

**Test.** `TestFailedRepairChangesNoFileOfTheExport`.

**Cost.** An interrupted repair starts again, and keeps no snapshot.
