# A current read was stale after a pause that froze the monotonic clock

**Found** in the project's own list of limits. A hypervisor can stop a guest's clocks, so that the guest cannot measure its pause.

**Cause.** By default a leader answered current reads under its lease, which it measures on that clock. After such a pause a deposed leader still believed in its lease.

**Fix.** A leader confirms a current read by a round trip unless the request asks for the lease. The node decides that, so the catalog's own reads, which resolve names and tokens, and older clients get it too.
Senders still set `require_quorum`, for leaders of cluster version 2 during an upgrade. Reads at a timestamp keep the lease, because the ceiling makes them exact.

**Test.** `TestLeaderWithAFrozenClockServesNoStaleReadByDefault`, in the simulator. The safeguard `T8-quorum-by-default` shows that it fails with the old default.
The simulator's other current reads, the fault tests' direct requests and a third of the black-box test's reads ask for the lease, so that path stays tested.

**Cost.** One round trip for each batch of current reads of a shard. [Performance](../../docs/performance.md) has the measurement.
