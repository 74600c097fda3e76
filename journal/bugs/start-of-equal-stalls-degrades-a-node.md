# The start of equal stalls on three nodes degraded one by chance

Found by an independent model, on real processes. It was a cost of [comparing with the better of two peers](one-slow-peer-hides-a-slow-node.md).

**Symptom.** Three nodes began to have disk stalls of 200 ms at random times. Eight runs of two minutes had eight degradations, against one before that fix. With two of them, 36 leaderships moved 44 to 48 times.

**Cause.** The better peer has often had no stall yet when a node has its third, and the other peer's stalls counted for nothing.

**Fix.** The peers' mean jitter counts too, but it explains at most one more stall than their median does. One peer with long pauses therefore still hides no slow node. The average jitter rises over 20 s instead of 30.

The times are means of 200 runs, for a node that begins to stall at random about once a second.

| Stalls that the mean explains; the average's rise | Degradations in 500 runs. The limit is 166 | Seconds until a slow node is degraded: quiet peers; one; both peers stall every 20 s |
| --- | --- | --- |
| None; 30 s, as before | 457 | 3.7; 3.8; 5.1 |
| None; 8 s | 264 | 3.7; 3.8; 6.1 |
| 1.5; 30 s | 184 | 3.7; 4.3; 5.9 |
| 1.9; 30 s | 133, but a trace of noise then makes it explain a second stall | 3.7; 4.3; 6.0 |
| **1.5; 20 s** | 158 | 3.7; 4.3; 6.3 |
| 1.5; 12 s | 130 | 3.7; 4.4; 6.7 |
| 1.5; 12 s, with a factor of 3 instead of 4 | 157 | 3.7; 4.4; 5.9 |

**Test.** `TestStartOfEqualStallsRarelyDegradesANode`.

**Cost.** The table's last column: the first stalls of a slow node and of an equal jitter look the same, so fewer false degradations need more evidence. Nothing changes beside quiet peers, or for a continuous delay.
