# A shed request waits in the client

## Problem

On [the fleet](../measurements/where-the-time-goes-fleet.md), 99% of the failures were `overloaded`. A repeat on 60 machines showed which ones. Three nodes refused 100 to 300 requests a second on average, of up to 11,700,
in episodes of a few seconds. The p99.9 stayed below 0.9 s, so the refused requests had over four of their five seconds left.

- A node sheds once 2,048 requests a worker have been in progress for 250 ms. That protects its followers and its other tenants, and ignores the request's timeout.
- The router returned the refusal at once, and repeated it locally for up to 200 ms.
- Admission preceded the check for leadership. An overloaded node refused requests for a shard that it had already handed over, and so did an overloaded follower during a search for the leader.

## Design

The node's limits are unchanged. Its refusal now says whether it is due to load, and it redirects a request that only another node can serve.
The router's credit for each shard and tenant, which already paced the requests after a refusal, now serves a queue. A request waits for up to 2 s and half of its remaining timeout, in the order of those limits.
HTTP and gRPC calls pass through the same router, and do not wait while their node is short of memory. A refused attempt was not executed, so the rules for repeating writes are unchanged.

Once a wait has lasted 2 s in vain, or the queue 5 s, new requests wait only 50 ms. That puts them ahead of the backlog, which expires within 2 s.
That did not suffice for many queues, so a router also [limits their sum](../bugs/waiting-calls-exhaust-their-callers.md).

| Option | Verdict |
| --- | --- |
| A longer burst on the node, by the request's timeout | Not built. The queue would be in the workers, ahead of Raft's messages and other tenants, and could not follow a new leader |
| Retries with exponential backoff and no queue | Not built. They serve in random order, so by calculation they absorb 0.3 s of a small excess where a queue absorbs 2 s |
| The earlier free pass every 5 ms, for waiters too | Not built. Each waiting tenant of each client would send 200 requests a second to a stalled node. Probes now back off to 400 ms |
| Rate limits wait too, for 50 ms | Built first. Two tests require that those refusals are immediate. Such a call now only yields |
| Only an expired wait starts the shedding | Built first. A generator with 120,000 workers kept the waits at 1.5 s while its own queue grew: 107,000 calls timed out, and it ran 4.6 s beyond its end. Hence the limit on the queue's duration |

## Measurements

Three one-core nodes in memory, on a shared machine with a load average of 30 to 45. `154b7ee2` and this build alternated.

**Stalls.** `kv` at 30,000 a second for 11 s. Eight busy loops shared each node's core for 1 s, twice, and one node was stopped for 300 ms.

| | Failed, of 330,000 | Write p99.9, ms |
| --- | --- | --- |
| Before | 0; 3,186; 8,681 | 655; 598; 639 |
| After | 0; 0; 0 | 614; 942; 934 |

**Three times the capacity.** `kv` at 100,000 a second for 10 s, with all nodes and two busy loops on one core. Four other tenants sent 300 a second from another process.

| | Served a second | The others' failures | Their p99 is normal after | The generator's CPU time; memory |
| --- | --- | --- | --- | --- |
| Before | 39,100; 29,400 | 94; 148 | Under 2 s | 17 and 19 s; 1.3 and 1.5 GB |
| After | 32,900; 30,800 | 0; 0 | Under 2 s | 29 and 34 s; 2.7 and 2.5 GB |

At 220,000 a second without the busy loops, the generator's four cores were the limit. It got 101, 58 and 89 thousand a second before, and 68, 60 and 72 after.

**The 60 machines again,** with this and other changes, one run. None of 24.4 million operations failed, where 834,000 had been refused. The nodes shed only about 1,000 requests, all during the faults, so most of that gain is from the other changes.

## Costs

- An overload now begins with seconds of latency instead of refusals, and the caller holds those calls' memory. In the runs above, the median was back below 200 ms after 6 to 7 s.
- A refusal under sustained overload takes 50 to 70 ms, and a generator in that state used 1.7 times the CPU time.
- A write above 256 KiB still fails at once. After a shed prepare, the whole transaction waits.
- A node of the previous release does not mark its refusals, so they are still returned at once.
- `bench/run.sh overload` was [repeated only later](../measurements/cost-of-the-fixes-of-version-5.md#the-overload-after-its-fix). The [stalls after an overload](../measurements/recovery-from-overload.md) are on the nodes, and are unchanged.
