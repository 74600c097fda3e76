# A rebuild by address could not be repeated

**Found by** an independent model that tested rebuilds.

**Symptom.** `cluster rebuild ADDRESS ADDRESS --accept-data-loss` timed out, and its coordinator replaced the shards. The repeat knew no such address, and the status no longer had the IDs.

**Cause.** The command resolves addresses from the status, which omits retired nodes without replicas.

**Mitigation.** The first error names the IDs for the repeat. The error for an unknown address says to name a lost node by its ID.
The address itself still does not resolve, which would need a change of the status message. A command that is killed prints no IDs.

**Test.** `TestFailedRebuildByAddressNamesTheNodeIDs`. On real processes both errors appeared, and a repeat by ID listed both replaced shards.
