# A resumed `export-all` hid a rollback

Found by an independent model that tested [the fix of `--since`](export-since-after-rollback.md).

**Symptom.** The disks were copied less than a second before `--at`, and rolled back between a failed run and its repeat. The repeat kept a file with an undone write,
and reported the checksum of the cluster's present data, so no later export noticed.

**Cause.** The checksum of a kept file came from a new scan. Only the catalog's checksum guarded the resumption, and it changes about once a second.

**Fix.** A run appends each file's checksum to `incomplete.checksums`, and a repeat compares its scan with that. A file without an entry is written again,
so the log needs no sync. The repair of a complete export compares the sum with the one in `export.json`.

**Test.** `TestResumedExportOfAllTenantsDetectsARollback`.

**Without the fix,** the test fails, both if a file's recorded checksum is ignored and if the manifest's is.

**Cost.** One append for each tenant. An export that `457dfda` began has no checksums, so all its files are written again.
