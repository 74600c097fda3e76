# Waiting calls took all of a caller's concurrency

Found by [`bench/run.sh overload`](../measurements/cost-of-the-fixes-of-version-5.md#the-overload-after-its-fix), as a regression of the [wait after a refusal](../decisions/waiting-after-a-refusal.md).

**Symptom.** The generator's 120,000 workers all waited. Its own queue aged to 4 s, it dropped 2.4 million arrivals, and it ran for 4 s beyond its end.

**Cause.** Each queue of a shard and tenant decided alone whether the overload was sustained. The workers collected in the queues that still let them wait. The other queues then emptied, and their 5 s began anew.
A generator that had to shed 100,000 calls a second shed 10,000 to 26,000.

**Fix.** The router also measures all queues together. Once they have had over 2,048 calls for 3 s without halving, each gets an equal share of 2,048, and a further call fails at once.

| Option | Result |
| --- | --- |
| The same detection, followed by waits of 50 ms | The backlog kept its workers for two more seconds, and the generator's queue stayed at 2 s or more until the end |
| A fixed limit of waiters | Not built. A stall of 1 s at 90,000 calls a second needs more waiters than the overload has |
| 3 s without the test for halving | 2,610 calls failed after a stall of 1.6 s at 60% load, in the test's model |

**Stalls.** `kv` at 90,000 a second for 11 s, on three one-core nodes that served at least 180,000, with the [earlier stalls](../decisions/waiting-after-a-refusal.md#measurements). The nodes were the same for all clients.

| Client | Failed calls, three runs |
| --- | --- |
| `4d6a9338` | 103,783; 120,447; 129,476 |
| `7824e6b9` | 53,417; 21,962; 29,103 |
| With this fix, and that of the [send queue](full-send-queue-ends-batching.md) | 0; 0; 0 |

**Tests.** `TestOverloadFromLimitedCallersLeavesThemNoQueue`, `TestLongBacklogOfAStallFailsNoRequest` and `TestStandingBacklogLeavesEachQueueAShareUntilItsEnd`.

**Cost.** A client cannot tell such a caller from a closed loop, which gains from waiting. 20,000 callers that retry at once got 70,000 and 75,000 puts a second and many refusals, against 132,000 and 111,000 without a refusal before, and 34,000 with `4d6a9338`.
While one tenant keeps the backlog standing, the client's other tenants can absorb a stall only with their shares. The first 3 s of an overload still cost latency.
