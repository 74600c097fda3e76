# A key group can exceed its size limit (open)

**Found by** the developers, as a consequence of [the design](atomic-batches.md#the-size-limit).

**Symptom.** Puts of 3 MiB grow a group beyond 32 MiB before one gets `limit_exceeded`. No data is lost.

**Cause.** The leader refuses puts only after a background measurement has found the group above the limit. So the put that crosses the limit always succeeds,
and so do those until the next sample and during its scan. A new leader has no measurements.

**A fix is possible,** and was not attempted. More frequent samples are not enough: the leader must know the size after a put before it proposes the put.

| Design | Needs |
| --- | --- |
| A stored counter for each group | The previous value's size in every put and delete, and one more key written. A new cluster version, since version 2 would not maintain it, and a scan of each existing group after the upgrade |
| An upper bound in the leader's memory: the last measurement plus the bytes put since its start | A put waits for a measurement if its group has no bound, or if it would take the bound above the limit. That includes the first put to each group after an election or an eviction. Near the limit, an overwrite needs its previous size too |

The second changes no format, but delays puts by a scan of up to 131,072 keys. Both must count proposals that are not yet applied, exempt restores,
and accept deletes in groups that are already above the limit.

**Test.** `TestKeyGroupStaysWithinItsSizeLimit` is expected to fail.
