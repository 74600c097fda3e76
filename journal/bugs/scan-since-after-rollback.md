# A scan with `since` does not detect a rollback

Open. An independent model showed it for `export`, which [now compares a checksum](export-since-after-rollback.md).

**Symptom.** A consumer has read up to S, and all data directories are then rolled back to before S. Its next scan with `since=S` succeeds, and does not correct the undone writes.
A restore is detected unless the old cluster issued S after that restore had ended, because earlier timestamps are `below_watermark`.

**Why the request cannot be refused.** Copy the directories of a stopped cluster. In one history it runs, issues S, and gets the copies back. In another it stays
stopped, and a client derives S from its wall clock. The disks, the clocks and the request are then the same in both, and in the second the scan must succeed.
Only the consumer knows which history it has read, so a fix needs a new field in the request and the response, which every consumer must store.

| Option, reasoned and not built | Why not |
| --- | --- |
| Refuse an S at which the catalog committed nothing | Shards serve without the catalog, so it refuses valid scans after an ordinary outage. Every scan would need the catalog |
| Mark the history in a timestamp's low bits | A timestamp from a wall clock has no mark, and released builds use those bits as a counter |
| Report every key as changed after a restart | It breaks the rule that a scan shows net changes, and cannot delete a key that the cluster has never seen |

The Go client's `WithChecksums` is such a field. Over HTTP and gRPC, take S from a snapshot and check that the snapshot still exists.

**Test.** `TestScanSinceDetectsARollback`, expected to fail.

**Later.** A bare `since` is now refused, and a [cursor](../decisions/scan-cursor.md) detects the rollback.
