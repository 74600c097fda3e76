# Slow downloads above the memory budget abort each other

**Found by** an independent model that tested the fix for [slow uploads](bug-slow-uploads-abort-each-other.md).

**Symptom.** For 30 s, 64 HTTP clients repeated a get of 4,000,000 bytes at 500 KiB/s each, from a node with default flags. In two runs, 22 and 13 gets completed, and 243 and 258 were aborted.
On `457dfda`, 9 completed and 263 were aborted. With 32 clients, which fit the budget, 96 completed and none was aborted. gRPC and Go clients showed it at `--memory 256MiB`.

**Cause.** `WatchTransfer` has no exemption. A waiter for memory aborts every slow response, whose client repeats its request, waits, and so aborts its successor.
An aborted gRPC response closes its connection. By reading, that also ends an exempt upload on it.

**Open.** No fix was attempted. One slow response at a time could be exempt, as one upload is.

**Test.** `TestSlowDownloadsAboveTheBudgetComplete` is expected to fail.
