# Writes to key groups stalled after each change of leader

**Found by** an independent model that tested recent fixes on real processes. It was a regression of `c06b631`, which no release has.

**Symptom.** After a crash, a drain or a split, puts to groups waited for seconds, or failed with `unavailable`. No data was lost.

| Three nodes on a busy machine | With `c06b631` | After the revert |
| --- | --- | --- |
| 1,000 groups of 5,000 keys: the median of each group's slowest put, after SIGTERM or SIGKILL of the leader | 2.6 to 3.5 s | 20 to 63 ms |
| A group with 3 million deleted keys, beside 8 writers to other groups: the first put after a drain or SIGKILL | 19 to 37 s | 0.09 s |

**Cause.** The exact size limit kept each group's size only in the leader's memory. A new leader held the writes of each group with over 32 versions until it had scanned the group.
The scans took turns, so each waited for the sum of all. They visited every tombstone, whose number the limit does not bound, and advanced by 1,024 versions in each cycle of the worker, so load slowed them.
The change had been measured only with one group of live keys, whose first put took 24 and 50 ms.

**Fix.** Commit `d40ff56` reverts it. The leader measures a sample of groups on a read task, and no write waits for that.

**Test.** `TestPutDoesNotWaitForAGroupMeasurementAfterALeaderChange` fails with `c06b631`.

**Cost.** A group [can exceed its limit](key-group-overshoot.md) again. That file lists the smaller changes that were rejected.
