# A link that becomes slow discards a Raft snapshot

Found by an independent model, as a regression of [the pipeline](../decisions/snapshot-pipeline.md). The receiver's link fell from 40 MiB/s to 512 KiB/s for 15 s. The copy failed with "no snapshot transfer expects part 178", and a shard of 200 MiB took 390 MiB.

**Cause.** The parts in flight are streams of one connection and share it equally, so the oldest arrives only with the others. The timeouts still assumed one part: 10 s at the receiver, and 30 s at the sender and at a leader that has delegated the transfer.

**Fix.** Each of the three waits lasts at least 10 s for each part that may be in flight (`computeWindowTimeout`). The slowest link that keeps a copy is about 100 KiB/s again.
A keepalive call was not built, because it would queue behind the same socket buffers.
A first version extended the waits only while the peer was alive. It passed the simulator but still sent 388 MiB with real processes, where a full link also delays heartbeats. The test now delays them too.

**Test.** `TestSnapshotSurvivesALinkThatBecomesSlow` has a case for each wait. The simulator's calls can now share a link's rate.

**Cost.** An idle copy ran at 202, 202 and 180 MiB/s, against 179, 215 and 181 before, on a shared machine.
If a sender dies or abandons a large transfer and no other follows, its staged files stay for up to 160 s instead of 10. A sender waits as long for a receiver that hangs while its connection works, and a leader for a follower that answers without progress, instead of 30 s.
A sender [now cancels](leader-change-on-a-slow-link-discards-a-copy.md) the transfer that it abandons. An idle one does not delay readiness any longer than before.

**A lead that needed no change.** A leader has no message that cancels a delegated transfer. The follower ends it by itself once it applies the receiver's removal (`TestDelegatedSnapshotEndsWithItsLearner`), or the receiver is dead.
By reading, one that is cut off from its leader completes that one copy, as a former leader does.
