# An ended exact snapshot kept its space beside an ordinary snapshot

Found by an independent model that tested leads from reading the cleanup code.

**Symptom.** 160 MiB that only a deleted exact snapshot had shown stayed for the TTL of another tenant's ordinary snapshot.

**Cause.** Only an entry that raised the watermark released a hold. The release's rescan also waited in the garbage index, behind all writes above the watermark.

**Fix.** A leader logs a release at its present watermark, in an entry that `457dfda` applies correctly. When the sweeper sees that a hold has ended, and after a restart,
it visits the held index at that watermark and skips the parts of the remaining holds. The queued rescan stays, for older builds, and then finds nothing.

**Tests.** `TestEndedExactSnapshotIsSweptBesideAnOrdinarySnapshot`, and the operation `revisitHolds` of `TestPermittedReadsAgreeWithModel`, which checks reads between any two of its deletions.

**Cost.** For each release and restart, one seek for each pair of a held timestamp and a tenant that has held versions.
