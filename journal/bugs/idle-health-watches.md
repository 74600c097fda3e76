# Idle health watches used up the memory for small calls

**Found by** an independent model that tested the accounting of gRPC calls, which caused it.

**Symptom.** With 600 idle gRPC connections that use standard health checking, a node with `--memory 512MiB` answered small gets with `overloaded`.

**Cause.** Each stream held 72 KiB, mostly for its flow-control window, in the share of all small calls until it ended. A watch never ends.

**Fix.** Streams have their own share. A watch returns its window's part once the client has closed its side, after which gRPC accepts no more data.

**Test.** `TestIdleWatchesOfAllConnectionsLeaveTheBudgetOfCalls`. `TestCallsWithoutATokenHaveTheirOwnBudget` needs more watches to fill its budget.

**Cost.** Another fifteenth of `--memory` can be in use. A watch gets its first response only after the client has closed its side, which gRPC clients do at once.
