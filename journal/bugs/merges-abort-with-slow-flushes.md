# With slow flushes, merges aborted without end

**Found by** the short chaos test, which failed now and then because none of its merges completed. An independent model that tested under stress repeated it with 800 ms added to every sync:
no merge in 75 s, and each attempt blocked the right shard.

**Cause.** The right shard serves nothing until every replica has flushed its engine, and its leader aborted after a fixed 2 s. A flush takes several syncs, and on a busy node it also yielded to requests like any background work.

**Fix.** A merge's flush is paced with the highest urgency. The timeout follows the flushes: up to 10 s for the first, and twice that flush's time for the others. It stays 2 s if a member is down, or if only one flush hangs.

**Tests.** `TestMergeCompletesWhenEveryFlushIsSlow` fails without the fix. `TestMergeAbortsWhenOneFlushHangs` keeps the short timeout, and `TestOnlyAnUrgentFlushIsPacedWithFullUrgency` shows the pacing.

**Cost.** On slow disks the right shard is blocked once for up to 10 s, instead of repeatedly for 2 s. The controller still repeats an aborted merge without a backoff.

**The chaos test failed once more**, under the race detector. A kill came 0.6 s after its first merge had begun. The seven other attempts started no merge; the run had partitions, stalls and a lost disk then, and logged no reason.
S2 permits both. An independent model judged a test without that assertion less strict, so the assertion stays, and `chaos` now repeats the merge after its recovery if none has completed.
`TestMergesCompleteBetweenKillsAndPauses` requires one that completes while faults are injected: 6 to 12 did in each of 12 runs.

## Starved nodes

A merge [still aborts](../reviews/restored-chaos-tests.md#why-few-transfers-and-merges-completed) if one node flushes much later than the first. That was measured on three real processes with `--merge-delay 5s`,
which shared cores with a busy loop. 23 idle shards needed 22 merges, beside 300 puts of 4 KiB a second to other shards. Each row is one run.

| CPU time, as a share of one core | Merges started | Completed | Time |
| --- | --- | --- | --- |
| All nodes get 7 to 10%, in two runs | 22, 22 | 22, 22 | About 35 s |
| One node gets 9% | 22 | 22 | About 80 s |
| All get 5% | 37 | 22 | About 70 s |
| All get 3% | 54 | 19 | 150 s, the end of the run |
| All get 3% for 90 s | 110 | 22 | 35 s after the starvation |
| One gets 3% | 8 | 0 | 150 s, the end of the run. The node was degraded, so the controller started no more |
| One gets 5% for 90 s | 30 | 22 | 40 s after the starvation |

This breaks no promise. S2 permits an abort, no time is promised for a merge, and the controller merges only shards that have been idle. A request that arrives then waits for the timeout above.
The puts failed only in the run with 3% for 150 s, about a tenth of them, and their cause was not traced.
A longer timeout would block the shard for longer beside a hung disk, which `TestMergeAbortsWhenOneFlushHangs` forbids. A flush before the freeze needs a new step of the protocol, and was not built.
