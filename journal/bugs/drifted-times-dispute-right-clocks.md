# Two clocks within the bound stopped each other for 64 s

**Found by** seed 1103124 of `TestSeeds`.

**Symptom.** With the third node missing, two nodes whose clocks were 700 ms apart elected no leader for a minute after a partition.

**Cause.** During the partition, each node's last accepted time had followed its monotonic clock, to 100 ms from its wall clock. Each then counted the other as stamping with another time, although both stamped with their wall clocks.

**Fix.** A node whose clock has not stepped is verified by a quorum of such nodes with the same wall clock.

**Test.** `TestTwoClocksThatDriftApartWithinTheBoundStayVerified` fails without the fix. The seed passes with this change alone.
