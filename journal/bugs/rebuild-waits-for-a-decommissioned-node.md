# A rebuild waited for a node that had completed its decommission

**Found by** an independent model, on real processes.

**Symptom.** A node completed its decommission during `cluster rebuild`. The command took its whole timeout of 30 s and reported `outcome_unknown`. A repeat succeeded.

**Cause.** An attempt fixes its list of nodes at the start, and repeated its request for each one's inventory for 50 s.

**Fix.** A failed request for an inventory ends the attempt if its node is no longer active. The client's next attempt lists the nodes again, under the unchanged conditions. With six real nodes, the command then succeeded after 13 s.

**Test.** `TestRebuildDoesNotWaitForANodeThatCompletesItsDecommission`, in which the rebuild took 56 s without the fix.

**Cost.** A brief failure of an inactive node that still answers costs a new attempt, with its waits of several seconds.
