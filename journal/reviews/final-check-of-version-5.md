# The final check of cluster version 5

An independent model that wrote none of the product checked the manual's promises from outside, on commit `c15e406f`. No run lost an acknowledged write or gave a wrong answer, and the check found no new defect.
The data of commit `4d6a9338` opened whole, and three rolling upgrades from it worked under load.

## Method

Each cluster had one to seven real processes on one busy machine. No recorded load lasted much longer than five minutes. The recorders are not in the repository.

| Recorder | Interfaces | Model | Runs | Requests | Faults | Planted errors caught |
| --- | --- | --- | --- | --- | --- | --- |
| Core | The Go client, gRPC and HTTP | A watch of all tenants gives every version. Each version needs a recorded cause, and each answer must match the versions | 15 | 1,236,810 | 554 | 77 of 77 |
| Secured | The Python and Node.js clients, and the command line, with TLS and tokens | The acknowledged writes, each repeated until it succeeds | 3, of which 2 began on `4d6a9338` | 26,045 writing calls | 53 | 3 of 3 |
| Overload | One Go client with 4,340 callers, and nodes with `--memory 256MiB` | Values identify their writes | 1 | 578,865 | 7 | None planted |

The core recorder's faults were kills, reboots, pauses, partitions, stalled and slow disks, drains and replacements, 184 periods of delayed or duplicated requests and dropped responses, 45 of full disks, and 15 old or empty disks.
It cut a node's power 207 times, on file system images that lose unsynced writes. Clocks were up to 300 ms wrong throughout, and 34 faults stepped one, a minority or most of them by up to an hour.
The nodes logged 2,040 splits, 1,348 merges and 3,580 changes of replicas. The watch of all tenants had no gap.

## Promises

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| **Writes** | | | |
| An acknowledged write is saved | It must be among the versions and in later reads. `cluster check` compares the replicas | 2,421,399 acknowledgements | Held |
| It survives a power loss, and one old or empty disk | Power losses of one, most and all nodes, also during recovery and with an unreplicated node | 207 power cuts; 15 disks | Held |
| A refused write is not applied, and one with an unknown outcome is in all reads or none | Each version needs a request that was not refused | 79,526 unknown writes applied, and 90,083 not | Held |
| A repeat applies once within the retention | Repeats and concurrent duplicates through other nodes and interfaces | 218,182 repeated writes | Held |
| A write that names its first attempt never applies twice | Duplicates up to three retentions later, also on full disks | 55,080 writes, of which 4,572 were repeated after the retention | Held |
| Conditions are exact | Against the version just below the result's timestamp | 45,114 failed conditions, and each success | Held |
| A full disk refuses writes and loses none | A file takes the free space of one node or of most | 45 faults; 14,673 refusals | Held. Two nodes exited with no space left, as the runbook permits |
| A damaged file gives no wrong answer | Flipped bits in one node's files, and then follower reads and exports | 4 trials; 14 files | Held. The node exited each time, and was repaired from an empty directory |
| **Timestamps** | | | |
| Timestamps rise | Against each earlier write and read of the key or group, and the highest that the client had seen | 2,421,399 acknowledgements | Held |
| No write is stamped wrongly | The distance from real time during clock errors and stalls | 947 refusals; at most 1.66 s ahead and 0.34 s behind | Held |
| Everything works while timestamps are ahead | One run began with a lead of 40 s, and omitted the rules on distance and late expiries | 39,369 requests | Held |
| **Reads** | | | |
| Reads are exact, and current ones see each acknowledged write | Gets, multi-gets, scans and histories, also from followers and with leases | 533,563 reads; 43 million states of keys | Held |
| A current multi-get is strictly serializable | Against the real order of the writes | 24,804 multi-gets | Held |
| Counts and usage are exact | Keys and bytes against the model | 24,353 totals | Held |
| Overload changes no answer | Large gets, and batches that write one key three times | 428,195 answered gets; 12,595 writes | Held |
| **Cleanup** | | | |
| Reads below the watermark are refused, and permitted ones are not | Against the retentions of the cluster and of tenants, and the reported watermark | 72,488 refusals | Held |
| A snapshot covers each acknowledged write, and keeps it readable | Exact and ordinary snapshots, which are renewed, released or expire | 2,413 snapshots; 29,171 answers below the watermark | Held |
| Cleanup spares a re-created tenant | Two names are re-created throughout | 561 deletions | Held |
| An expiry is not early, and deletes no later put | Against real time, with the skew bound. None may be overdue at the end | 147,440 expiries | Held |
| A range deletion removes its keys, and spares later writes | Each tombstone needs a deletion that covers the previous version, also after delays | 4,215 deletions; 230,684 tombstones | Held |
| **Transactions and watches** | | | |
| A transaction is atomic and serializable | All items have one timestamp, just below which its reads still hold | 89,446 commits; 6,813 conflicts | Held |
| An `add` is exact, and keeps its floor | Against the previous version. One that overflows must fail | 62,020 additions | Held |
| A watch delivers exactly the writes up to its resolved timestamp | Cursors continue on other nodes and interfaces, also in partitions and through a tenant's deletion | 4,404,338 events; 6,834 resumptions; 1,085 partitions | Held |
| A scan with a cursor keeps a copy | Each change against the model | 2,449,231 keys | Held |
| **Backups and exports** | | | |
| A restore gives the state at its timestamp | Backups taken under faults to a directory, to `file://`, and to a mock of S3. Values, expiries, retentions and limits are compared | 15 clusters; 45 single tenants; 9 rollbacks | Held |
| An export is exact, and `import` refuses a changed one | Exports at and just below commits, and imports of `export` and `export-all` | 90 exports; 20 imports; 3 refusals | Held |
| `export-changes` has no gap | Its files, imported in order, equal the model | 5 imports of 3 directories; 20 killed runs | Held |
| **Clients and operations** | | | |
| The Python and Node.js clients apply a write once | Counters and unique values under faults. The two runs that began on `4d6a9338` used its Python client | 22,910 and 3,135 calls | Held |
| A token works only within its role, until its expiry or revocation | Requests to each node after the faults and after an upgrade | 90 requests | Held |
| Quotas and limits hold | A tenant above its stored bytes through two splits and a full restart; a limit of 100 a second; the largest key, value and transaction | None of 735 puts accepted; 1,001 gets in 10 s; 6 sizes | Held |
| The cluster serves beside one failed node, and recovers | Writes and reads through each healthy node | 16 probes during faults; 244 recoveries, within 20 s | Held |
| Fixed bugs stay fixed | The scripts of earlier testers, mostly for late requests, transactions, restores, watches and clients | 80 scripts | 79 passed. One shows [a repeat that outlasts the retention](../bugs/delayed-attempt-of-a-repeat-applies-again.md), which is recorded as not a bug |
| **The previous release** | | | |
| The data directories of `4d6a9338` open whole | Killed clusters, before and after `cluster upgrade`: all versions, a snapshot, tokens, settings, a cursor and an idempotency key | 2 clusters; 18,430 writes | Held |
| Its backups and exports open whole, and can be continued | Incremental directory backups, encrypted continuous backups, `export`, `export-all` and `export-changes`. These restores are among those above | 6 clusters and 18 tenants restored before continuing, and as many after | Held |
| A rolling upgrade and `cluster upgrade` work under load | Three to five nodes, with one node rolled back once. Two runs had faults between the steps, and two used the earlier Go client | 3 upgrades; 257,149 requests; 107 faults | Held |
| The earlier build refuses to start afterwards | A start after `cluster upgrade` | 2 starts | Held |

