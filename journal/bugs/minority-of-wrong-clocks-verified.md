# A minority of wrong clocks stamped writes an hour ahead

**Found by** an independent model that tested large clusters: with 23 wrong clocks of 48, and with 4 of 40 in zones of 2, 2 and 36 nodes.

## Cause

A sample of 12 nodes settled a disagreement, so six more wrong clocks among eleven verified a wrong one, and the node kept that sample. With unequal zones, a check also counted
its second of waiting from its start, although it had just drawn new nodes. Their silence then left the decision to the two small zones.

## Fix

A sample only confirms a time that is in use, and only if no answer differs. Any other check asks all nodes, and waits its second from then. Time in which the node is paused does not count.
Following a step needs most nodes, whatever their zones.

The same mistake let a minority *drift* away unnoticed, since 36 nodes in one zone could refute nothing. Most nodes now suffice to refute a clock, and a tie ends its verification.

## Tests

`TestMinorityOfWrongClocksIsNeverFollowed`, `TestSmallZonesThatAreCutOffDoNotFollowTheirStep`, `TestDriftOfAMinorityEndsItsVerification` and `TestClockSeeds` all fail at 457dfda.

## Cost

A node with a bad clock sends one query to every node each second. So does every node near the end of a holdover, and once in 5 s before that. A healthy node still sends 11 queries in 5 s,
and asks all nodes once whenever its sample has a bad clock. This was run on up to 50 simulated nodes and 48 real ones, and as a state machine on 600.
