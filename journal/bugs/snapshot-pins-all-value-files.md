# A node freed no value file while it sent a Raft snapshot

**Found** in a [run with large values](../measurements/real-shape.md), where a shard's move kept the cleaner's victims for 60 s.

**Cause.** Like any view of the engine, an export pinned every file that was not retired when it began.

**Fix.** An export keeps a clone of its view. When retired files are pinned, the cleaner scans the shard's versions in that clone, and narrows the pin to the files of their pointers.
An incomplete scan, or a pointer to an unknown file, leaves the pin as it was.

**Rejected on paper.** A scan at the start of each export would be repeated for every refused transfer, ten times a second. A scan of the current state would miss the versions that were removed after the export began.

**Tests.** `TestExportPinsOnlyTheValueFilesOfItsShard`, `TestExportKeepsTheValueFilesOfItsView`, `TestExportMayEndWhileTheCleanerScansItsView`, `TestExportsRunConcurrentlyWithTheCleaner`.
`TestPermittedReadsAgreeWithModel` now cleans during exports. It fails if a narrowed pin keeps no file, as does the safeguard `cleaner-waits-for-exports`.

**Without the fix,** the first two tests fail. The third fails if `NarrowPin` accepts a released pin, and the fourth if two tasks can take one view.

**Cost.** One scan of the shard's keys for each export that delays the cleaner.

**Limit.** A value file holds the values of all shards that were written at the same time. A shard that took part in all writes therefore still keeps most files.
