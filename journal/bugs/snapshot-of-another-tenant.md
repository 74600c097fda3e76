# A snapshot named one tenant and held another

Found twice, by independent models that tested the clients and recorded histories.

**Symptom.** After a name was re-created as ID 2, a snapshot with `tenant_id=2` and an `at` in the lifetime of ID 1 succeeded, and was listed under ID 2.
It held only ID 1, so cleanup removed versions of ID 2 that the snapshot seemed to protect.

**Cause.** The client sent the name's current ID, and the catalog replaced it with the owner at `at`. It stored both, reported the first and held the second.
The history checker modelled that substitution, so it accepted it.

**Fix.** The client resolves the name at `at`, as a read does, which enforces `tenant_id`. The catalog holds exactly the ID that it is given, or refuses.
A stored record with two IDs is listed and released under the one that it holds. The checker reports a snapshot below its tenant's `created_at`.

**Tests.** `TestSnapshotHoldsOnlyTheRequestedTenant` in `internal/catalog`, which replaces a test of the substitution, and `TestRecreatedTenants` in `test/conformance`.

**Cost.** A snapshot with `at` through a Go handle takes one more catalog read. A snapshot of a predecessor is no longer listed or released through the successor.
An older CLI or node gets `tenant_not_found` for such a snapshot by name.
A later run with nodes of `457dfda` and of this build found no other case: the refusal needs an old sender, a new catalog leader, and an `at` in a predecessor's lifetime.
The old sender names the successor's ID, which the catalog cannot tell from a pinned request, so the refusal stays.
