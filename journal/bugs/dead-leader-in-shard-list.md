# `cluster shards` named a dead node as the leader

**Found by** an independent model that tested the cluster under faults.

**Cause.** The list had each shard's last reported leader. A shard without a majority elects no successor, so its dead leader stayed in the list.

**Fix.** The list has leader 0 once the controller counts that node as down, which is when `cluster status` does: after three report intervals.
Requiring that the leader has reported that it serves was rejected, because each split and transfer would then briefly show 0.

**Test.** `TestListOfShardsNamesNoDeadLeader` fails without the fix.

**Cost.** None.
