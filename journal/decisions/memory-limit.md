# Staying within `--memory`

The budgets described here were replaced by [one rule](admission-queue.md).

**Problem.** The limits on data in progress were fixed at 256 MiB each, whatever `--memory` was. gRPC requests and all results counted only after they had arrived,
and unsent gRPC responses not at all. At `--memory 256MiB` the engine and the Go heap also had the whole budget, with nothing for the executable's 31 MiB.

## Result

`go test ./test/limits -run LargeValues -v -load-duration 4s`: three nodes with `--memory 256MiB`, 128 callers with their own connections, 4 MiB values, and four keys in a
batch or multi-get. The figures are the highest `VmHWM` of any node in MiB; the goal is 281. The 32-core machine had a load average of 40 to 70 from other work.
`11d02b0` ran once and the new code twice, not alternately, so the calls compare only roughly. The run on two cores lasted 2 s.

| Scenario | Before | After | After, two cores | Successful calls before | After |
| --- | --- | --- | --- | --- | --- |
| Go client, put | 523 | 238, 232 | 209 | 35 | 115, 80 |
| Go client, get | 492 | 171, 175 | 170 | 501 | 2,170, 1,156 |
| Go client, multi-get | 1,074 | 173, 168 | 181 | 223 | 684, 245 |
| Go client, batch | 621 | 238, 223 | 234 | 0 | 0, 0 |
| Go client's protocol, stalled scan | 278 | 175, 178 | 182 | | |
| gRPC, put | 1,014 | 183, 184 | 198 | 32 | 63, 37 |
| gRPC, get | 693 | 185, 189 | 188 | 206 | 201, 149 |
| gRPC, multi-get | 1,430 | 196, 202 | 195 | 38 | 11, 9 |
| gRPC, batch | 2,049 | 203, 189 | 198 | 1 | 15, 13 |
| gRPC, stalled scan | 728 | 174, 174 | 174 | | |
| HTTP, put | 1,193 | 199, 190 | 202 | 73 | 80, 73 |
| HTTP, get | 573 | 197, 221 | 194 | 1,140 | 1,008, 1,017 |
| HTTP, multi-get | 1,708 | 181, 183 | 179 | 62 | 38, 47 |
| HTTP, batch | 1,136 | 192, 209 | 193 | 41 | 8, 10 |
| HTTP, stalled scan | 509 | 179, 178 | 174 | | |

A gRPC or HTTP batch counts as successful even if some of its writes were refused. A Go client's does not, and its 128 streams take turns, so none finishes in time.

## Steps

Each row adds to the one above. Most are single runs of 4 to 10 s, at load averages up to 150.

| Change | Go client, put | Go client, get | HTTP, put |
| --- | --- | --- | --- |
| A budget reserved before a body is read; a reserve of 32 MiB | 394 | 449 | 668 |
| Few large fetches at once, and a collection when the heap is full; large frames written in parts; a write counts twice; no immediate cancellation of a large call | 348 | 203 | 378 |
| Large requests also wait for the heap | 349 | | 243 |
| A request counts three times | 314 | | |
| Fixed `malloc` thresholds; 56 MiB of headroom in place of 40 | 253 to 311 | 170 | 206 |
| Large Raft frames wait too, while clients' values do | 229 to 267 | | |

The first guess was that one budget would do. It bounds live requests, but most of the excess was garbage: Go's limit is soft, and 32 threads copied hundreds of megabytes during one collection.
The 668 MiB were mostly calls that their clients had canceled, whose copies stayed in the queues to other nodes. `malloc` held 133 MiB for an engine that used 84.
The last excess was a follower behind the majority, with 38 MiB of frames and 41 MiB of log buffers.

## Options that were rejected without a trial

| Option | Reason |
| --- | --- |
| One instance for calls and streams | A call holds its memory while it waits for another node's stream, so two full nodes would wait for each other |
| Reserve the largest result before each read | Four gets at once on such a node, however small. A result that does not fit is dropped and read again instead |
| Send the size that a read may return with the request | It saves the wasted read, but released clients do not send it |
| Always delay large Raft frames on a full heap | Batches of small values are as large, and a busy node would replicate 16 MiB a second |

## Costs

Three alternating runs against the parent commit. The benchmarks used `-cpu 1`, and their noise exceeds any difference. The two workloads ran three nodes with `GOMAXPROCS=2` for 5 s.

| Measurement | Before | After |
| --- | --- | --- |
| `BenchmarkCallOverhead`, get, 1 caller, µs | 20.7, 21.2, 23.2 | 22.5, 21.3, 19.5 |
| The same, 512 callers | 4.7, 5.1, 7.6 | 5.0, 6.6, 4.4 |
| The same, put | 4.6, 5.0, 7.8 | 4.1, 6.5, 4.1 |
| `BenchmarkSmallGet`, gRPC, µs | 62, 65, 70 | 65, 72, 66 |
| The same, HTTP | 9.1, 11.6, 15.3 | 13.7, 15.2, 10.5 |
| `BenchmarkSend/1`, µs; then the best of five more | 10.8, 10.5, 11.0; 11.9 | 11.3, 11.9, 12.4; 12.1 |
| `workload kv --keys 100000 --rate 10000`, 256MiB: CPU seconds with the load phase | 31.5, 33.8, 30.7 | 32.5, 31.8, 31.6 |
| `workload kv` with 4 MiB values and 16 callers, 2GiB: operations | 1,009, 1,144, 921 | 965, 1,065, 919 |

A batch with reads makes one more allocation. A gRPC message above 64 KiB costs one more round trip, because its stream's window opens only once it has memory; that includes the chunks of Raft snapshots.
At 256MiB, the engine and the Go heap each have 112 MiB in place of 128.

## Still missed

- 128 Go clients that write 1 MiB values for 10 s reach 252 to 315 MiB, and three of six runs exceed the goal. With 250,000 bytes, below the size that a stream reserves, one of two runs reached 285.
- Not measured: a full cache of newest versions beside this load, and the largest batches of 32 to 64 MiB, which run alone but exceed a small node's share.
- A large write to an unavailable shard holds its memory until its timeout. [bugs/tenant-holds-large-memory.md](../bugs/tenant-holds-large-memory.md) limits each tenant.
