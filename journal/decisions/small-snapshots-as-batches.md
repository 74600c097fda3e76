# Small Raft snapshots are batches that share a flush

**Problem.** A returning node needed 140 s for 2,001 snapshots of 200 KiB. Each one wrote and synced a table for every key range, flushed the engine and ingested, which deepened level 0 to a read amplification of 67.
It then waited up to 5 s for compactions, while it held one of its sender's four transfers. [The pipeline](snapshot-pipeline.md) changed nothing: that run also took 140 s.

## Design

- An import starts in a Pebble batch, with the same range deletions as its tables, and moves to tables at a 32nd of a memtable. A batch lies in one memtable, so a crash keeps all of it or nothing.
- The replica stays closed until a flush has followed the batch (S5). All installations that wait share that flush. [From cluster version 5](../bugs/slow-repair-before-the-upgrade.md) the flushes of a series are 8, 32, 128 and then 512 ms apart. They wait for compactions as an ingestion does.
- A committed batch counts toward neither the receiver's 16 transfers nor the sender's four, so hundreds wait for one flush. No batch is committed while flushes are behind, for up to 5 s.
- A batch takes no disk space before its commit, so a disk with less than 64 batches of free space stages tables as before.
- A snapshot that absorbs a merged replica is ingested. That replica is open until the installation is durable, and would show the batch's keys as its own for seconds.

## Measurement

Three nodes on five cores of a shared machine had 2,000 shards and 200,000 keys, and served `kv` at 8,000 a second. One was killed until every shard needed a snapshot. `cluster check` passed after each run.

| Build | Ready after | Highest read amplification | Put p50 / p99 in ms: before; during | Refused |
| --- | --- | --- | --- | --- |
| Tables | 140 s | 67 | 3.9 / 58; 15 / 95 | 0 |
| Batches, flushed every 500 ms | 7 s | 4 | 2.8 / 8; 6.2 / 28 | 0 |
| Batches, final, two runs while the machine was busier | 16 and 17 s | 5 and 4 | 11 / 42 and 13 / 38; 20 / 88 and 31 / 105 | 0 |

## Options that lost

- **One ingestion for many snapshots** was not built. It still writes and syncs about seven files for each shard, and needs a flush first.
- **A fixed interval of 500 ms** delayed the second of two snapshots for no reason, and failed `TestLeaderThatNeverHadTheRightHalfUnlocksItsShard`.
- **Serving reads while a worker pauses for the engine.** "Serve reads while a worker pauses its writes" deferred only writes and appends, and "Remove the write pause that served reads" reverted it.
  Beside a load of 200-byte values, the p99 of gets was 10.3, 10.1 and 9.9 ms without it, and 10.4, 9.0 and 8.4 with it. Beside puts of 256 KiB it was 9.9, 12.0 and 12.5, against 11.6, 11.1 and 12.3.
  The pauses are short at a read amplification below 10, where batches now keep a catch-up. No run had flushes far behind, so a slow disk may still gain from it.

## Refusals on a returning node were not reproduced

[An earlier run](recovery-under-load.md#costs-and-what-is-left) suggested pacing the entries that follow a snapshot. Three one-core nodes with 20 shards lost one for 22 to 25 s, and it then needed about 1 GiB of snapshots.

| `kv` a second | Ready after: before; now | Refused by the returning node | By the others: before; now |
| --- | --- | --- | --- |
| 70,000 | 30 s; 24 s | 0 in both | 0; 0 |
| 100,000, at which two nodes refuse some | 10 s; 12 s | 0 in both | 13,262; 0 |

Each figure is one run. With the log kept instead, the node was ready in 4 to 6 s. In one of two such runs at 100,000 it refused requests, but only later, when it had been given 55% of the load. The entries are therefore still not paced.
Shards above the limit of a batch still deepen level 0: these reached a read amplification of 17.

**Open: the senders' burst.** On 60 two-core machines, a zone that returned after 60 s caught up from the log. For 2 s the p99 rose from 60 to 790 ms, mostly in replication between the other zones, whose TCP segments doubled. Nothing failed.
Backlogs in flight are bounded only for each peer, and fetches are not paced. A bound for the whole node is the next thing to try. It was not traced further, and a fixed rate would keep a follower behind a bulk load.
