# The status ignored a lost voter of the catalog

Found by an independent model that tested the operator's procedures.

**Symptom.** The catalog had four voters, one of them lost, and the status showed no under-replicated shard. Emptying the next node left two of four, and the cluster could only be restored from a backup.

**Cause.** The status compared the three live voters with the replication factor, which had fallen to three. Four voters need three for a majority.

**Fix.** A shard is under-replicated while any of its voters does not count.

**Tests.** `TestLostVoterBeyondTheReplicationFactorIsMissing`.

**Cost.** None.
