# A stale copy of an earlier plan refused every rebuild

Found by an independent model that tested the operator's tools.

**Symptom.** Right after a fresh plan, `--accept-data-loss` failed with "may now lose more than its last plan said".

**Cause.** A plan replaced the copies on the first five answering nodes, but the check enforced the copies of all nodes. Once a node with a lower ID returned, the former fifth kept its old copy.

**Fix.** A plan also replaces the copy on each node that reported one.

**Test.** `TestShownPlanReplacesEveryEarlierCopy`.

**Cost.** One request for each such node.
