# One tenant's scans, or a check of the replicas, failed all other scans and every revocation

**Found by** an independent model, on real processes.

**Symptom.** With 1,000 counts of one tenant in flight on nodes of two cores, 28 to 30 of 30 scans of another tenant failed, and went on failing for 21 s after the load had ended.
On the catalog's leader, 800 counts of a read-only token failed every `token revoke`, and after `--max-token-table-age` all nodes refused all tokens. `cluster check` failed 29 of 63 scans.

**Cause.** One FIFO pool with a task for each core ran all long reads: the tenants' pages, the catalog's scans, and checksums of whole replicas. It also ran the reads whose callers had left.

**Fix.** Each pool serves the tenants in turns, and drops a read whose deadline has passed. As in the memory queues, a read is refused if the oldest of its tenant has waited for half of its timeout.
The catalog and the checksums have their own pools. Turns alone would not protect the catalog from thousands of busy tenants, nor anybody from two checksums that take seconds each.

**Tests.** `TestScansOfOneTenantDelayNoOtherTenant`, `TestCatalogWaitsBehindNoTenant`, `TestChecksumsDelayNoScan`.

**Cost.** A tenant's excess scans get `overloaded` instead of `unavailable`. The tenants' gets take the same path as before.
