# No large batch completes when many Go clients compete for memory

**Found by** the developers, in [the measurements of `--memory`](../decisions/memory-limit.md).

**Symptom.** 128 Go clients repeat batches of four 4 MiB values, on nodes with `--memory 256MiB`. In two runs of 30 s, 1 of 1,274 batches completed.
With 256 clients on one shard, 64, 91 and 83 writes were acknowledged, and no batch completed.

**Cause.** The Go client sends each write of a batch as a request of its own, and a node lets its streams take turns. Four turns take longer than the timeout of 5 s.

After a refusal, the client's backpressure also let only one write of its next batch pass.

**Fix.** The large writes of a batch carry a `batch_id` before their value. Consecutive frames with one ID wait for their tenant's share at the position of the first, for up to four frames ([at first 16 MiB](batch-bursts-refused.md)),
and do not wait after a refusal. The queue among tenants is unchanged. Backpressure passes the rest of a batch that it has started.
The field needs no cluster version: a node of `457dfda` ignored it, and applied such a batch.

Each entry is one run of 256 clients for 30 s, at load averages of 50 to 90.

| Build | Complete batches of four, and acknowledged writes |
| --- | --- |
| Unchanged | 0 and 230 |
| Frames within 100 ms of each other count as a batch. Not kept: a busy client pauses longer within a batch than between two | 27 and 431; 34 and 319 |
| `batch_id` | 41 and 538; 42 and 427; 58 and 525 |
| Also the change of backpressure | 52 and 216; 55 and 242; 78 and 525 |

**Tests.** `TestOverloadedNodeCompletesSomeBatchesAndRefusesTheOthers`, `TestBackpressurePassesTheLargeWritesOfABatchTogether` and, with `-heavy`, `TestLargeBatchesOfManyGoClientsComplete` fail without the fix.
`TestLongBatchYieldsToAnotherClientOfItsTenant` guards the bound.

**Cost.** A large put waits for up to four writes of each earlier batch of its tenant, instead of one.

**Limits.** A batch is still not atomic. It can be applied in part if it has over four large writes, spans several nodes, or interleaves with another batch of its client.

**Since then.** [One node admits a batch](../decisions/large-batch-admission.md) for all nodes, and `batch_id` is gone.
