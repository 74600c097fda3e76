# Transactions across shards escaped admission and the stored quota

**Found by** an independent model, on real processes.

**Symptoms.** 600 callers of one tenant, which wrote 200 KB to one key in transactions across shards, got 76% of another tenant's gets refused.
Transactions with a small low key and a large high key stored 145 MiB under a quota of 20 MiB.

**Cause.** About nine functions each listed the operations that write, and a prepare was in few of the lists. The scheduler counted its bytes while it waited for a lock, but never refused it.
The meter saw no write rate on the node that stores the values, and so measured the tenant once a minute.

**Fix.** One table in package `wire` states each operation's effect and cost. Its zero value is the strictest, and a test requires every operation.
A prepare is refused beyond its tenant's share of the memory, and its bytes make the meter measure the tenant in each round.

**Options that lost.** A prepare in the tenant's window could wait behind the writes that wait for its transaction's locks. Charging its bytes to the write rate would count them on two nodes, and halve the tenant's share.

**Tests.** `TestEveryOperationHasProperties`, `TestPreparesOfOneTenantLeaveMemoryToOthers`, `TestPrepareWaitsBehindNoWriteOfItsTenant`, `TestStoredQuotaCountsTransactionsAcrossShardsInTime`.

**Cost.** An overloaded participant aborts the excess transactions with `overloaded`.
