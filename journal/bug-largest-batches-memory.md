# The largest batches made a small node exceed `--memory`

**Found by** the developers, as a known gap in [memory-limit.md](memory-limit.md).

**Cause.** A batch above the node's share runs alone, but held more than its values. An HTTP call kept its JSON body beside the decoded values.
All writes of a batch were sent at once, each with its own copies. The previous batch could also still be uncollected when the next was read.

**Partial fix.** The body is dropped after decoding. A node sends about 16 MiB of a batch's values at once. It collects before a request above 28 MiB that would leave the heap no headroom.

Peak resident MiB at `--memory 256MiB` with 16 callers for 30 s, on a busy machine. The goal is 281, and each figure is one run.

| Batch | Before | After |
| --- | --- | --- |
| HTTP, 11 values of 3 MiB | 249 | 210 |
| gRPC, 15 values of 4 MiB | 305 | 236, 249, and in runs of up to 50 s 260, 283, 348 and 441 |

**Still open.** In the two highest runs, heap profiles of the called node had over 100 MiB of log buffers and peers' frames, which nothing bounds until a sync has taken a second.
Dropping appends above a number of unsynced bytes was not tried. Delaying that node's syncs by 700 ms did not show the excess, in three runs.

**Tests.** With `-heavy`, `TestLargestGRPCBatchesStayWithinMemory` is expected to fail. `TestLargestBatchesStayWithinMemory`, for HTTP, passes, but also did once before the change.

**Cost.** The gRPC load completed 16 or 17 batches, against 22.
