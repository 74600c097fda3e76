# A short chaos run counted no keys

Found by the CI, once, under the race detector at a load average above 75. Every promise held, but `TestShortRunKeepsEveryPromise` requires one count of the live keys. Earlier runs had one to seven.

**Cause.** The count scanned 200 tenants, 16 at a time, and repeated each failed scan. The tenants of one unavailable shard soon held all 16 slots, and at a median latency of 300 ms the pauses between the faults were too short for the rest.

**Fix.** All scans run at once. The test, its faults and its load are unchanged.
