# A deposed controller gave an outdated status and shard list

Known from the [review of the safe point](../decisions/safe-point.md).

**Symptom.** A controller that resumed from a pause counted serving shards as unavailable, and listed old leaders.

**Cause.** It answered from its old reports until it noticed its successor.

**Fix.** It answers only if it holds the catalog's lease or, without one, has read its epoch from the catalog. The read alone would not do, since it fails while the catalog's disks stall. The client retries with the successor.

**Tests.** `TestDeposedControllerGivesNoStatusOrShardList`.

**Cost.** One worker cycle for each status or shard list.
