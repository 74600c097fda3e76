# A rollback beside a continuous backup exceeds `--memory 256MiB` (open)

**Found by** an earlier measurement, and repeated on a real process.

**Symptom.** A sole node was restarted, backed up 200,000 values of 1 KB, took their overwrite, and rolled them back in place. Its peak was 333 and 341 MiB. The goal is 281.
With values of 3 MB it was 277 MiB, and with 10 bytes 256. The default of `--memory` under a cgroup leaves room for twice the budget, so this ends no node that uses it.

**Causes.**

1. Memtables start small, so the backup's reads filled the whole block cache. The memtables then displaced half of it, and `malloc` kept 55 MiB of those blocks.
2. The live Go heap exceeds its 128 MiB. It had 55 MiB of newest versions, 28 of uploads, 21 of recent changes and 12 of the rollback.

| Option | Peak before the rollback | With it |
| --- | --- | --- |
| None | 320, 323 | 333, 341 |
| `malloc_trim` once a second, which took up to 22 ms | 302 | 330 |
| **The cache leaves room for two full memtables from the start** | 278 | 303 |

The last one is built, and ends the first cause. Smaller objects of the backup would save about 14 MiB, which is not enough. The rest would have to come from the caches, which slows every node of this size.

**Cost.** Until its memtables have grown, which takes about ten flushes, a restarted node no longer has a larger block cache than afterwards.

**Tests.** `TestBlocksLeaveRoomForFullSizeMemtablesAfterARestart`. `TestRollbackBesideABackupStaysWithinMemory` is expected to fail, and reached 303 to 310 MiB in three runs.
