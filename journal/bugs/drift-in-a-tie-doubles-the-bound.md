# A drifting clock kept stamping up to twice the bound

**Found by** an independent model that tested clocks and slow links.

**Symptom.** One of three nodes was slow, and another's clock drifted 1.4 s behind. It stayed verified, and stamped writes over a second in the past.

**Cause.** In a tie, the check compared the time of the last passed check with the peers'. Outside a holdover, the node stamps with its wall clock, which may be another 750 ms away.

**Fix.** A tie of the wall clocks also ends the verification if at least as many nodes stamp with another time as with that wall clock.

**Test.** `TestDriftFromTheOnlyAnsweringPeerEndsTheVerificationAtTheBound`. The original case passes on real processes.
