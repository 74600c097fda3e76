# The independent check

The product's own checker was written beside the product, so both could share a misreading of a promise.
`test/blackbox` is a second recorder and checker. It is model-written, by a model that wrote none of the product and did
not read `internal/checker`, `internal/history` or `internal/workload`. Its README lists the promises.

## Design

Searching for a linearization was rejected without being built: the store returns a timestamp for every answer, so the
order is known, and a search says nothing about past reads, watermarks or tenants. The checker instead reduces each get,
scan page, history page and successful condition to "this key had this version at this timestamp", and compares that with
all known versions. 420,000 operations take about 5 s.

Unknown outcomes are where such a checker becomes too lenient. Letting any unknown delete excuse any later absence would
hide lost writes, so each excuses one tombstone, and only one observed after it was sent. One tenant is insert-only, and
some keys are never written again, so that no overwrite hides a loss.

Go's HTTP transport silently resends a request that has an `Idempotency-Key` header. A refusal of the second copy would
look like "not applied" for the first, so the recorder spells the header in lower case.

## Runs

Each run had two cores of a busy machine, except the first, which had four. Every run failed, on the findings below.

| Commit | Seed | Nodes | Seconds | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| `1b3dd77` | 1 | 3 | 47 | 117,754 | 2 `safe_point` |
| `1b3dd77` | 2 | 3 | 169 | 419,357 | 14 `safe_point`, 1 `snapshot_hold` |
| `1b3dd77` | 3 | 5 | 153 | 239,389 | 5 `safe_point`, 1 `snapshot_hold` |
| `d11c203` | 1 | 3 | about 30 | 32,088 | 1 `safe_point` |
| `d11c203` | 4 | 3 | about 155 | 177,850 | 5 `safe_point`, 1 `snapshot_hold` |
| `d11c203` | 5 | 4 | 124 | 145,914 | 2 `safe_point`, 1 `snapshot_hold` |
| `4e80a1d` | 1 | 3 | 29 | 48,712 | 2 `safe_point`, 8 `watermark`, 2 `snapshot_release` |
| `4e80a1d` | 6 | 5 | 204 | 231,032 | 9 `safe_point`, 1 `snapshot_hold`, 15 `watermark`, 22 `snapshot_release` |
| `4e80a1d` | 7 | 3 | 178 | 304,128 | 10 `safe_point`, 22 `watermark`, 8 `snapshot_release` |

Splits begin at `d11c203`; follower reads and the `snapshot_release` check at `4e80a1d`. The runs at `d11c203` also
failed `response_encoding` through a wrong guess in the recorder, which sent `consistency=follower` in place of
`allow_follower=true`. At `4e80a1d` every violation was traced to a finding; before that, the first three of each promise.
No run showed a lost write, a timestamp out of order, a wrong value or a write applied twice.

## Findings

1. **A later history page was refused above the safe point**, even under a snapshot. It was read at the cursor, which the
   watermark can pass between pages. This caused the `safe_point` and `snapshot_hold` violations.
2. **A deleted tenant's snapshot could not be released**, by any path or command, and held back the purge until its TTL.
   Found outside the test; `snapshot_release` was added for it.
3. **`watermark` describes only the current tenant ID.** After a re-create, a read by name far below it is answered while a
   snapshot holds the predecessor. Found outside the test. The checker compares only responses about the same ID.
4. **A follower answered below a watermark that had already been reported**, because it applies later than the leader. The
   data was exact.

## Tried outside the test

- The examples of `docs/api.md` (HTTP) and `docs/cli.md`, the size limits, and about 50 malformed or careless requests.
- An old copy, an old copy restored in place, and an empty disk, each restarted with only the replica that had missed the
  last write. Reads were refused until the third node returned, and then showed that write.
- All clocks one hour ahead: a 10-minute snapshot stayed readable. After the clocks returned, writes continued an hour ahead.
- With 2 s of retention and the leader 600 ms behind its peers, versions and idempotency keys lasted at least 2.4 s.
- `local` twice on one directory or port, with fewer nodes, and with new ports: clear refusals, and a working cluster.

