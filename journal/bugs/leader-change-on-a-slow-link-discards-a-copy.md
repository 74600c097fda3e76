# A change of leader on a link that has become slow discards the copy

**Open.** Found by an independent model, on real processes. It is a regression of [the pipelined chunks](../decisions/snapshot-pipeline.md), and loses no data.

**Symptom.** The receiver's link fell to 512 KiB/s during a copy of 160 MiB, and the leadership moved 12 s later. The nodes sent 260 to 317 MiB, against 162 without that move.

**Cause.** Another leader's header replaces a transfer that has had no part for 10 s. With 16 parts in flight, none completes in that time below about 1.6 MiB/s.

**Option that lost.** [The timeout of the whole window](slow-link-discards-a-raft-snapshot.md) passes the test there too, but an abandoned transfer would then delay its successor for up to 160 s. The sender must first tell the receiver when it gives up.

**Test.** `TestSnapshotSurvivesALeaderChangeOnASlowLink`, which is expected to fail.