## Errors of the harness

One upgrade run reported three writes that applied twice although they named their first attempt. Its recorder used the gRPC messages of `4d6a9338`, which lack that field, so the repeats had named none.
They came after the retention, which is a [known issue](../../README.md#known-issues). The record passes without that rule for gRPC, and the count of first attempts above omits both runs of that recorder.

Two of the earlier scripts first failed because their ports were in use, and then passed.

## Not checked

- The order of timestamps between unrelated keys of one shard, because the checker does not know the shards. The simulator and `driftproof chaos` were not run.
- Rebuilds, `declare-lost` and late administrative requests, except by the earlier scripts and one declaration under load.
- Disks that hang on a read, and the catch-up of a full node beyond the faults above.
- Six earlier scripts. Four take too long: simultaneous rollbacks, a resumed rollback, and two on revoked tokens. One depends on a removed private field of the Python client, and one shows a behaviour of `deleted_tenants` that the manual now states.
- Backups beside a power loss, a full disk or a rolling upgrade under load, and a real S3 server.
- The proxies of `deploy/`, the rotation of certificates, limits of handshakes and memory, the quota of written bytes, placement, metrics, alerts, diagnosis and the dashboard.
- Speed, macOS, more than seven nodes, more than about a hundred shards, and long runs.

## The reproductions of the original reports

All 115 ran on that commit too, and 107 passed. One still shows the [stuck lock](../../README.md#known-issues) that delays cleanup. Six stop at an interface that a fix has changed, and their adapted copies passed. One reports success, and its interpreter then crashes on exit.

## Later changes

These followed the check, and had only their own tests and scripts: the second download of a resumed section, the catalog's share of a smaller log, and the reset of one lock in a forked child of the Python client.
