# Calls without a token held unbounded memory

Found by an independent model that tested the limits of a secured node. 100,000 gRPC calls without a message took 773 MiB.

**Cause.** Authentication and the reservation followed the first read.

**Fix.** Both precede it. Health calls without a token, and lookups of unknown tokens, each have their own budget. A flood can still fill those two.

**Test.** `TestCallIsRefusedBeforeItsRequestArrives`, `TestCallsWithoutATokenHaveTheirOwnBudget`.

**Cost.** A token is hashed twice for each call.
