# A stalled receiver kept a task for each repeated snapshot header

**Found by** an independent model, which saw 24 goroutines and staging files on a node with a stalled disk.

**Cause.** A transfer counted toward the receiver's limit only after it had created its first table. Each header that timed out and was repeated blocked in that call.

**Fix.** The transfer is registered first, and a shard has at most one. A further header fails at once, so the leader still reports the learner's problem.

**Test.** `TestStalledDiskHoldsOneHeaderOfAShard`. There is no cost.