A delete that reuses a put's `Idempotency-Key` returns 200 with the put's timestamp and deletes nothing. That follows the
documented scope, but is easy to do by mistake. Just after `cluster split`, `cluster status` counted one shard as
unavailable although `cluster check` passed.

## The second check

After the last fixes, another model that wrote none of the product listed the promises again from the requirements and `docs/`. It read
the documentation, journal entries and the Go client's `go doc`, and no implementation beyond a few lines of the safeguard table and the test helpers.

| Promise | Checks in `test/blackbox/README.md`; new ones in bold |
| --- | --- |
| An acknowledged write is saved | `durability` |
| A write applies once at most, and not at all after any error but `outcome_unknown` | `not_applied`, `idempotency`, **`at_most_once`**, **`overloaded`** |
| Timestamps rise on a shard and in a session | `shard_order`, `session` |
| Reads at T are exact, and current reads are linearizable | `exact_read`, `linearizable`, `pages`, `history`, **`queue_scan`**, **`multi_get`**, **`changes`** |
| Conditions hold, and a batch keeps the order of one key | `condition_held`, `condition_failed`, **`batch_order`** |
| Reads below the watermark are refused, and permitted ones are not | `watermark`, `safe_point`, `retention`, `snapshot_hold`, `snapshot_fresh`, `snapshot_release` |
| Cleanup removes no live data, nor a successor's | `cleanup`, `successor_data`, `unique_tenant_id`, `tenant_isolation`, `tenant_exists` |
| No write is stamped wrongly | `clock` |
| Exports and backups are exact at one timestamp; a restore keeps IDs, the retention and rate limits | **`export`**, **`restore`**, `snapshot_fresh` |
| Responses are as documented | `response_encoding` |

### Gaps in the first check

- It used only HTTP, so neither gRPC nor the Go client's framing, batching and retries were recorded.
- It counted a write's effects only if the test itself had repeated the write. A node that applied one request twice would have passed.
- Its README said that split shards merge again. Under its fault schedule the controller began no merge in 75 s, even with cold shards;
  without faults it begins one every 5 s. Each round now waits for a merge to appear in the log and injects a fault within 150 ms.
  With the delayed messages of that step, four merges appeared in the shard list 200 to 440 ms after their log lines.

A coverage build of the nodes confirmed that the new traffic reaches the skipping of deleted keys, shedding and the throttle.

### Runs

Two to six cores each. Faults exclude splits and merges, which are counted from the shard list. All 32 checks had evidence unless stated.

