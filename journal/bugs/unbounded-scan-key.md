# A node accepted scan bounds of any length, and kept them

Found by an independent model that tested what nodes trust in their callers' requests.

**Symptom.** 48 scans with a start key of 16 MiB left a node with `--memory 512MiB` at 811 MiB, after the connection was closed.

**Cause.** Only the client limited a scan's bounds. The shard copies every 17th request's key into its load sample, which no budget counts.

**Fix.** The store refuses a `key` or an `end_key` above the longest scan bound, and a `request_id` above 16 bytes, for every operation.

**Test.** `TestEveryOperationHasBoundedKeys`.

**Cost.** None. No client sends longer ones.
