# The backlog of a returning zone stalled the puts of the other zones

**Found** in [a run on 432 machines](../measurements/fleet-tail.md#what-stands-in-the-way), and reproduced on three processes. It was not run on a fleet again.

## The backlog

**Symptom.** Two one-core nodes served 4,000 requests a second, half of them puts of 1 KiB, on 24 shards. The third returned after 36 s.

| Build, three alternating runs on a shared machine | The worst second's write p99 during the catch-up, as the bound of its bucket | The catch-up |
| --- | --- | --- |
| Before | 262, 262, 262 ms | About 1 s |
| After | 16, 33, 33 ms | 3 to 4 s |

Other seconds had 8 to 66 ms, and one had 131.

**Cause.** [The budget for each peer](catch-up-memory.md) bounds memory, not the rate. Every leader read and sent the backlogs of all its shards at once.

**Fix.** All evicted entries pass through a [fetch](../decisions/fetching-log-entries.md) of at most 1 MiB, so one queue on each node paces them. Its rate is three times the growth of the node's log, and at least 4 MiB/s.
A node with under 200 requests a second delays nothing. Nor does a shard with a voter that is down, slow or full, because its commits may need the follower. A waiting fetch starts within 10 ms of that.

**Options that lost.**

- Pacing the grants, on paper: a hot shard's whole backlog follows one grant.
- One fetch at a time, with a pause after each, also removed the stall in one run. But a serial read of scattered entries from a slow disk could stay below the rate of writes, and a pause of the process looked like an idle node.
- The spacing of a snapshot's chunks, on paper: it delays nothing at the fleet's 1,850 requests a second.

**Tests.** `TestBusyLeaderPacesABacklogThatNoCommitNeeds` and `TestPacedFollowerCatchesUpWithHeavyWrites`.

**Cost.** A returning node under load is current and ready later. By calculation, that is by up to half of its absence if one node leads everything, and by about a fifth if two share the leaderships. Requests take no new step.

## The handovers

**Symptom.** Nodes that the return had slowed handed all their leaderships to the one current successor, which went from 5 to 40 and shed requests.

**Cause,** reproduced in the simulator. A node compares itself with its [best successor](one-slow-peer-hides-a-slow-node.md). That was the returning node, which is fast because it leads nothing, but which gets no leadership while it lags.
So the node kept handing over to the other successor, however slow that became.

**Fix.** A peer that is receiving a backlog is no reference.

**Test.** `TestLaggingVoterCausesNoHandoverToAnEquallySlowOne`.

**Cost.** None was measured. A slow node still gives everything to its one current successor while that stays fast. A peer that catches up only by Raft snapshots still counts.

**Regression.** An independent model showed that a backlog which a commit needed waited for a grant behind the paced ones: a quarter of the tenants could not write for 18 s instead of 3. Nothing is paced now while such a shard waits: `TestPacedFetchesStartOnceANeededBacklogWaitsForTheirGrants`.
It also showed puts of 405 ms for 80 s, while the other follower's network was slow. A degraded voter now ends the pacing too, and so does a write that has waited 50 ms and four round trips for any reason: a case of `TestBusyLeaderPacesABacklogThatNoCommitNeeds`.

**A narrow link.** Beside a follower with 2 MB/s, bursts of puts still took 180 ms instead of 7 for the whole catch-up, with that bound and with a first one of 250 ms.
The bound was not the cause. Only a fetch that began *during* a slow write was exempt, so the pacing resumed between the bursts. The round trip was also the longest to any peer, which can be the slow follower's.
A leader now remembers how long its last write took, and compares that with the round trip to the shard's nearest follower. The next fast write resumes the pacing.
An exemption for a fixed time lost on paper, because one pause would end the pacing on a busy fleet. `TestBacklogIsNotPacedAfterASlowCommit` has a case on each side of both bounds.

| Three processes on a shared machine | Before | After |
| --- | --- | --- |
| Duration of the slow puts beside the narrow link | 23 s | 4, 3, 3 s |
| The first table's load: the worst second's write p99 | 33, 33, 16 ms | 33, 33, 33 ms |
| The first table's load: the time until the node is ready | 4.6, 4.5, 4.0 s | 5.0, 4.6, 4.4 s |

A commit that takes under 50 ms still waits for the slow follower during the catch-up. A shard whose last write was slow for another reason is not paced. Each proposal costs one more subtraction.

**Grants.** An independent model showed that a shard with slow commits still waited for the grants of paced, idle shards: its puts stayed slow for 9 to 41 s, against 3 s without pacing. Such a waiter now starts their fetches: `TestPacedFetchesStartOnceAShardWithSlowCommitsWaitsForTheirGrants`.
