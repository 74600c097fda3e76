# One tenant's waiting gRPC puts used up the small share

**Found by** an independent model that tested the isolation of tenants.

**Symptom.** Beside 2,500 concurrent gRPC puts of 100 KB, a quarter of another tenant's small HTTP and gRPC calls got `overloaded`.

**Cause.** A large gRPC request holds 72 KiB of the small share while it waits for its tenant's share, and nothing limited the waiters.

**Fix.** Once seven eighths of the small share are used, a request that would queue behind others of its tenant is refused. The other tenant then had no refusal, at 2GiB and at 512MiB.

**Test.** `TestWaitingLargePutsOfOneTenantLeaveSmallBytesToOthers` fails without the fix.

**Cost.** A tenant can have an eighth fewer large gRPC requests in progress.

**Regression.** Another independent model showed that a tenant with a few waiting puts was refused too. A tenant is now refused only if its own waiting requests hold 1/32 of the share.
`TestOnlyALongTenantQueueIsFull` fails without that, and the first test now queues that many puts instead of one.
A third model filled the last eighth with four tenants, so the first rule applies again to the last sixteenth. The same test has that.
