# A clock error of 3 s put timestamps an hour ahead, for ten hours

**Found by** independent models that tested restarts, histories and leads, in four variants: one clock had drifted before, one had stayed wrong since an earlier error,
one node had missed the correction of an earlier error, or one node restarted during the error. One lost simulation seed had shown the same lead.

## Cause

Each node decided from its own past whether a step was common, and when its holdover ended. A drift, a failed check, a pause or a restart falsified that past, and the node then
followed its wall clock at once. Its peers were still holding over, but granted its ceiling because the *wall* clocks agreed. Their `max_granted` then moved the whole cluster's time.
Three earlier fixes had each closed one such path.

## Fix

- A node keeps no deadline. Each answer says which time its sender stamps with, if any, and for how long it has had its wall clock without a step, a pause or a failed check.
  A node follows a step once most of the cluster reports 64 s. Until then it stamps with the time of a quorum, or with none.
- A node whose time the cluster refutes forgets it, so it is no evidence later.
- No node grants a request that is further ahead of its own cluster time than a ceiling can be. One wrong verdict therefore leaves no trace on any disk.
- Grants used to carry a floor from an earlier long error to the peers. A leader now covers such a floor itself, and the clock messages spread it.

A node still adopts a far minimum from one peer, because a restore and a restart after a long error need that. Its only sources are a restore's timestamp, and ceilings
that two verified nodes agreed on.

## What no node can detect

- Most clocks step, and stay for over 64 s. The readings and messages are exactly those of a cluster whose wrong clocks were corrected, which must follow them some time.
- Enough nodes for a quorum all start with the same error, and reach no node that kept running. The readings, disks and messages are exactly those of a cluster that was off for that long.

## Rejected

- Joining the time of the one node that kept running. If that node's clock has drifted unnoticed, one wrong clock would outvote two right ones. The two cases look alike, so the restarted nodes refuse.
- Lowering an implausible request to the limit. The grant would itself be far enough ahead to move the cluster's time, again and again.

## Tests

`TestBriefErrorOfMostClocksIsIgnoredWhateverCameBefore` fails in 10 of its 12 cases at 457dfda. The simulator now checks every recorded ceiling against true time,
and 14 of the 24 default seeds of `TestClockSeeds` fail at 457dfda. `TestRequestFarAheadOfTheClusterTimeIsRefused` shows the limit on grants.

## Cost

- Requests fail with `clock_skew` for up to 64 s if the nodes that answer contradict each other and too few answer to decide. An example is a cluster of three with one node down, a step of both other clocks, and a restart of one of them.
- A start waits for the silent nodes: 300 ms, or 1 s if no node that answers is serving yet.
- Two fields in the clock's answer. An older node ignores them, and counts as stamping with the time that it reports.
