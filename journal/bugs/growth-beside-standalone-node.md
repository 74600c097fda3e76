# A cluster grew beside a standalone node that was down

**Found** by an independent model that followed leads from the code.

**Symptom.** A third node joined while the node without `--join` was down. Once every shard had three replicas, an old copy of that node's disk served alone, and an acknowledged write was lost.

**Cause.** The check at a join took a missing report for "not standalone". Nothing checked again before the shards gained voters.

**Fix.** A join waits until every sole voter is live, unless the new node takes that voter's address. The controller also changes no shard that is due to grow while its only voter is standalone.

**Tests.** `TestClusterDoesNotGrowWhileASoleVoterIsDown` and `TestStandaloneSoleVoterGainsNoVoters`.

**Cost.** A cluster of two cannot grow while a node with data is down. Its shards could not have been copied meanwhile.
