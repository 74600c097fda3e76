# A voter with a bad clock or a stalled disk counted as a full replica

Found by an independent model that followed the manual as a user.

**Symptom.** The status showed no under-replicated shard, and a rolling restart of two other nodes blocked writes to the shards that they shared with the faulty one.

**Cause.** The count required only a live node. Such a voter grants no ceiling.

**Fix.** A [current voter](status-after-emptied-node.md) needs a recent grant and an accepted clock. The metric `under_replicated_shards` and its alert use the same definition.

**Tests.** `TestVoterThatCannotGrantIsMissing`.

**Cost.** A scrape of the metrics waits up to 0.5 s for a lagging voter.
