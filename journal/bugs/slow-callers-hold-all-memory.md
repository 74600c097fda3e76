# Slow transfers and watches held the memory of other tenants

**Found by** an independent model, on real processes. One case was a regression, which a test hid once its requests were reduced from 4 and 16 MiB to 128 KiB.

| Load | Symptom |
| --- | --- |
| Two tenants upload a batch in 30 s, at `--memory 1GiB` | A third tenant's puts of 4 MiB got `overloaded` |
| Four tenants download 32 MiB at 1.2 MB/s | The same, for 8 of 8 puts |
| 90 tenants read a watch at 100 KB/s | The same, for puts of 2 MiB |
| 2,000 tenants have two idle watches, at 512MiB | 9% of another tenant's small requests got `overloaded` |

**Cause.** An owner that holds nothing was admitted down to the last byte, however long it would keep its memory. The reserve was too small for the largest put.

**Fix.** [A reserve for fast uploads, and a limit for all watches together](../decisions/upload-reserve-and-watch-limit.md), which also has the cost.

**Tests.** `TestSlowBatchesBlockNoOtherTenant` has its sizes again. `TestSlowTransfersLeaveRoomForTheLargestPut`, `TestWatchesOfManyOwnersLeaveRoomToEventsAndRequests`.
