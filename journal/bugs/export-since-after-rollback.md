# `export --since` was silently wrong after a rollback

A known limit, which an independent model reproduced by rolling back all data directories between two exports.

**Cause.** A timestamp does not identify its history. A cluster whose disks were all rolled back has the state of one that was stopped for that time.

**Fix.** Each export reports the checksum that [incremental backups](../decisions/backup-continuity.md) use, and `--since` is refused without `--since-checksum`.
`export` compares it after its scan, and omits the end marker on a mismatch. `export-all` compares the sum over all tenants first.
A scan with `since` over HTTP or gRPC has no checksum: it is exact for the cluster's present history, and its caller must check a snapshot.

**Earlier attempts.** The first fix checked a snapshot in the billing script, and left the command unsafe. A record of the cluster's downtime (reasoned) would miss
a rollback after which both histories issue the same timestamps.

**Test.** `TestExportSinceDetectsARollback` and `TestBillingRunDetectsARollback`.

**Cost.** Callers need one more flag. `export-all` visits every key once more for the check, and for each file that it keeps.
