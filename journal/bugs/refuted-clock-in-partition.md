# Clocks that the cluster had refuted were followed after a partition

**Found by** seed 9 of `TestClockSeeds`, with zones of 2, 2 and 11 nodes. The four nodes of the small zones restarted with clocks 10 s ahead, were refuted, and were then cut off together. They stamped writes 10 s ahead.

**Cause.** A refuted node had no time. Two of three zones are a quorum, and nothing in it contested their wall clocks.

**Fix.** A refuted node keeps the time of the nodes that refuted it, as a node does whose clock steps while it runs. It stays unverified until a quorum shares its wall clock, and then stamps with the kept time.

**Test.** `TestOutvotedNodesKeepTheClusterTimeInAPartition` fails without the fix.

**Limit.** If they all restart inside the partition, they have only their wall clocks, and cannot tell the case from the loss of the large zone.
