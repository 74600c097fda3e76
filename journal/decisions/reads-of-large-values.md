# Large reads without a gate on the heap

## Problem

Every large request, fetch and Raft frame passed one global gate, which ran the collector and slept under a mutex while the heap was nearly full.
A get of a large value also shared its task with up to 63 other gets, of any tenant, and blocked that task in the gate. Under a flood of such gets all eight tasks of a worker were blocked.

## Design

The gate hid garbage that no account saw: results that were fetched, found no memory, and were fetched again. Most of that is no longer made.

- A get that finds a value above 256 KiB moves to a pool of its own.
- An HTTP or gRPC multi-get first learns the lengths of its large values, and reserves them before it fetches one. That costs it one more round.
- A single get does the same only while its tenant already waits for memory, so it normally costs nothing.
- A batch executes only as many bytes at once as its charge covers. It was 16 MiB on any node, and is one largest value at 256MiB.

What remains is one check before a large fetch: if the heap is above the runtime's limit, collect.

Peak resident MiB at `--memory 256MiB`, from `TestLargeValuesStayWithinTheMemorySetting`, on 18 busy cores. The goal is 281.

| Build | Highest of 15 scenarios |
| --- | --- |
| With the gate and the pool, 2 s | 214 |
| Without the gate, 2 s | 237 |
| The same, 5 s | 376 for HTTP multi-gets, and otherwise 264 |
| Lengths first, 5 s, the six scenarios of reads | 253, and 205 for HTTP multi-gets |
| The same with `GOMAXPROCS=32`, 2 s | 342 for the Go client's multi-gets, and otherwise 248 |
| With the check, that scenario | 226 to 232 in four runs |

The Go client's gets are still fetched before they have memory. The clean fix is to wait for it between finding the length and the fetch, which needs the connection's reservation in the store. It was not built.
Asking for every length first was rejected on paper, because each large get would take two rounds on an idle node.

## The largest gRPC batches

`TestLargestGRPCBatchesStayWithinMemory` stayed at 232 and 219 MiB in two runs of five minutes. It now has a retention of 5 s: with the default it wrote 11 GB in 45 s, and so could fill the disk and stop its own load.
The build before these changes fails it with that retention too, at 300 MiB. With the gate, the smaller steps and the default retention, one run reached 279.

## Limiters that stay

The limit on a tenant's catalog requests was replaced by an admission queue and restored. That rule gives one tenant half, and the limit must be an eighth, so that 9,000 tenants fit beside it.
The limit on lists of snapshots runs in the simulator, whose tasks could not wait in that queue. It has since become one, with a capacity of four and the caller's runtime, which removed about 70 lines. One owner now has two lists in progress instead of one.
The two maps of token buckets by key are now one type, `ratelimit.Buckets`.
