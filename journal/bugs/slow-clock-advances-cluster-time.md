# One clock that was behind put all timestamps 2.4 s ahead

**Found by** an independent model that tested clocks and slow links.

**Symptom.** One node's messages took 3 s, and its clock fell 1.4 s behind in two steps within the bound. After both faults had ended, all nodes stamped 2.4 s ahead, and needed 24 s to return.

**Cause.** A requested ceiling includes the round trip. The node compared its highest grant with its own clock alone, took the distance as proof of an earlier error of the cluster's time, and advanced that time for all nodes.

**Fix.** The distance counts from the highest value that the median clock of the last check can have, if that is above the node's own. The monotonic clock carries that value, so a local step does not change it.

**Test.** `TestCeilingThatOnlyASlowClockFindsFarAheadMovesNoTime`, with a step and with slow answers. The original case on real processes now has a lead of 0 ms.
