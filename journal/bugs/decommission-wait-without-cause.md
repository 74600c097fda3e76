# A decommission named no cause for its last minute

**Found** by an independent model that tested failovers of the catalog.

**Symptom.** After a failover, the decommission of a silent node showed `0 leaderships and 0 replicas left` for up to a minute.

**Cause.** The controller [waits for its predecessor's requests](retired-node-received-replicas.md) to expire, and the progress had no text for that.

**Fix.** The check that delays the retirement returns its reason, which the command prints. It is not a blocker, because a blocker fails the command after 10 s.

**Test.** `TestSilentNodeIsNotRetiredBeforeAnEarlierControllersRequestsExpire`.

**Without the fix,** that test fails. It covers only the controller, so `TestNodeProgressIncludesTheWaitCause` and `TestProgressOfADecommissionNamesItsWaitCause` were added.
They fail without the client's and the command's part.
