# The tombstones of merged shards stay

Found by the model that ran the [long runs](../measurements/duration.md). The bug is open, and `TestTombstonesOfMergedShardsAreRemoved` shows it.

**Symptom.** A node keeps a key of 10 bytes, a value of 8 and a slot in memory for each shard that was merged away on it.

**Why it stays.** No removal was built, because three safeguards read these records:

- They stop a delayed message or Raft snapshot from creating a replica of the merged shard again. A node that missed the merge can send one after any absence, so no age makes a record unnecessary.
- The Raft log stores their sum. A lower sum at startup means that the engine was rolled back, so `457dfda` would refuse its own directory after a removal.
- A leader refuses a split to an ID that has one (`TestSplitRefusesTheIDOfAMergedShard`).

A safe removal needs a stored bound below which every ID that the node does not hold is refused. Live shards keep their low IDs and move between nodes, so the catalog would have to confirm each exception.

Waiting until every former member has destroyed its replica is no substitute. A rolled-back disk brings that replica back at any later time, and the other members' records are what keeps it from forming a majority.

**A design without the catalog, not built.** A node could keep the highest generation of each key span that it has held, and refuse a snapshot below that. Its size follows the shard boundaries, and not the merges.
But the record of an ID also answers a rebooted member's query (R2), aborts a merge, ends the wait for a split's right half, and excludes replicas from a rebuild. Each of those would need a new rule, and a mistake loses data.
