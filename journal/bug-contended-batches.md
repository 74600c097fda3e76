# No large batch completes when many Go clients compete for memory

**Found by** the developers, in [the measurements of `--memory`](memory-limit.md). **Open.**

**Symptom.** 128 Go clients repeat batches of four 4 MiB values, on nodes with `--memory 256MiB`. In two runs of 30 s, 1 of 1,274 batches completed.
With 256 clients on one shard, 64, 91 and 83 writes were acknowledged, and no batch completed.

**Cause.** The Go client sends each write of a batch as a request of its own, and a node lets its streams take turns. Four turns take longer than the timeout of 5 s.

**Not tried.** A node would have to keep admitting one stream until its batch ends. The protocol does not mark that end, and the turns keep one client from delaying all others.

**Test.** `TestLargeBatchesOfManyGoClientsComplete`, with `-heavy`.
