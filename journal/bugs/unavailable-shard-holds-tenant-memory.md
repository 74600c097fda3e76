# Large puts to an unavailable shard got their tenant's other large puts refused

**Found by** an independent model, on real processes.

**Symptom.** Beside 60 puts of 1 MiB a second to a shard without a majority, 172 of the tenant's 178 such puts to a healthy shard got `overloaded`.

**Cause.** An HTTP or gRPC request keeps its memory while the node retries it, and a tenant's share does not distinguish shards.

**Fix.** Once a shard has not served for 2 s, a large request to it gets `unavailable` after one round of attempts, if other requests of its tenant wait for memory. A write that may have been applied continues.
A share for each shard is not possible, because the memory is reserved before the keys of a batch have arrived.

**Test.** `TestPutsToAnUnavailableShardLeaveMemoryToOtherPutsOfTheirTenant`.

**Cost.** Under a shortage of memory, such a request does not wait for its shard's return.
