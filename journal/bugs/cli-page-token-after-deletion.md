# The CLI could not continue a scan of a deleted tenant

Found by an independent model that tested the clients.

**Symptom.** `scan` and `history` with `--page-token` failed once the tenant was deleted or re-created. HTTP accepted the same token.

**Cause.** The CLI first opened the tenant that had the name now.

**Fix.** It opens the token's tenant ID without a lookup. The read checks the token, and resolves the name at its timestamp.

**Test.** `TestRecreatedTenants` in `test/conformance`.

**Cost.** None.
