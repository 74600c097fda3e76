# While a zone was down, overloaded shards did not move to empty nodes

**Found by** an independent model that tested moves under overload.

**Symptom.** Six nodes had one initial shard, and a zone stopped. Two nodes refused 31% of the requests for 60 s, while two without a data shard were idle.

**Cause.** There were two. The set of each zone's lowest nodes omitted the dead zone, and was rejected as too small.
Nodes without a data shard also have no peers, and a move for load could add none. They normally get their first shard by filling, which skips shards with a lost member.

**Fix.** The set retains the shard's dead member. A shard with such a member may add peers when it moves to a node without a data shard.

**Test.** `TestHotRangeMovesToNodesWithoutADataShardWhileAZoneIsDown`.
