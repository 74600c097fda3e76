# A follower's log backlog exhausted its disk

**Found by** an independent model that tested [the budget for snapshots](snapshot-consumes-reserve.md). The released version has it too.

**Symptom.** A follower with a volume of 1 GiB and 343 MiB free lagged on a slow link during 700 MiB of puts. When the link recovered, it exited with `ENOSPC`, and a restart did too. No data was lost.
With a reserve of 1 GiB, three runs survived. More than three nodes were not tested.

**Cause.** A full follower stopped only new puts. It still appended what the others had committed, and each leading node keeps up to 1 GiB of log for it.

**Fix.** An append carries the leader's commit index, so the follower can tell a backlog from new entries. It drops a backlog's append that does not fit, and asks for a Raft snapshot,
which brings the later deletions without the deleted values. One budget covers all shards and leaders, and counts the appends that the sampled free space may not include yet.

| An append of committed entries | May take |
| --- | --- |
| With a put | The space above the reserve, and a quarter of what is left of that. A snapshot that frees space then still fits |
| With a put, while another voter is down or its disk is slow | Two thirds, if the rest of the backlog fits too. The shard could otherwise commit no delete |
| Without a put, or of the catalog | All but an eighth of the reserve |
| Of up to 16 KiB | Anything |

While the leader reaches all voters, a majority has every committed entry, so a dropped backlog blocks no commit.
A leader that is asked for a snapshot offers that backlog again after 5 s, and gives [its grant](catch-up-memory.md) to other shards meanwhile.

**Rejected on paper.**

| Change | Problem |
| --- | --- |
| Drop all appends below some free space | The deletions that would free the disk come later in the same log, so they never arrive |
| One threshold for the switch to a snapshot | A node below it would lose small backlogs that fit, and with another node down its shards could not commit deletes |
| Keep less log for a full follower | Truncation is for all shards of a node, and lags. The backlog arrived within 3 s |
| Free space in heartbeats, divided among the leading nodes | It changes the protocol, and no leader knows what the others send |

**Measured** on three processes. The follower's volume had 1 GiB, with 343 MiB free and a reserve of about 240 MiB, and was frozen during 500 MiB of puts. Each row is one run on a shared machine.

| Build and load | Lowest free space | After the tenants' deletion |
| --- | --- | --- |
| Before; values of 6.5 KiB, 4 tenants | 0, and an exit after 3 s | |
| After; the same | 114 MiB | Current, and puts succeed, after 19 s |
| After; values of 700 bytes, 64 tenants on 128 shards | 110 MiB | The same after 47 s |

**Tests.** `TestLogBacklogDoesNotExhaustTheDisk`, `TestFullFollowerTakesABacklogOfDeletes`, `TestFullFollowerTakesTheBacklogThatBlocksDeletes`, `TestBacklogsLeaveTheirPartOfTheReserve`, `TestBacklogThatDoesNotFitReleasesItsGrant`.

**Cost.** A backlog of live values that needs more than a quarter of the reserve now waits for space, where it could use all of that. The node stays up and full meanwhile, so its shards refuse puts.

**Regressions of the first fix,** found by an independent model that tested it. Each stopped a shard's deletes until space was added.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| The backlog ends in deletes, and the other follower fails | The follower estimated the rest from one append, so each delete counted as a large put | A leader that lacks another voter sends a full follower the real size, in the append's context. That needs cluster version 3 | `TestFullFollowerTakesABlockingBacklogThatEndsInDeletes` |
| The two current nodes cannot reach each other | The follower saw both as alive | The same context selects the two thirds | `TestFullFollowerTakesTheBacklogOfALeaderThatReachesNoOtherVoter` |
| The leader fails. Reads stopped too | Only the leader had retained the log, and the backlog had used the quarter that the new leader's snapshot could take | While another voter is down, a differential snapshot may take two thirds, and does not wait out an earlier refusal | `TestFullFollowerTakesTheSnapshotThatBlocksDeletes` |

**Open.** Each has a marked test in the simulator, at a scale of a few MiB, which passes its check once the trigger is removed. None was run on real processes.

| Cause | Effect | Test |
| --- | --- | --- |
| Entries that were uncommitted when they were sent are never dropped. Each leading node queues up to 48 MiB of those for a slow link | The follower writes more than its free space | `TestDelayedAppendsDoNotExceedTheFreeSpace` |
| A snapshot depends on the follower's own view of the voters | No delete commits while the two current nodes cannot reach each other | `TestFullFollowerTakesTheSnapshotOfALeaderThatReachesNoOtherVoter` |

A node with less than half of its reserve also [refused the snapshots that would free space](reserve-floors.md).
