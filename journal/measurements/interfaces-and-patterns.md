# Gaps outside the main workload

## Problem

All tuning had used the Go client with `kv`, `parcel` or YCSB. A fixed wait, a quadratic loop or a slow interface elsewhere would
have gone unnoticed. `bench/run.sh interfaces` and `patterns` were written to find them.

The figures are from three one-core nodes and four load cores of a shared 32-core EPYC machine, at a load average of 30 to 70.
Differences under a factor of two mean little there. A range is over three alternating runs.

| Gap, worst first | Before | After | Commit |
| --- | --- | --- | --- |
| Puts a second, 4,000 shards, a snapshot on each of 9,000 tenants | 272 to 319 | 2,800 to 4,320 | 67e8d76 |
| The same, follower reads a second | 700 to 830 | 5,760 to 6,110 | |
| The same, creating and releasing a cluster snapshot | 1,370 to 2,080 ms | 68 to 76 ms | |
| A queue's append, head scan and delete, behind 100,000 tombstones | 70 to 100 ms | 4.4 to 5.8 ms, as in a new queue | 7dfa5ee |
| A scan of those tombstones after one live key | 3.4 to 7.2 ms | 0.19 to 0.23 ms | 7ce920a |
| Decoding an HTTP write batch of 4 MiB | 153 to 193 ms, 71 MB | 7 to 9 ms, 10 MB | 06a1f0e |
| The same, 1,000 writes of 100 bytes | 9 to 14 ms | 1.0 to 1.8 ms | |
| A node's memory for an idle unary gRPC connection (one run) | 142 KiB | 43 KiB | 94eb83c |
| CLI `scan -o json` of a 4 MiB value (two series of 21) | 111 and 133 ms | 91 and 106 ms | 701112f |

## Thousands of snapshots

Neither size showed it alone. With 9,000 snapshots on 16 shards, a follower read took 49 µs of CPU and nothing else changed. The
store walked all holds to find a shard's watermark limit. A leader that a hold keeps from advancing asks again on every tick, so the
cost was shards × holds per tick, on the workers. The holds are now sorted by key, and a shard visits only its own.

## Queues

A scan from the start of a queue passed every item consumed within the retention period, at 0.8 µs each.

| Option | Outcome |
| --- | --- |
| Tell users to scan from the last key that they deleted | Works, and `patterns` times it. But it misses an item inserted below that key, and the plain scan stays quadratic |
| A Pebble block filter for "only tombstones" | Not built: a value and its tombstone are in different files, so skipping one block would expose the value |
| A hint in the leader's cache | Not built: it could learn only from scans at or above the applied stamp, which a later page or a busy tenant with several shards never is |
| The engine verifies a range with a second iterator | Not built: it doubles the cost of a scan that runs only once |
| One scan proposes a range of deleted keys, a later one confirms it, and each put cuts it | Chosen. No scan reads anything extra. A put costs one append and a binary search, and a batch one mutex |

The first two scans across a run still pay in full, which is the p99 of the `queue_100000_cycle` line. Each of five mutations of the
confirmation rules fails the model test in `deleted_runs_test.go`. The first version skipped only at the start of a page, so after a live key a
scan still passed one page of tombstones. The catalog has that shape while a snapshot is held.

## JSON

To bound a batch's length before decoding it, the server decoded the body, the array and each element separately. `encoding/json`
scans each input twice and copies it. A streaming decoder with a counting array type does the same checks in one pass.

Encoding was left alone. For a page of one 4 MiB value it takes 7.0 ms, against 4.8 without the copy that gives `Content-Length`
and 5.9 to 6.5 with the streaming library, which is slower for small items. The 50 ms that such a scan takes in `interfaces` are mostly the
caller's own `encoding/json`.

## Wrong guesses

- A put with an idempotency key was expected to walk all versions of its key. With a million versions it takes 1.0 ms, like any put:
  the search stops at the first attempt's timestamp.
- Purging 9,000 tenants was expected to slow reads through its range deletions. The median scan stayed at 0.6 ms on 16 shards.
- Shards that had been idle for 5 s answer a burst no later than busy ones, and increasing keys are no slower than scattered ones.
- Reading the value of a CLI `put` into one buffer of 4 MiB seemed to gain a third, but cost small values a garbage collection. Allocating it
  only beyond 64 KiB gave 116 against 127 ms, which is noise. Neither was kept.

## Left

| Gap | Figure | Why |
| --- | --- | --- |
| A new client fetches and decodes every route | With 4,000 shards, connecting and one get take 17 ms instead of 1.6, and a CLI call 40 instead of 16. The client's part is 10 ms, and 72 ms with 40,000 (`go test ./internal/router -bench .`) | It is paid once for each process. Fetching routes on demand would need a protocol change, and would make calls over many shards sequential. Skipping the overlap search for routes in key order (3fe40e9) later took the client's part from 8.3-8.9 ms to 6.7-7.1 |
| A CLI call takes 16 ms | 15 ms of CPU are process start, with 1,200 page faults | Only a separate, smaller executable would help |
| Listing one tenant's snapshots reads all of them | 10 ms with 9,000 | The count is limited to 16,384 |
| A scan of changes passes every key of its range | Not timed | There is no index by time |
