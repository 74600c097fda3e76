# Starved nodes with thousands of shards do not recover from a restart

**Found by** the developers, in [a test under the race detector](../reviews/flaky-checks.md#starved-nodes). **The congestion is fixed. The test still fails at its lowest quotas, for other causes.**

**Symptom.** Three two-core nodes with `--memory 256MiB` run for 4 or 5 ms of each 100, and one restarts. The machine had a load average of 100 to 190 on 32 cores, so the nodes got less than that quota.

| Shards | Quota | Time until the node is ready and all shards serve | Elections |
| --- | --- | --- | --- |
| 4,000 | None | 1 s, and about 1 s of CPU time on each node | About 2,600 for each restart |
| 4 | 2 to 5 ms | 2 to 5 s | At most 8 in the running processes |
| 4,000 | 4 or 5 ms | Either 15 to 24 s, or over 90 s | After 90 s, 59,000 to 104,000 in the running processes |

It needs no starvation if there are more shards. Six two-core nodes that started 40,000 shards counted 78,000 elections each, where 6,667 suffice.

**Cause.** Every timer assumes that an answer takes about a heartbeat's round trip, but heartbeats bypass the workers' queues. One event makes the timers of all shards due at once.
The answers then take longer than the timeouts, and each repeat lengthens the queue. Four kinds of timer do that: campaigns, a leader's heartbeats and bindings, which it repeats every 40 ms
without a quorum, the transfers of a node that counts as slow, and the queries after a reboot. A binding that is a second late ends a leadership, which adds an election.

**Fix.** A worker runs timers until 64 replicas have caused messages. It then sends a [probe](../decisions/read-probes.md) behind those, and runs the next batch when its live recipients have answered, or after a second.
The catalog, a merge and a shard with a waiting request bypass the queue, so the failover of a shard in use does not wait for it. Fewer than 64 replicas in one tick cause no probe.
No rule of voting or leases relies on a timely tick. Nodes of cluster version 3 answer no probe, so the pacing begins with `cluster upgrade`.

The test restarts each node at a quota of 5, 4, 3 and 2 ms, and allows 90 s each time. Each row is one run, at a load average of 10 to 35.

| Option | Restarts that passed, of 12 | Most elections | Remark |
| --- | --- | --- | --- |
| No limit | 1 | 104,000 | |
| Campaigns back off to 25.6 s instead of 1.6 s | Not comparable: 5 of 6, at 4 or 5 ms | 45,000 | Each won election resets the backoff |
| 32 campaigns in progress for each worker: `8d78ec06`, removed in `cc0ed946` | 9 | 16,500 | It removed the excess at 40,000 shards. Slow nodes still transferred 2,000 leaderships at once, and repeated bindings were most of the messages. Campaigns that get no answer held their permits |
| **Batches of 64 behind a probe** | 8 | 8,700 | About 4,000 are the least possible |
| Batches of 128 | 8 | 13,300 | |
| Batches of 256 | 3 | 7,500 | |

The limit on campaigns passed one more restart, which single runs cannot tell apart. It had twice the elections, and bounded one of the four timers.
With batches of 32, at 3 ms, the nodes left about a third of their quota unused, because a round trip takes several periods of the quota.

**What remains.** At 2 and 3 ms a node's timers are 300 to 600 ms late, which exceeds the 400 ms of an epoch. One node ended 36 epochs in five minutes, and each ends the bindings of a thousand shards.
The equally starved nodes also take turns at being twice as slow as their peers, and hand over their leaderships. So some shard is always in an election, and the test requires a moment without any.
Leases that grow with a node's lateness would be the remedy, and were not tried.

**Tests.** `TestRestartBehindSlowQueuesCostsOneElectionForEachShard` runs in the simulator, on links that queue. It fails without the batches, and without the bypass.
`TestStarvedNodesWith4000ShardsServeAfterARollingRestart`, with `-heavy`, is still expected to fail.

**Later runs.** On three reserved cores the test passed all 12 restarts, in 9 to 41 s each, and a variant passed at quotas of 2 and 1.5 ms. Nothing had been changed for it, so the mark stays, and the result depends on the machine.
A prototype ended an epoch only after a silence of eight times the node's own recurring lateness, if that exceeds the timeout. In one pair of runs at 1.5 ms, the peers' timeouts fell from 4 to 0, and the slowest restart from 31 to 21 s.
Both builds still had nodes that took themselves for slow. The prototype was not kept, because no run failed without it.

With [the comparison of all jitter](equal-jitter-moves-leaderships.md), one run on three reserved cores and one on two passed all 12 restarts. The slowest took 60 and 89 s of the 90, so the mark stays.
