# The start of equal stalls on three nodes degrades one by chance

**Open.** Found by an independent model, on real processes. It is a cost of [comparing with the better of two peers](one-slow-peer-hides-a-slow-node.md), which stays, because a slow node that keeps its leaderships is worse.

**Symptom.** Three nodes began to have disk stalls of 200 ms at random times. Eight runs of two minutes had eight degradations, against one before that fix. With two of them, 36 leaderships moved 44 to 48 times.

**Cause,** by reading. The peers' average jitter is still zero when the stalls begin.

**Test.** `TestStartOfEqualStallsRarelyDegradesANode`, which is expected to fail.
