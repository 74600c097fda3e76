# Restarted nodes followed a wrong clock beside a slow peer

**Found by** an independent model that tested clocks and slow links.

**Symptom.** Two of three nodes restarted with clocks 3 s behind. The third had the right time, and its messages took 2.6 s. Writes were stamped 3 s in the past at once.

**Cause.** The round trip let the slow answer fit the wrong clock, and one such answer sufficed to join.

**Fix.** While most nodes have no time, an answer confirms the local clock only if every value that its round trip allows is within the bound.

**Test.** `TestSlowAnswerAloneDoesNotConfirmTheClockOfStartedNodes`. The original case passes on real processes, in both directions.

**What failed.** The first version also waited for a slow node that had only just started itself, so a start of all nodes took 63 s. Another independent model found that.
A node that has answered without a time is now exempt: `TestSlowAnswerOfAStartedNodeDelaysNoStart`.

**Cost.** Nodes with right clocks cannot tell the difference. They wait for one quick answer, or for 64 s.
