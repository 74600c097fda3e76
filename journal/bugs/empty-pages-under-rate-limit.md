# One rate-limited tenant failed every incremental backup

Found by an independent model that tested [the reserved scan page](batch-deficit-starves-backup.md). With 300,000 unchanged keys and a limit of 20,
an incremental backup and `export-all --since` failed with `overloaded`.

**Cause.** One page skips up to eight shard responses without items. A refusal of a later request discarded the earlier ones, so each retry started at the same key.

**Fix.** After `overloaded`, the scan returns what it has skipped as an empty page, with its checksums and a page token.

**Test.** `TestScanOfEmptyShardsAdvancesUnderARateLimit`.

**Cost.** None. An empty page was already permitted.
