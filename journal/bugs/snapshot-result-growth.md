# A loop of snapshots filled the catalog with results

Found by the model that wrote the [snapshot limits](../decisions/snapshot-limits.md#results-of-requests).

**Symptom.** Each creation and deletion stores a result for up to 70 minutes. The limits counted only existing snapshots, so a tenant's token could store results as fast as the catalog commits.

**Fix.** The controller admits 10 creations a second for the tokens of one tenant, after a burst of 4,096, and answers `overloaded` beyond that. Deletions cannot outnumber them.
That is about 92,000 results for a tenant, and another burst for each new controller. A repeat still gets its first result. The roles without a tenant are not limited.

**Rejected.** Dropping the creation's result at the deletion would let a delayed attempt create a second snapshot, which nobody would release.

**Test.** `TestTokenLoopOfSnapshotsStoresBoundedResults`.

**Cost.** A tenant's token that takes a snapshot for each of more than 10 scans a second must share them.
