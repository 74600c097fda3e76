# A node that had waited alone accepted a wrong clock with its first peer

**Found by** an independent model that tested [the previous fix](contest-is-not-relayed.md).

**Symptom.** Two zones restarted an hour ahead, 7 s apart. Only the second could reach the running zone, but writes were stamped an hour ahead.

**Cause.** The first zone had waited its 5 s without a quorum. It accepted the clock with the second one's first answer, which could not carry a contest yet.

**Fix.** Each node of that quorum must have run for 5 s.

**Test.** `TestNodeThatHasWaitedAloneLetsItsQuorumHearTheRunningNodes` fails without the fix.

**Cost.** After a full stop with a node still down, the cluster serves 5 s after the start that completes a quorum, not after the first.
