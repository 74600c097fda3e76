# A shard that refused every request counted as available

Found by an independent model that followed the manual as a user.

**Symptom.** With both followers' disks stalled, every request failed with `ceiling_exhausted`. The status showed no unavailable shard, and the ceiling alert could not fire.

**Cause.** A leader counted as serving by its phase alone. The headroom was estimated from the best grants of any peers, also those of other shards.

**Fix.** A shard whose own ceiling is over 1 s behind the clock is unavailable. The headroom in the status and the metrics is the lowest of the shards that the node leads.

**Tests.** `TestShardWithoutACeilingIsUnavailable`.

**Cost.** None.
