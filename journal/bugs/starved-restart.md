# Starved nodes with thousands of shards do not recover from a restart

**Found by** the developers, in [a test under the race detector](../reviews/flaky-checks.md#starved-nodes). **Open.**

**Symptom.** Three two-core nodes with `--memory 256MiB` run for 4 or 5 ms of each 100, and one restarts. The machine had a load average of 100 to 190 on 32 cores, so the nodes got less than that quota.

| Shards | Quota | Time until the node is ready and all shards serve | Elections |
| --- | --- | --- | --- |
| 4,000 | None | 1 s, and about 1 s of CPU time on each node | About 2,600 for each restart |
| 4 | 2 to 5 ms | 2 to 5 s | At most 8 in the running processes |
| 4,000 | 4 or 5 ms | Either 15 to 24 s, or over 90 s | After 90 s, 59,000 to 88,000 in the running processes |

In the second outcome even the catalog can lack a leader. The cluster served again within 15 s of the quota's end in every run.

**Cause,** inferred from the logs. Each shard elects on its own timer, and no limit applies to a node's elections together. Once their messages wait for longer than `quorumTimeout`,
new leaders step down before their followers have bound, which adds more elections. Streams between nodes then time out too.

**Failed attempt.** Campaigns backed off to 25.6 s instead of 1.6 s. One of six restarts still took over 90 s, with 45,000 elections. By reading, each won election resets that backoff.

**Not tried.** A limit on the elections in progress on one node, with the catalog first. It changes the time of every failover.

**Test.** `TestStarvedNodesWith4000ShardsServeAfterARollingRestart`, with `-heavy`, failed as expected in three of three runs.
