# A late change of a retention or a limit reached the name's next tenant

Found by an independent model. A delayed request without `tenant_id` applied again after the tenant was deleted and restored, and deleted the successor's history.

**Cause.** A node resolves the name on arrival, and both guards against late requests used the resolved ID.

**Fix.** The catalog refuses a change whose first attempt precedes the creation of its tenant.

**Test.** `TestLateSettingDoesNotReachALaterTenant`.

**Cost.** None.
