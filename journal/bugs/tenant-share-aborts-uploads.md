# Waits for a tenant's share aborted slow uploads

**Found by** an independent model that tested the fix of [one tenant holding all memory](tenant-holds-large-memory.md), which caused it. It was never released.

**Symptom.** At `--memory 512MiB`, two puts of 3 MiB of one tenant on slow uplinks never completed. Two concurrent fast puts of one tenant closed the connection of another tenant's slow put.

**Cause.** A wait for a tenant's share counted as a wait for the node's memory, which aborts every slow transfer. Two slow puts aborted each other in turn.

**Fix.** Waits for a share abort nothing. So that a stalled upload cannot block its tenant instead, an upload returns its part of the share after 1 s.
It keeps the node's memory, and is aborted if anyone waits for that. Once complete, it counts toward its tenant again if the share has room.

**Tests.** `TestWaitForATenantShareAbortsNoTransferOfAnotherTenant` and `TestSlowUploadsOfOneTenantRunUntilTheBudgetIsExhausted` fail without the fix.
`TestCompletedSlowUploadCountsTowardItsTenant` guards the share.

**Cost.** Slow uploads that complete together can exceed their tenant's share until their writes end.

Slow uploads that together exceed the node's memory are [another bug](slow-uploads-abort-each-other.md).
