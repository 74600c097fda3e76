# Three changes could be reported as refused after they were applied

Found by an independent model. These came from reading the code. A node's mode got `unavailable` if the check of the controller's epoch failed after the commit. A token's retry got `tenant_not_found` if the tenant was deleted after the first attempt had created it. A keyed write's repeat could get `overloaded`, which the manual listed as "not applied".

**Cause.** A later step or attempt failed, and its error was taken for the outcome of the whole request.

**Fix.** The first two now return `outcome_unknown`. The third is a new call, for which the answer is true: searching for the first result before the rate limit would let a tenant load a node without limit. The manual now says which answers also hold for the first call.

**Test.** `TestCommittedNodeModeIsNotReportedAsRefused` and `TestRefusalThatBindsNoEarlierAttemptLeavesTheOutcomeUnknown`.

**Cost.** None.
