# A revoked token deleted a tenant after the confirmation

**Found by** an independent model, on real processes.

**Symptom.** An `admin` token sent the deletion of a tenant with a session timestamp 4.5 s ahead. The tenant disappeared 3 s after every node had confirmed that token's revocation. Snapshots were created and released likewise.

**Cause.** A node delayed its confirmation only for writes of keys. The catalog also holds a request for its timestamp, and checks no token.

**Fix.** Every request that is not read-only counts. A revocation's own entry has been written before the confirmation starts, so a token can still revoke itself.

**Test.** `TestRevocationIsConfirmedOnlyAfterTheControlChangesOfItsToken`.

**Cost.** A token's administrative request in progress delays the confirmation, by at most a minute.
