# A rename of `engine/` or `log/` deleted its source if the target existed

**Found** by the [audit of deletions](../reviews/deletion-audit.md), by reading.

**Symptom.** A data directory whose `identity` recorded an unfinished quarantine, and that held both `engine/` and `engine.quarantine-ID/`, lost `engine/` at the next start.
Restoring a copy into a used directory can give that state. Likewise an empty `engine/` made a start delete `engine.staging/`, and then fail.

**Cause.** `moveDirectory` took two existing names for one directory that a crash had left under both.

**Fix.** It deletes nothing. If the two `OWNER` files differ or one is missing, the node refuses to start. Otherwise the source moves to `duplicate/` inside the target.
A quarantined one is then deleted with the rest of that ID's data, on the same evidence.

**Rejected.** Refusing whenever both exist, or unless their contents are equal: a file system without an atomic rename, such as that of the crash tests, can leave both after a power loss.

**Tests.** `TestPendingQuarantineKeepsStorageBesideAnExistingTarget` and `TestStagingDirectoryIsKeptBesideAnEmptyTarget`.

**Cost.** On such a file system, a crash during a node's first start can leave a copy of its empty storage.
