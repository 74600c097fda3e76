package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// checkSpace returns the code with which the leader refuses puts, or CODE_OK (S12).
func (r *Replica) checkSpace() wire.Code {
	hasFullVoter := slices.ContainsFunc(r.state.Shard.Replicas, func(member *wire.Replica) bool { return member.IsVoter() && r.Member.IsDiskFull(member) })
	switch {
	// A follower of an earlier build takes new entries whatever its free space is.
	case hasFullVoter && (r.Member.NeedsFullVoter() || !r.config.VersionGate.IsActive(clusterversion.Extended)):
		return wire.Code_CODE_DISK_FULL
	// A full leader soon transfers leadership, and another soon has written its recent entries and memtables.
	case r.host.Conditions().IsDiskFull || r.host.Space().GetFreeBytes(diskspace.Replication) == 0:
		return wire.Code_CODE_UNAVAILABLE
	}
	return wire.Code_CODE_OK
}

// delayPut takes a result of checkSpace. A put waits for the leader's recent writes in order, since among retries some would never get their turn.
func (r *Replica) delayPut(call *Call, code wire.Code) {
	if code == wire.Code_CODE_UNAVAILABLE && !r.host.Conditions().IsDiskFull {
		r.leader.heldWrites = append(r.leader.heldWrites, call)
	} else {
		call.Finish(wire.Refusef(code, "shard %d needs a replica whose disk is nearly full; reads and deletes still work", r.state.Shard.ShardId))
	}
}

// RemoveFullVoter starts the removal of a voter that has asked for it, if this replica leads and the others have a majority with space.
// The voter repeats its request, so the outcome is not reported.
func (r *Replica) RemoveFullVoter(id keyspace.ReplicaID) {
	shard, start := r.state.Shard, r.view.Span.Start
	if member := shard.FindByID(id); r.leader.isServing() && member.IsVoter() && shard.IsStable() && r.Member.HasQuorumWithSpace(id) {
		r.config.Logger.Warn("removing a replica from a node without space for it", "shard", shard.ShardId, "from_node", member.NodeId)
		r.leader.writes = append(r.leader.writes, &Call{
			Request: &wire.Request{
				Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, ShardId: shard.ShardId, Generation: shard.Generation, RemoveNodeId: member.NodeId,
				TenantId: uint64(start.Tenant()), Key: start.UserKey(),
			},
			Deadline: r.now() + parkTimeout, Respond: func(*Call, *wire.Response) {},
		})
	}
}
