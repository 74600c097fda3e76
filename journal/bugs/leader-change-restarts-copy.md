# Each change of leader discarded the copy in progress

**Found by** an independent model, on real processes.

**Symptom.** A shard of 100 MiB was not repaired after 293 MiB of snapshots and four failed copies.

**Cause.** The new leader sent its own header, which aborted the transfer however far it was. A former leader also started its queued copies.

**Fix.** The receiver defers a header while another live node sends that replica, and acknowledges the finished snapshot to both leaders. A sender ends a transfer once its log can serve the member, and a former leader starts none.

**Cost.** If the former leader abandons its transfer but stays alive, the next starts about 10 s later. A shard that takes writes needed [a second fix](leader-change-repeats-a-busy-copy.md).

**Test.** `TestCopyOutlastsAChangeOfLeader`.
