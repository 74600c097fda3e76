# Restarts from one cursor exhausted a tenant's snapshots

**Found by** an independent model, on real processes.

**Symptom.** A consumer with `hold=24h` restarted 1,100 times from one saved cursor. It left 1,024 snapshots, and then it and the tenant's other watch failed with `limit_exceeded`.

**Cause.** A watch replaced only the snapshot that its cursor names. The first restart deleted that one, so each later one added another.

**Fix.** The catalog marks the snapshots of holds. A watch that cannot replace its cursor's snapshot replaces a marked one at the timestamp that it needs. The new one has the same timestamp and expiry, so another watch that owned the old one loses nothing.

**Options that lost,** by reasoning. Without the mark, a watch could delete an application's snapshot at a resolved timestamp. A shared snapshot could be deleted by its owner.

**Test.** `TestRestartsFromOneCursorLeaveFewSnapshots`.

**Cost.** Every start of a hold lists the tenant's snapshots. The mark needs cluster version 5.
