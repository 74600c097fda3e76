# `--verify-only` skipped the objects beyond the window of all keys

Found by an independent model. After objects of a partial manifest had been deleted, the verification succeeded, while a tenant's restore failed.

**Cause and fix.** Those of [the deleted tenant beside an outage](deleted-tenant-beside-an-outage.md). The verification's special case for a selected tenant is gone.

**Test.** `TestGenerationsHaveTheSectionsOfPartialManifests`.

**Cost.** It reads those objects.
