# After a crash, the log's replay took 900 MiB at any `--memory`

**Found by** an independent model, on real processes.

**Symptom.** A node with `--memory 256MiB` and 64 shards was killed after 450 MiB of puts. Its start took 892 MiB.

**Cause.** Each shard reads up to 8 MiB of committed entries at once, and one cycle of a worker applied those of all its shards. The batch also [copied the values](log-replay-exhausts-disk.md).

**Fix.** Once a cycle's batch has 4 MiB, including its separated values, the remaining replicas wait for the next cycle, in which they come first.

**Test.** `TestReplayOfManyShardsTakesSeveralCycles`. The same start now takes 149 MiB.

**Cost.** None was measured. A cycle that applies more than 4 MiB delays the other replicas of its worker by one cycle.
