# A drain cancelled a pending decommission

**Found by** an independent model, on real processes.

**Symptom.** After `cluster drain`, a node that was being decommissioned kept its replicas, and was active after its next restart.

**Cause.** Each command replaced the node's one mode.

**Fix.** The catalog refuses a drain of such a node, and names `cluster undrain`.

**Cost.** A script that drains a node during its decommission now gets `condition_failed`.

**Test.** `TestDrainDoesNotCancelADecommission`.
