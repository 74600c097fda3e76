# A transaction could get the timestamp of another write of its shard

Found by an independent model, which compared the manual with the promise of strictly greater timestamps. In the simulation with equal clocks it happens within 300 ms of load.

**Cause.** One shard issues the commit timestamp. The others only raised their high-water marks to it, and may have issued the same value meanwhile.

**Options.**

| Option | Result |
| --- | --- |
| Even timestamps for writes, and odd ones for commits | Two transactions from different shards still collide in a third |
| The node's ID in the logical counter | IDs grow without bound, and one node's shards need a common counter |
| Admit only a timestamp above the high-water mark | A busy shard has passed it after one round trip, so transactions starve |
| Remember the used timestamps, and refuse those | Chosen |

**Fix.** While a shard has locks, its leader keeps the timestamps of its writes from the oldest lock on, at most 32,768. An admission or a decision refuses one of those, or one from before the leader's memory. The coordinator then repeats the attempt, as after a lock conflict.
A lock's timestamp gets a random logical offset below 4,096, so a shard with 15 writes in that millisecond refuses about one attempt in 270, by calculation. `model/transaction.pml` has the rule and its mutant.

**Tests.** `TestTransactionSharesItsTimestampWithNoWriteOfItsShards` and `TestShardAdmitsNoTimestampThatItMayHaveUsed`.

**Cost.** A change of leader or a split between a prepare and its admission can repeat the attempt. A shard's timestamps would run ahead of its clock above 128 prepares in a millisecond.
