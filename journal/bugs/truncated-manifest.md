# A truncated manifest made Pebble delete its newest tables

**Found** by the [audit of deletions](../reviews/deletion-audit.md).

**Symptom.** A node started on an `engine/MANIFEST-*` that had lost its end, and deleted the tables that the lost records named.

**Cause.** A manifest that ends early is a valid older one. Nothing outside it said how long it had been.

**Fix.** After each sync of the current manifest, the engine writes its number and length to `engine/SYNCED_LENGTH`, and syncs that before Pebble continues.
A start refuses a manifest with a lower number, or with the same number and fewer valid bytes. The record is never ahead of the manifest, so no crash causes a refusal.
A new manifest is recorded only once Pebble's marker names it. An earlier build ignores the record, and starts a manifest with a higher number.

The power-loss test also showed that Pebble's marker could survive without the directory entry of its new manifest, if the file system reorders them. The directory is now synced between the two.

**Tests.** `TestOpenRefusesATruncatedManifest`, `TestOpenAcceptsAPowerLossAtEveryFileOperation`.

**Cost.** One more sync for each flush, compaction and ingestion, and one open file.

**Limit.** A missing or invalid record is accepted, because an earlier build writes none and a power loss can tear it. The check therefore misses damage to both files.
