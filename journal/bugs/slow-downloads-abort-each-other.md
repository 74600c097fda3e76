# Slow downloads above the memory budget abort each other

**Found by** an independent model that tested the fix for [slow uploads](slow-uploads-abort-each-other.md).

**Symptom.** For 30 s, 64 HTTP clients repeated a get of 4,000,000 bytes at 500 KiB/s each, from a node with default flags. In two runs, 22 and 13 gets completed, and 243 and 258 were aborted.
On `457dfda`, 9 completed and 263 were aborted. With 32 clients, which fit the budget, 96 completed and none was aborted. gRPC and Go clients showed it at `--memory 256MiB`.

**Cause.** Downloads had no exemption. A waiter for memory aborts every slow response, whose client repeats its request, waits, and so aborts its successor.
An aborted gRPC response closes its connection. By reading, that also ends an exempt upload on it.

**Fix.** Slow downloads with up to a quarter of the budget in all, or a single one of up to 12.2 MiB, are exempt for a minute. The budget grows by their bytes, so they delay no waiter.
On the connection of the exempt upload, 12.2 MiB more can be exempt.

| Gets completed, in one run each | Before | After |
| --- | --- | --- |
| The 64 clients above | 23 | 103 |
| 8 clients at 500 KiB/s and `--memory 256MiB`: HTTP, gRPC, Go | 1, 1, 3 | 13, 8, 14 |
| 8 callers on one connection at 1,500 KiB/s: gRPC, Go | 0, 6 | 0, 6 |

**Wrong first version.** A stream releases its bytes before it ends its exemption, which made the semaphore panic in `test/limits`. The semaphore now has room for the growth.

**Tests.** `TestSlowDownloadsAboveTheBudgetComplete` and `TestDownloadKeepsTheConnectionOfAnExemptUpload` fail without the fix.
`TestStalledDownloadsBlockNoWaiter` and `TestExemptDownloadReleasesItsBytesBeforeItStops` guard it.

**Cost.** Each of a node's two budgets can be exceeded by a quarter and 12.2 MiB more. A stalled download uses its exemption for the whole minute.

**Open.** A connection whose responses exceed what can be exempt is still closed, as in the last row. Sparing it would let one client hold the whole budget.
A fix needs a limit on each connection's responses, and an order among responses above that. Marked: `TestSlowDownloadsThatEachNeedTheWholeBudgetComplete`.
