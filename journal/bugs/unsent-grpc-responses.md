# Small gRPC responses took unbounded memory on a slow link

**Found by** an independent model that tested the limits on memory.

**Symptom.** One gRPC connection started 3,000 gets of 60 KiB a second, over a downlink of 12 MB/s. A node with `--memory 256MiB` reached 2,078 MiB, and refused none. `457dfda` did the same.

**Cause.** A response below about 72 KiB released its memory when its handler returned. gRPC then queued it without a limit.

**Fix.** Such responses count toward a share of their own until gRPC frees them. A connection may hold four times the free part of that share, and at least 64 KiB.
Beyond that its new calls, and its finished reads, get `overloaded`. A write that has run keeps its response. A connection that [stalls](steady-grpc-reader-closed.md) for a minute is closed. Each tenant has a [guaranteed part](grpc-backlog-refuses-other-tenants.md).
Keeping the bytes in the share of calls in progress was rejected, because one slow connection would then get every other's calls refused.

| Peak resident MiB, one run each | Before | After |
| --- | --- | --- |
| Values of 60 KiB | 2,078 | 133 |
| Values of 16 KiB | 718 | 129 |
| 120,000 gets of 1 KiB, and of 60 KiB, at 30 KiB/s | Not run | 129 and 132 |

**Tests.** `TestUnsentSmallResponsesLimitOnlyTheirConnection` fails without the fix. `TestFullBacklogKeepsTheResponseOfAWriteAndEndsAfterAStall` guards it.

**Cost.** Each gRPC call takes one shared mutex up to four times, which was not timed. Without the slow link, on a busy machine, 204 of 30,000 gets were refused.

**Not counted.** Error responses, which need no flow-control window. They were [bounded later](unread-grpc-errors-exceed-memory.md).
