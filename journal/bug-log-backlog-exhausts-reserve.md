# A follower's log backlog exhausts its disk (open)

**Found by** an independent model that tested [the budget for snapshots](bug-snapshot-consumes-reserve.md). The released version has it too.

**Symptom.** A follower with a volume of 1 GiB and 343 MiB free lagged on a slow link during 700 MiB of puts. When the link recovered, it exited with `ENOSPC`, and a restart did too. No data was lost.
With a reserve of 1 GiB, three runs survived. More than three nodes were not tested.

**Cause.** A full follower stops only new puts. It still appends what the others have committed, and each leading node keeps up to 1 GiB of log for it.

**Not fixed.** These were rejected on paper:

| Change | Problem |
| --- | --- |
| Drop appends below some free space | The deletions that would free the disk come later in the same log, so they never arrive |
| Also ask for a snapshot, which has a budget | A snapshot needs half of the reserve free, so the switch must come above that. A node below it would lose small backlogs that fit today, and with another node down its shards could not commit deletes |
| Keep less log for a full follower | Truncation is for all shards of a node, and lags. The backlog arrived within 3 s |

**A fix needs** the size of the backlog before it is sent. Heartbeats would carry each node's free space. A leader would send a snapshot instead of a backlog that exceeds
its part of that space, with the parts divided among all leading nodes. That changes the protocol.

**Test.** `TestLogBacklogDoesNotExhaustTheDisk` is expected to fail. The disk is not exhausted with a sixteenth of its writes.
