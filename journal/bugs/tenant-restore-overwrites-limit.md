# `restore --tenant` overwrote the operator's rate limit

**Found by** reading, during the fix of [a resumed restore](resumed-restore-resets-settings.md).

**Symptom.** The command stalled just after the tenant appeared. The operator changed or removed the tenant's limit, and the command then put the backup's limit back.

**Cause.** The name and the limit were two transactions.

**Fix.** The publication carries the limit, and commits both. Its stored result says whether it has set the limit, so a repeat sets nothing.
Setting the limit only if there is none was rejected, because that undoes a removal.

**Tests.** `TestRestoreOfATenantKeepsALimitSetAfterItAppears` fails without the fix, for a raised and for a removed limit. It now stalls the response to the publication,
because the separate request that it used to stall is gone. `TestPublicationReportsWhetherItHasSetTheLimit` covers repeats and the cluster version.

**Cost.** One field in the request, and one in its result.

**Left.** Before `cluster upgrade`, and if 16,384 tenants have a limit already, the command still sends the limit separately.
