# An overloaded shard did not move while a zone was down

**Found by** reading, after [a run on 600 machines](../decisions/placement-hot-ranges.md#a-zone-that-is-cut-off). In the timed model, with one of three zones down, a hot range had 38% of its requests refused for the whole outage, beside six idle nodes.

**Cause.** A move needed every member of the shard and of the destination to be up. A dead member also counted as idle, so two nodes at 90% were not busy on average.
Safety needs neither: a decommission makes the same change of members beside a dead one.

**Fix.** A shard whose nodes refuse requests moves its live replicas if its other member has been down for `--repair-delay` and no node can replace it. The dead member stays, so the shard keeps three zones.
A dead node's utilization and last report no longer count. Moves for space and for merges still wait.

**Tests.** `TestHotRangeIsRelievedWhileAZoneIsDown` and `TestDeadMemberIsNoSpareCapacity` fail without the fix. In the model, the overload now ends 5 s after the repair delay.
`TestLiveReplicasMoveWhileAZoneIsDown` moves both live replicas in the simulator, reboots each new member 3 s later, and then relies on the returned member. It passed 40 seeds. This was not run on real processes.

**Cost.**

- Each step of such a move briefly needs all three live nodes.
- A new member that reboots before its first checkpoint (R4) waits for the dead one, and so does its shard. With a reboot right after the move, the seventh seed showed that.
- The returned node has up to two more peers for each destination of its shards.

**Kept.** Before `--repair-delay`, the shard only splits and transfers leaderships, because the node is expected to return.
