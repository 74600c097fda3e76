# A change of leader on a link that had become slow discarded the copy

Found by an independent model, on real processes. It was a regression of [the pipelined chunks](../decisions/snapshot-pipeline.md), and lost no data.

**Symptom.** The receiver's link fell to 512 KiB/s during a copy of 160 MiB, and the leadership moved 12 s later. The nodes sent 260 to 317 MiB, against 162 without that move.

**Cause.** Another leader's header replaced a transfer that had had no part for 10 s, or whose sender counted as dead. With 16 parts in flight, none completes in that time below about 1.6 MiB/s, and the full link delayed heartbeats by up to 3.3 s.

**Fix.** A sender that gives up cancels its transfer, and repeats that call for as long as the receiver would wait. The receiver therefore needs no short timer, and frees the staged files at once.
A silent sender gets as long as its transfer has run, and at most 10 s. A snapshot that the shard's commits wait for does not wait for it.

**Options that lost.** [The timeout of the whole window](slow-link-discards-a-raft-snapshot.md) alone lets an abandoned transfer delay its successor for up to 160 s.
The cancellation alone passed the simulator, but real processes still sent 270 MiB. The test now delays heartbeats too.

**Tests.** `TestSnapshotSurvivesALeaderChangeOnASlowLink` and `TestAbandonedSnapshotDoesNotDelayTheNextLeader`.

**Cost.** The cancellation belongs to cluster version 5. After a sender's crash, its successor starts up to 10 s later. If only the calls of a live sender to the receiver fail, it starts up to 160 s later.

**A limit.** With `--repair-delay 3s`, 4 of 12 runs still sent 270 MiB, and none of 3 with 30 s. In the one that was traced, the receiver's reports took over 5 s to reach the new controller, which removed its learner as that of a dead node.
Later runs also moved the controller during the slow period. Both that repeated the copy removed the learner 5.2 and 5.5 s after a controller's start, which is its wait for a first report.
The status showed the node as down for a few seconds, and then as live although its link stayed slow. A node that is down for `--repair-delay` loses its replicas by design, so nothing was changed.

| `--repair-delay` | The link stays slow after the change of leader for | Runs that repeated the copy |
| --- | --- | --- |
| 3 s, without the forced move of the controller | 13 s | 0 of 9 |
| 3 s | 13 s | 2 of 6 |
| 10 s | 13 s | 0 of 3 |
| 1 minute, the default | 70 to 90 s | 0 of 5 |

**Regression.** An independent model showed that a sender whose read hangs cancels nothing, so the next leader's repair waited for over 70 s. An idle transfer of a degraded sender no longer defers another, and the repair took 13 s: `TestIdleTransferOfADegradedSenderDefersNoOther`.
