# A clock that stepped back gave a new snapshot an expiry in the past

**Found by** an independent model that tested clocks. The clock of the catalog's leader stepped back an hour, and a snapshot with a TTL of 10 minutes got an `expires_at` 50 minutes before its creation.
It still held its data, because an expiry also needs the running time.

**Cause.** The node hands over the catalog at once, but its controller commits through the new leader until it notices that. It bounded a clock that was ahead, and never checked that the reading was verified.
The same reading lowered all retention samples, which paused the safe point for a whole retention.

**Fix.** With an unverified reading, a creation is refused with `clock_skew`, which the router retries, and an advance leaves the safe point and its samples unchanged.
The expiry of snapshots and of request results needs no change: the read timestamp bounds a clock that is ahead, and one that is behind only delays it.
Refusing every transaction was rejected, because tenants, nodes and checkpoints need no clock.

**Tests.** `TestUnverifiedClockSetsNoSnapshotExpiry` and `TestUnverifiedClockDoesNotDelayTheSafePoint` fail without the fix.
On real processes, 8 of 12,769 snapshots were wrong in two runs before, and 0 of 18,137 in three after.

**Cost.** A creation waits for the next controller.
