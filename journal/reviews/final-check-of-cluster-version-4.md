# The final check of cluster version 4

An independent model that wrote none of the product checked the manual's promises from outside. No run lost an acknowledged write or gave a wrong answer.
It found one defect: [the quota of stored bytes pauses](#the-defect) after a split.

## Method

The runs used `9c596b48`, `23e55532`, `8afca669` and, last, `e84f7458`, which had one run of each recorder, a rolling upgrade and a `chaos` run.
Each cluster had three to five real processes on two to six cores of an overloaded machine. Neither recorder is in the repository.

| Recorder | Interfaces | Model | Runs | Requests | Faults | Corruptions caught |
| --- | --- | --- | --- | --- | --- | --- |
| Core, in Go | Go client, gRPC, HTTP | The acknowledged writes. It imports only the client and the API | 8 | 534,823 | 253 | 17 of 17 |
| Features, in Python | HTTPS with tokens | A watch of all tenants, with which each acknowledgement, read, other watch and restore must agree | 8 | 160,871 | 275 | 16 of 16 |

The faults were kills, reboots, pauses, full stops, wiped and rolled-back disks, stalled and slow disks, full, partial and one-way partitions, drains and replacements.
Clocks drifted by 300 ms, and one, a minority or all stepped by up to an hour. The nodes logged 1,747 splits, 190 merges and 2,829 changes of replicas.

## Promises

| Promise | Check | Count |
| --- | --- | --- |
| An acknowledged write is saved | Later reads must show it, and `cluster check` compares the replicas | 823,539 acknowledgements |
| A refused write is invisible, and a repeat applies once | Repeats through other nodes and interfaces, also concurrent ones | 15,507 refusals; 47,737 repeats |
| Timestamps rise | Against each earlier write and read of the key or group, and the session | 823,539 acknowledgements |
| Reads are exact, and current ones see each acknowledged write | Gets, multi-gets, scans, histories and usage, also from followers and with leases | 21 million states of keys |
| Reads below the watermark are refused, and permitted ones are not | Against the retention, the snapshots and the reported watermark | 25,289 refusals; 1,049 snapshots |
| Cleanup spares a re-created tenant | Two names are re-created throughout | 267 deletions |
| No write is stamped wrongly | The distance from real time during the faults | At most 700 ms ahead and 389 ms behind |
| A watch delivers exactly the writes up to its resolved timestamp | Cursors continue on random nodes. Each key's order is checked | 556 watches, 127 with an initial scan; 136,940 events |
| Partitions divide a watch; a tenant's watch ends with its deletion | Scripts under faults | 33,191 events; 99 deletions |
| A scan with a cursor keeps a copy | The copy equals the model | 775 scans |
| A transaction is atomic and serializable | All items are at one timestamp, just below which its read keys and ranges still hold | 35,220 commits, 9,909 with reads |
| An `add` is exact and keeps its floor | Against the previous version; the total of 16 accounts | 24,362 adds; 201 totals |
| An expiry is never early, and deletes no later put | Against real time, allowing for the injected drift. None may be overdue at the end | 18,492 expiries, seen after 0.06 to 0.14 s in each run's median |
| A range deletion removes its keys, and spares later writes | Each tombstone needs a deletion whose timestamp covers the previous version | 1,338 deletions; 39,720 tombstones |
| A count is exact | Keys and bytes against the model | 7,534 counts |
| A restore gives the state at its timestamp | Random timestamps, and those at or just below a commit, under faults | 335 tenants; 8 clusters; 84 re-created tenants |
| A rollback keeps the writes made meanwhile | With concurrent writers | 107 rollbacks; 12,994 writes |
| A moment outside the backup's windows is refused | An outage of the store for 42 s made a gap | 12 refusals |
| A tenant's own retention holds | Reads beyond the cluster's retention. A script added cursors, watches, exports, repeats, a restore and the deletion | 862 reads |
| A token works until its expiry or revocation, within its role | Requests to random nodes, and an open watch | 1,604 before; 3,456 after an expiry; 1,295 after a revocation |
| Written bytes are limited | 40,000 bytes a second; transactions across shards in a script | No run above the quota |
| Stored bytes are limited, and deletes still work | Quotas of 1 and 2 MiB | 3,322 refusals; 705 deletes; **one defect** |
| The Python client applies a write once | Counters and unique values, with timeouts from 150 ms | 18,317 calls |
| `export-changes` has no gap or overlap | Its files, applied in order, equal a scan | 116 runs beside 112 killed ones |
| A rolling upgrade from `b6f5f55` works, as does a rollback before finalization | Under load, with two rollbacks each. Three had faults between the steps and that release's Go client, and two then used every feature | 5 upgrades |
| New features wait for finalization, and the old build then refuses to start | Eight requests at three stages | None of 48 accepted; 2 refused starts |
| The data of `b6f5f55` opens | A killed cluster's directories with a snapshot, tokens, a limit and an idempotency key; an incremental backup; an export | 1 cluster; 2 backups; 1 export |

`driftproof chaos` passed with the seeds 880101, 880102, 880106 and 880107, in 421,702 operations.
All 15 random scenarios of the simulator passed 2,000 seeds on `9c596b48`, in blocks from 91,000,000, 91,001,000, 91,002,000 and 91,003,000. Six of them passed 200 more on `8afca669`, from 92,000,000.

## The defect

A tenant above its quota of stored bytes can write again for about 2 s after a split or merge of its shard, or after a full stop.
The controller drops a shard's sizes when its span changes, so the sum falls below the quota until the next measurement. The manual said only that refusals begin later.

To reproduce it, write 4 MB to a tenant with a quota of 1 MiB, wait for `limit_exceeded`, and run `cluster split`. Puts succeeded for 1.8 and 1.9 s after two splits, and for 2.3 s after a full stop.
Without a split, they stayed refused. Keeping the old size would count keys twice, which [the design](../decisions/quotas.md) avoids, so it is a [known issue](../../README.md#known-issues), and the manual states it.

## Errors of the harness

Two further runs are not counted. One took its rollbacks from a list that keeps only the last 16 restores. The other made the object store file invalid, with which a node refuses to start.
Two counted runs each failed one rule for a like reason: one offered less than the quota, and one sent its final scan on a connection to a killed process.

## Not checked

- Power loss, full disks and damaged files, except in the simulator. `SIGKILL` keeps the page cache.
- Requests that a proxy delays. That is how [another trial](trial-of-the-manual-and-the-clients.md) found that a range deletion without `at` can delete later writes, which these rules accept.
- The new features over gRPC and the Go client, except by `chaos`; the Node.js client; S3, because the backups used `file://`.
- Timestamps far ahead of the clocks: the setup for that produced no lead.
- The order of timestamps between unrelated keys of one shard, except by `chaos` and the simulator.
- Rebuilds and lost nodes on real processes, certificates, memory limits, metrics, diagnosis and the dashboard.
- More than five nodes, more than a few thousand requests a second, or a run above four minutes.