| Product commit | Seed | Nodes | Seconds | Operations | Faults (in a merge) | Splits | Merges | Most snapshots | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ad66396` | 2 | 3 | 39 | 170,119 | 12 (1) | | 1 | 688 | 192 `snapshot_hold` violations |
| `cf36bda` | 101 | 3 | 269 | 1,348,767 | 73 (10) | 73 | 15 | 1,321 | No violation |
| `cf36bda` | 102 | 5 | 262 | 1,087,156 | 63 (10) | 72 | 23 | 830 | No violation |
| `a5aa7b4` | 103 | 4 | 610 | 2,887,455 | 144 (22) | 130 | 64 | 1,188 | No violation |
| `f588a61` | 201 | 3 | 331 | 2,014,579 | 74 (12) | 74 | 15 | 1,744 | No violation |
| `f588a61` | 202 | 5 | 309 | 1,712,053 | 82 (12) | 98 | 44 | 1,183 | No violation |
| `f588a61` | 203 | 5 | 316 | 1,804,130 | 83 (14) | 109 | 37 | 1,312 | No violation |
| `1346b6c` | 301 | 3 | 334 | 2,010,003 | 91 (14) | 91 | 24 | 1,820 | No violation |
| `1346b6c` | 302 | 5 | 98 | 562,598 | 27 (4) | 51 | 9 | 1,312 | Aborted. No violation, and no evidence of `durability` or `restore` |
| `1346b6c` | 302 | 5 | 207 | 1,576,773 | 54 (8) | 96 | 21 | 3,273 | No violation |

The violations at `ad66396` were of a snapshot at a timestamp before its tenant was created. It was accepted and held nothing. That bug
was already known, and such a snapshot is now refused.

In the aborted run a node's process ended while it was stopped by SIGSTOP, without a log line, in the second in which the shell that had
started the test exited. Two `sleep` processes reproduced that: the stopped one ended by SIGHUP and the running one survived. The node's own
exit status was not recorded; the test now logs it. The seed was repeated under `setsid`.

| `driftproof chaos`, 5 nodes | Seed | Operations | Faults that took effect | Result |
| --- | --- | --- | --- | --- |
| `f588a61`, 5 minutes | 1147096879545116647 | 516,992 | 408 | Every check passes |
| `1346b6c`, 3 minutes | 5300738923444771125 | 222,315 | 228 | Every check passes |

### The check fails on a broken product

Each check has a corruption of the record that it must report. In addition, nodes of `a5aa7b4` were built without nine safeguards of
`test/safeguards`, for one round each. A first attempt caught none, because its overlay paths were relative and removed nothing.

| Removed | Violations, among others |
| --- | --- |
| `retry-deduplication` | 3,735 `idempotency`, 6 `at_most_once` |
| `G1-snapshot-hold` | 453 `snapshot_hold` |
| `pending-write-wait` | 3,765 `exact_read`, 1,042 `queue_scan`, 3 `changes` |
| `tenant-fence` | 1,356 `tenant_isolation` |
| `tenant-delete-id` | 21,439 `tenant_exists` |
| `watermark-check` | 6,241 `watermark`, 9,116 `cleanup` |
| `session-timestamp` | 5,828 `session` |
| `skew-check` | 29,041 `clock` |
| `floor` | None in one round. In 161 s, 21 `linearizable` and 12 `exact_read` |

## The third check

A third model that wrote none of the product checked `b859855`, after changes to copied data directories, fresh snapshots, the safe point,
back-pressure, pacing and election timeouts. The promises above still stand. The documentation has three new statements: the rules for
file copies, the deletion of a snapshot whose creation had an unknown outcome, and the delay of a revocation from 100 nodes on.
The first two were checked. No run violated a promise.

### Recorded runs

They hold 22,258,457 operations. Each had three to seven cores, partly shared with the other runs. All 32 black-box checks had evidence.

| Run | Seed | Nodes | Seconds | Operations | Faults | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `test/blackbox` | 401 | 3 | 274 | 1,798,448 | 59, with 77 splits and 17 merges | No violation |
| `test/blackbox` | 402 | 5 | 245 | 1,465,782 | 65, with 91 splits and 28 merges | No violation |
| `test/blackbox`, nodes with `GOMAXPROCS=1` | 403 | 3 | 246 | 1,741,380 | 62, with 76 splits and 16 merges | No violation |
| `driftproof chaos`, all faults | 16385047678102405212 | 5 | 181 | 313,195 | 236 | Every check passes |
| `parcel` at 120,000 a second, each node pinned to one core | 425 | 3 | 60 | 7,495,231 | A kill, a pause, clocks at ±300 ms | `verify --linearizability` passes. 538,390 `overloaded` |
| The same at 350,000 a second | 428 | 3 | 41 | 9,444,421 | The same | It passes. 3,050,810 `overloaded` |

Seed 425 was overloaded only around its faults, so 428 was added. There 138,000 operations a second succeeded, and the generator dropped
5.2 million arrivals, which are not counted above. The last three rows use the product's own checker.

### Scripted scenarios

A temporary script put unique keys into 16 tenants over HTTP, and stopped nodes with SIGKILL under that load. Copies were made with `cp -r`.
After each step it scanned all tenants for every acknowledged value and timestamp, and for any refused write, and then wrote to each tenant.
Clusters had three nodes unless stated.

| Scenario | Seeds | Acknowledged writes | Result |
| --- | --- | --- | --- |
| All nodes killed, copied and started without a flag, then one killed. Three times each on 3 and 5 nodes | 411, 420 | 19,907 | All readable within 1.1 s, and again after the kill. IDs unchanged |
| The same copy of a one-node cluster, three times | 412 | 10,299 | All readable. ID unchanged |
| A current copy of one node, then a peer killed, six times | 414 | 25,326 | All readable. IDs unchanged |
| One node down, and current copies of one or both of the others | 413, 415 | 16,073 | Reads refused. With `--trust-copied-data` all readable, also after a restart without it |
| An old copy beside a node that missed later writes, without the flag. In 419 and 424 an earlier start had the flag | 416, 419, 422, 424 | 33,432 | Reads refused until the third node returned. Then all readable, and the copy got a new ID |
| The same with the flag, and the lagging node had seen a later run of the copied one | 417 | | The copy was quarantined, and nothing served for 60 s without the third node |
| The same with the flag, and it had not | 423 | 9,949 | 5,005 writes lost, as `docs/operations.md` warns |
| An old copy with the flag, and both peers up | 418 | 8,895 | All readable. The copy got a new ID |
| Fresh snapshots without a session, under clocks at ±300 ms, steps of up to 1 h, kills, pauses and partitions. 80 s each on 5 and 3 nodes | 421, 427 | 60,805 | None of 21,451 was below an earlier acknowledged write. All 42,284 answered reads at them showed the write |
| Snapshots requested while all disks stall, five times | 426 | | 32 had an unknown outcome, and none was listed 8 s later. Acknowledged ones stayed |
| One clock 1 h ahead, then that node killed, with 4 s of retention | 426 | | The watermark passed a new write after 8.8 s in both states |

Seed 417 failed the script, which expected the documented loss. The scenario was wrong: the lagging node stopped after the copied one had
restarted, so it could detect the rollback, as the log showed. That also weakens 416 and 419. In 422 to 424 it stopped before the copy was made.

## The fourth check

A fourth model that wrote none of the product checked `0df729e`, after changes to copied data directories, the Go client's scans and the
flood throttle. The documentation adds two promises to those above: a copy of a shard's only voter does not serve without
`--trust-copied-data`, and a restore that skips unchanged files counts as a copy. Both held. **One run violated promise 3.**

| `test/blackbox` seed | Nodes | Seconds | Operations | Faults | Result, on four cores |
| --- | --- | --- | --- | --- | --- |
| 501 | 3 | 271 | 1,695,785 | 59, with 72 splits and 14 merges | No violation |
| 502 | 5 | 253 | 1,425,747 | 62, with 91 splits and 29 merges | No violation |
| 503 | 3 | 268 | 1,766,127 | 65, with 75 splits and 17 merges | 2 `watermark` violations. The other 31 checks pass |

### A paused controller answered below the watermark

In seed 503 the controller's node was paused for 6.6 s. About 0.2 s after it resumed, two follower reads were answered below a watermark that
had already been reported. Their data was exact. A follower relies on a safe point that a controller confirmed within 2 s, and the design assumed
that a deposed controller confirms for at most 1 s. After a pause it still counted itself the leader, and could confirm its outdated safe point to its own node.

A script paused one node and cut it off, waited until the others refused a read with `below_watermark`, and resumed it. The controller's node
then answered that read for 2.9 s, in 8 clusters of 8. Another node never did, in 4 clusters. `cebd794` fixed this, and the seed was repeated only after that.

### Copied directories

The method was that of the third check, with 74,931 acknowledged writes in 58 clusters. Nodes stopped under load by SIGKILL or SIGTERM.
Restores used `cp -r`, `cp -a`, and `rsync -a --delete` with and without `--inplace`. No scenario failed.

| Scenario | Clusters | Result |
| --- | --- | --- |
| One node: a current copy, `chmod -R` or hard links | 10 | Refused on two starts. All readable with the flag, and afterwards without it |
| One node: an old copy. Six were of a paused process, which then stopped cleanly or was killed 12 s later | 14 | Refused |
| A copy from the one-node time of a cluster that grew to three | 12 | Refused while alone (8 clusters). With its peers all readable, under a new ID |
| An old copy and a lagging node, a majority of the members before two decommissions under load | 8 | Refused until the new members returned. Then all readable, under a new ID |
| An old copy of a paused process, beside a lagging node | 6 | The same, until the third node returned |
| Current copies of all three nodes, without the flag | 6 | All readable. IDs unchanged |
| Originals on 1 and 3 nodes: 80 restarts each, 60 of them after a kill within 0.2 s of the start, and a rename | 2 | The flag was never needed, also with only two of three nodes up |

### Large pages and floods

A temporary program repeated each write of unknown outcome with its idempotency key, so that it knew every version. It compared the keys, timestamps,
lengths and checksums of each read with them. Reads were gets, and scans, changes, histories and multi-gets over all three protocols. Batches went over HTTP and gRPC.
Callers of `Scan` also stopped early, canceled, slept, or overwrote the returned buffers. Three nodes were killed, paused, partitioned and stalled, with splits,
clocks at ±300 ms and the default retention. No answer was wrong. Each key of a multi-get counts as a read.

| Traffic | Seconds | Faults | Acknowledged writes | Reads | Among them |
| --- | --- | --- | --- | --- | --- |
| 400 keys of up to 4 MiB | 90 and 180 | 84 | 18,006 | 98,177, of 50 GB | 2,961 calls of `Scan` and 126 exports |
| A second tenant floods with puts of 1 KiB, then of 16 KiB, then gets of 256 KiB | 63, 63 and 120 | 43 | 1,634,090 | 364,327 | Final scans, without any of the 4.3 million writes refused as `overloaded` |

Both runs of the first row ended with a drain and a decommission under that load. Four imports and six restores, each with a node killed meanwhile, were exact.

The first two floods gave no evidence that the throttle had engaged, because killing all nodes discarded their coverage counters. In the third only one node
was ever killed, and 202,265 requests passed through the throttle's queue.

## The fifth check

Two models that wrote none of the product checked the fix. The first ran `cebd794`, and found two related faults by reading it: a confirmation
ignored a system suspend, and a deposed controller could report a drain as complete. `7c48b09` and `74fec58` fixed them, and the second model checked `74fec58`.
It compared the checks with the requirements and `docs/guarantees.md` again. They cover all five promises, and all 32 had evidence in each run.

| Commit | `test/blackbox` seed | Nodes | Seconds | Operations | Faults | Result, three runs at once on nine shared cores |
| --- | --- | --- | --- | --- | --- | --- |
| `cebd794` | 503 | 3 | 278 | 1,375,278 | 65, with 68 splits and 21 merges | No violation |
| `cebd794` | 601 | 3 | 294 | 1,411,148 | 62, with 65 splits and 19 merges | No violation |
| `cebd794` | 602 | 5 | 295 | 1,359,076 | 85, with 98 splits and 37 merges | No violation |
| `74fec58` | 503 | 3 | 266 | 1,111,102 | 65, with 58 splits and 18 merges | No violation |
| `74fec58` | 701 | 3 | 288 | 1,267,654 | 65, with 75 splits and 16 merges | No violation |
| `74fec58` | 702 | 5 | 276 | 1,121,740 | 62, with 86 splits and 32 merges | No violation |

A seed does not fix the interleaving, so the fourth check's script is the stronger evidence. At both commits the paused controller's node answered below the
watermark in 0 clusters of 8. At `cebd794`, followers with default settings still answered 418 reads of 418.

At `74fec58` the CLI drained and undrained a node four times under `parcel` at 3,000 operations a second, twice the controller's node. Each drained node then led
no shard. After a fourth node joined, the controller's node was decommissioned, and exited with status 0. No `parcel` operation failed. `cluster check` passed, and so did the product's own
`verify --linearizability`, on 230,584 operations. All 5,772 acknowledged writes of a separate HTTP client were readable.

### The tests without their safeguards

`cebd794` changed the expected failure of `S4-sole-voter` from a wrong read to two leaders, because the check of `S4-sole-leader` now prevents that read.
The test itself is unchanged, and the two rows together are as strict as before.

| Removed | Failure |
| --- | --- |
| `S4-sole-voter` | Two nodes led one shard in one term |
| `S4-sole-leader` | A wrong read |
| Both | A wrong read in the test of `S4-sole-voter`, as it formerly expected |
| `G2-deposed-controller` | A read below the watermark |
| The epoch check of a drain | `TestPausedControllerReportsNoCompleteDrain` gets an outdated mode |
| The time between a report and its confirmation | `TestSuspendDuringReportExpiresTheConfirmation` fails. It passes if nothing is ever confirmed |

## The sixth check

Another model that wrote none of the product compared the checks with the requirements and the manual. Atomic batches, exact snapshots and the cleaner
of value files had none, so `9fa9b7a` added nine, each with a corruption that it must report. Scans of changes now also run in reverse and without values.
It read the product's source to find a load that starts the cleaner, to trace a finding and to break the product. The last check was of `2040203`.

### Findings

1. **Writes were stamped up to 2.2 s ahead**, above the test's limit of 2 s: 38 in seed 1 at `37a42f7`, after a send delay of 2.5 s and then a reboot.
   Their order was right. `530138a` fixed the product, and the limit stayed. No other run showed it, before or after the fix, not even seed 806 with only the three
   faults that preceded it. The evidence for the fix is therefore its simulation test.
2. **A rebuild can change an acknowledged write's timestamp.** A script cut off one replica, killed the other two and ran `cluster rebuild`, nine times on six nodes
   under load. Nothing at or below `complete_until` was lost, timestamps kept rising, and an earlier snapshot was refused. In six runs, one to four writes had another
   timestamp afterwards. In the three that were examined it was an earlier one, as from an attempt that only the survivor had logged. The runbook now says so.
3. **The new test had a fault of its own**, which failed seeds 921, 922 and 940. It compared the changes from T to T+1 without a scan at T+1. The model puts a delete with an
   unknown outcome at its lowest possible timestamp, which was T+1. Each record has such a delete, and the first absence 25 to 313 ms later. `2c901e5` adds the scans,
   and checks only the refusal if they fail.

### Recorded runs

The 25 runs of `2040203` hold 34,019,066 operations, and all 45 checks had evidence in each. Up to seven ran at once on shared cores; its seed 1 had two cores.
Seeds 806 and 807 had a subset of the faults. Shard changes count only between the creation of an exact snapshot and a read at it below the watermark.

| Commit | Seed | Nodes | Seconds | Operations | Splits, merges, moves | Cleanings | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `5cdd9c4` | 1 | 3 | 135 | 493,567 | 28, 5, 63 | 20 | None |
| `5cdd9c4` | 801 | 5 | 124 | 412,810 | 27, 8, 69 | 29 | None |
| `5cdd9c4` | 802 | 9 | 149 | 507,619 | 31, 14, 171 | 42 | None |
| `5cdd9c4` | 803 | 3 | 301 | 1,358,368 | 44, 11, 152 | 84 | None |
| `5cdd9c4` | 804 | 5 | 319 | 1,401,695 | 49, 22, 258 | 66 | None |
| `5cdd9c4` | 805 | 9 | 198 | 554,664 | 41, 23, 187 | 35 | None |
| `5cdd9c4` | 806 | 3 | 255 | 1,715,049 | 44, 15, 0 | 125 | None |
| `c5813c9` | 806 | 3 | 265 | 1,214,371 | 37, 13, 0 | 111 | None |
| `c5813c9` | 807 | 3 | 252 | 1,229,534 | 39, 16, 128 | 108 | None |
| `c5813c9` | 808 | 5 | 262 | 1,319,450 | 48, 18, 168 | 98 | None |
| `1b25c7f` | 821 | 3 | 299 | 1,838,541 | 41, 7, 196 | 96 | None |
| `1b25c7f` | 822 | 9 | 293 | 1,800,115 | 62, 32, 346 | 140 | None |
| `2040203` | 1 | 3 | 133 | 447,913 | 21, 5, 71 | 26 | None |
| `2040203` | 901 | 3 | 315 | 1,522,225 | 35, 4, 212 | 71 | None |
| `2040203` | 902 | 5 | 319 | 1,517,264 | 49, 21, 189 | 78 | None |
| `2040203` | 903 | 9 | 297 | 1,322,486 | 62, 33, 256 | 86 | None |
| `2040203` | 910 | 3 | 325 | 1,467,755 | 39, 7, 184 | 84 | None |
| `2040203` | 911 | 3 | 302 | 1,408,133 | 35, 8, 168 | 77 | None |
| `2040203` | 912 | 3 | 342 | 1,631,766 | 49, 14, 199 | 94 | None |
| `2040203` | 913 | 3 | 122 | 663,984 | 32, 4, 90 | 42 | None |
| `2040203` | 914 | 3 | 126 | 814,475 | 28, 6, 81 | 42 | None |
| `2040203` | 920 | 5 | 302 | 1,410,597 | 47, 18, 180 | 91 | None |
| `2040203` | 921 | 5 | 314 | 1,469,736 | 45, 16, 197 | 128 | 1 `changes` |
| `2040203` | 922 | 5 | 300 | 1,374,334 | 38, 9, 297 | 95 | 1 `changes` |
| `2040203` | 923 | 5 | 115 | 627,414 | 26, 6, 80 | 50 | None |
| `2040203` | 924 | 5 | 119 | 590,980 | 33, 6, 120 | 41 | None |
| `2040203` | 930 | 9 | 345 | 1,540,000 | 78, 47, 325 | 123 | None |
| `2040203` | 931 | 9 | 326 | 1,440,752 | 75, 40, 394 | 77 | None |
| `2040203` | 932 | 9 | 348 | 1,579,248 | 77, 46, 467 | 133 | None |
| `2040203` | 933 | 9 | 122 | 620,425 | 35, 12, 159 | 28 | None |
| `2040203` | 940 | 3 | 329 | 2,472,062 | 42, 4, 219 | 154 | 2 `changes` |
| `2040203` | 941 | 3 | 266 | 1,869,851 | 43, 5, 221 | 76 | None |
| `2040203` | 942 | 3 | 295 | 1,637,345 | 35, 6, 175 | 91 | None |
| `2040203` | 950 | 9 | 284 | 2,194,878 | 65, 22, 346 | 144 | None |
| `2040203` | 951 | 9 | 264 | 2,216,144 | 63, 23, 339 | 106 | None |
| `2040203` | 952 | 9 | 269 | 1,333,319 | 54, 27, 282 | 43 | None |
| `2040203` | 953 | 9 | 103 | 845,980 | 36, 7, 114 | 42 | None |
| `2040203`, corrected test | 921 | 5 | 306 | 1,594,858 | 51, 19, 198 | 131 | None |
| `2040203`, corrected test | 940 | 3 | 343 | 1,891,677 | 43, 8, 208 | 106 | None |

A steady stream of large values gave one cleaning in a whole run. Value files need several log segments in a row that such values dominate, so each round now has a burst.

### The new checks fail on a broken product

Each row is one short round with six kinds of faults. `key_group` is shown to fail only by its corruption.

| Broken | Violations, among others |
| --- | --- |
| `G3-held-version` | 1,007 `exact_snapshot`, 286 `large_value`, 24 `exact_changes` |
| `G3-held-tombstone` | 269 `exact_read`, 1 `keys_only` |
| `S1-split-carries-holds` | 417 `exact_snapshot` |
| `S5-snapshot-carries-holds` | 58 `exact_snapshot` |
| `S2-merge-adds-holds` | **None**. `TestExactSnapshotSurvivesAMergeWithAShardThatLacksItsHold` in `test/e2e` now covers it with real processes |
| `G4-both-timestamps-held` and `G1-renewal-is-exact` | 34 `exact_only` |
| `cleaner-copies-live-values` | No wrong answer. A node exited, which fails the run |
| Checks are ignored, a repeat names item 0, and renewals are refused | 177 `atomic_condition`, 19 `atomic_repeat`, 23 `exact_renewal` |
| A batch omits some puts, and reverse changes omit deletes | 83 `atomic_batch`, 23 `changes` |

### Changed tests

| Change | As strict as before? |
| --- | --- |
| `c170d2c`: the monitor skips a relay's response | Yes. The relay's own call is checked at the leader |
| `c170d2c`: a split has 30 s instead of 3,000 writes | No. Those took 26 to 28 s, and the split by load now needs 3,204. Both `A2` removals are still caught |
| `1adf413`: the clock's test sets the sole voter itself | No. Without the store's call of `SetSoleVoter`, the simulation and the node's tests passed, but a restarted sole voter refused writes. `5cdd9c4` adds that test |

## The seventh check

Another model read the changes to storage, leases, replicas, exports and tests from `2a158c4` to `257e93e`, and compared the rewritten manual's promises with the checks.
It found no new promise. It wrote none of the product except the fix below, and did not review the controller's planning.

### Sweeps that stop between batches

No random test had interrupted a sweep step. The engine's model test now gives each write of a step its own batch, reads after each, runs another operation in between,
and stops at any of them. It passed 800 sequences. It failed in four runs of four with the index updated first, and likewise with the deletions in reverse order.

**An interrupted step leaked disk space.** It counted none of its deletions, and its repetition no longer found them, so the cleaner did not learn of that garbage. `b0fd01b` counts each batch.

A temporary build of the simulation also had one write in each batch, and the engine's latency before each. Of 360 seeds, 120 failed, all with a backlog at the final deadline,
because one deletion took up to 1.5 s. With that latency removed from the final wait alone, the same 360 passed. They interrupted 544 steps after a deletion.

### Recorded runs

All are of `257e93e`, on six cores shared with the simulation and other tests. All 45 checks had evidence in each run.

| Seed | Nodes | Seconds | Operations | Splits, merges, moves | Cleanings | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1101 | 3 | 309 | 1,943,085 | 80, 10, 385 | 79 | None |
| 1102 | 6 | 328 | 1,085,575 | 158, 43, 869 | 86 | None |
| 1103 | 3 | 331 | 1,167,590 | 79, 11, 353 | 87 | None |
| 1104 | 6 | 301 | 949,124 | 122, 39, 632 | 51 | None |

An export of 5,000 records went from `11d02b0` to the new build and back unchanged. Without one of its middle lines, a new export was refused.

### Changed tests

These verdicts come from reading. The weaker tests were not restored, because what they lost depends on the machine's speed or on a leadership.

| Change | As strict as before? |
| --- | --- |
| `48a1017`: the chaos test may complete its merge in a second run with fewer faults | **No**, in coverage. Both runs must pass every check. `TestSplitMergeSeeds` and long black-box runs still require merges |
| `6bdf7d4`, `257e93e`: beside idle connections, each put has 90 s instead of all together, and a read 60 s instead of 5 | **No.** A failed put or a stopped node still fails it, but a severe slowdown does not |
| `e4dfac8`: two tests wait until no shard is unavailable | **No**, slightly. A brief outage after the cold clients passes, though none of their requests may fail |
| `454b599`: three tests of placement are deleted with their mechanisms, and two have other inputs | Not comparable, since the policy changed. None guarded a promise |
| `74ccd07`, `8c3cadc`: more writers, and added reads, for splits by load | The same assertions and deadlines, with an easier load |
| `eb8e3a7`: tests establish their leadership | Yes. Several are stricter |
| `8f408d1`: the black-box burst's timeout applies to each segment | Yes for every promise, and it reads more. The cleaner has more time to start |
| `bdcbd94`: a quarter of the rebuild seeds wait for a merge | Yes. The former seeds had failed only the coverage assertion, which is unchanged |
| `b627b7e`, `2869d61`: transport tests with a blocked receiver, and the division of cores | Yes. Every test still runs, and each failure reaches the exit status |
| The tests and safeguard edits that followed changes of the sweep, cleaner, pacer, health, replica, controller types, messages and export format | Yes |

## Not checked

- Any change of the product after `257e93e`.
- With real processes: a system suspend, and a drain while the controller is paused. The status and shard list of a deposed controller, which can be outdated.
- Loss of unsynced writes in a power failure, block-level rollbacks, damaged files and full disks.
- A frozen monotonic clock, and more than 9 nodes, so nothing that starts at 100 nodes.
- File copies made while the node writes, and the three rollbacks that `docs/guarantees.md` counts as block-level snapshots.
- The Go client's deletion of a snapshot after an unknown outcome. Whether any of the third check's 32 was created at all was not observed.
- `cluster upgrade`, the size limit of a key group, and the refusal of reads after an exact snapshot has ended.
- Credentials and TLS; requests above the size limits; the other input encodings of `import`; a request that expires in the throttle's queue.
- Snapshot expiry, the return of disk space, the cost of ceiling renewal, the accuracy of rate limits, a flood's effect on other tenants, and all latencies.
