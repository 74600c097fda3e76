# Watches with long cursors took a node to three times its memory

**Found by** an independent model, on real processes.

**Symptom.** A read-only token opened 100 watches whose cursor had 22,000 segments. A node with `--memory 1GiB` reached 3,288 MiB, and other tenants' puts took up to 35 s.

**Cause.** Each segment got a request, a timer and a goroutine, which only then reserved its memory. After a refusal it slept in another goroutine.

**Fix.** A watch reserves the memory of all its polls and of its cursor before it starts any, and keeps it. It is refused otherwise. Its cursor no longer counts toward the memory for large requests.

**Test.** `TestWatchWithoutMemoryForItsPollsIsRefused`.

**Cost.** A watch needs 8 KiB for each shard within its tenant's share, which is 1,700 shards at `--memory 256MiB`. Before, a larger one ran with unaccounted memory. If a split finds no memory, the watch ends with `overloaded`.
