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
