# A returning node catches up from the log

**Problem.** With 4,000 busy shards, a node that was down for 25 s needed [over two minutes](../bugs/leaderships-lost-in-catch-up.md) to catch up.
The log kept 1/32 of the data, and only live followers could hold more. So nearly every shard needed a Raft snapshot, each with a flush and an ingestion.

**Changes.**

1. While a peer is down or has just started, a node keeps its whole log, for `--log-retention`. The limit is the one that slow followers already had, 1 GiB, and now also a quarter of the free space.
   The rule is for the node, and not for each leader, because a follower may lead by the time that the peer returns.
2. The [budget for backlogs](../bugs/catch-up-memory.md) dropped a response beyond its capacity, so a shard competed again at its next heartbeat, 200 ms later.
   It now holds the response in a queue, and delivers it when a grant ends. Raft has no call that pauses a follower, but sends a backlog only in answer to a response.
3. `FindBacklog` missed the acknowledgement of a snapshot that arrives before the end of the transfer is reported, so those backlogs had no grant. This was found by reading.

**Measured** on three processes on three shared cores.

| Case | Build | Time until fully replicated |
| --- | --- | --- |
| `TestNodeWith4000ShardsCatchesUpWithin30Seconds`: 1,500 puts of 4 KiB a second | The queue alone, with `--log-retention 0s` | Over 30 s, in one run |
| The same | Both | 4.9, 4.9 and 3.1 s |
| 850 MB in 40 shards, down for 60 s during about 1,600 puts of 1 KiB a second | `b6f5f55` | 4.9 s, with 36 snapshots of 978 MB in all, in one run |
| The same | Both | 1.7 s, without a snapshot, in one run |

The gain is therefore the retention's. The queue's own gain beside it was not measured.

**Rejected on paper.** Dropping a paused follower's appends after Raft has made them reads up to 1 MiB from the log for each heartbeat and shard.
A limit above 1 GiB needs more than the 512 open files that a node may assume, and lengthens the replay of a restart.

**Limit.** A node that writes over 17 MB of log a second reaches 1 GiB within a minute, and its absent peer then needs snapshots as before.
