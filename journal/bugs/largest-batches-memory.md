# The largest batches made a small node exceed `--memory`

**Found by** the developers, as a known gap in [memory-limit.md](../decisions/memory-limit.md).

**Cause.** A batch above the node's share runs alone, but held more than its values. An HTTP call kept its JSON body beside the decoded values.
All writes of a batch were sent at once, each with its own copies. The previous batch could also still be uncollected when the next was read.

**Partial fix.** The body is dropped after decoding. A node sends about 16 MiB of a batch's values at once. It collects before a request above 28 MiB that would leave the heap no headroom.

Peak resident MiB at `--memory 256MiB` with 16 callers for 30 s, on a busy machine. The goal is 281, and each figure is one run.

| Batch | Before | After |
| --- | --- | --- |
| HTTP, 11 values of 3 MiB | 249 | 210 |
| gRPC, 15 values of 4 MiB | 305 | 236, 249, and in runs of up to 50 s 260, 283, 348 and 441 |

**Still open.** In the two highest runs, heap profiles of the called node had over 100 MiB of log buffers and peers' frames, which nothing bounds until a sync has taken a second.
Delaying that node's syncs by 700 ms did not show the excess, in three runs.

**Second attempt, not kept.** Raft permits 8 MiB in flight for each shard, and the tenant's shard probably splits under this load. A follower therefore dropped appends with entries of 256 KiB or more
while those in its workers' queues and its unsynced log reached 16 MiB. Each row is one run, at load averages of 100 to 180.

| Build | Seconds | Batches | Peak MiB | Log buffers and frames in the last heap profile, MiB |
| --- | --- | --- | --- | --- |
| Unchanged | 90 | 45 | 319 | 57 |
| Unchanged | 100 | 80 | 589 | 233 |
| Dropping appends | 150 | 85 | 384 | 53 |
| Also copying the tenant's name, which aliases the request | 150 | 97 | 443 | 12 |
| Also delaying large frames for 10 s after the heap was full, instead of 1 s | 150 | 60 | 355 | Not read |

Dropping bounds that live data, but not the peak, so it did not justify a change of replication. In the fourth run the heap had 302 MiB, and its profile about 110 MiB of live objects.
The rest is garbage: the node allocated 6.5 bytes for each byte of a batch, over half of them in frames and log buffers. A fix needs to reuse those buffers.
In the first and third runs, two batches were also briefly live at once. What retained the earlier one was not found.

**Third attempt, not kept.** A batch above 28 MiB sent one write at a time, returned free pages to the system before it was read, and delayed large frames for 6 s.
In one run each, the called node reached 303 MiB after 34 batches, against 341 MiB after 27. Frames fell from 32 to 8 MiB, but the engine's table writers held 46 MiB for blocks of the large values.
With the batch's 60 MiB, that nearly fills the heap's 112 MiB, so reusing buffers would not suffice. A fix has to apply a batch while it arrives, or refuse batches that are valid today.

**Tests.** With `-heavy`, `TestLargestGRPCBatchesStayWithinMemory` is expected to fail. `TestLargestBatchesStayWithinMemory`, for HTTP, passes, but also did once before the change.

**Cost.** The gRPC load completed 16 or 17 batches, against 22.

**Since then.** Batches above an eighth of `--memory` are refused, and a batch [executes only what its charge covers](../decisions/reads-of-large-values.md#the-largest-grpc-batches). The gRPC test passes.
