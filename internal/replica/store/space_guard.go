package store

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// neededContextBytes is the length of the context that markNeededAppend sets.
const neededContextBytes = 8

// A needed backlog without data has no floor if it is at most the available space divided by smallBacklogDivisor.
const smallBacklogDivisor = 16

// spaceGuard drops each append and snapshot that does not fit on this node's disk, and the leader then pauses the replica (S12).
// That stays a voter, so its shard recovers from any other failure once the disk has space. It is safe for concurrent use.
type spaceGuard struct {
	store *Store
	shortageTable
}

// admitAppend reports whether the replica in slot should see received, which has entries.
func (g *spaceGuard) admitAppend(slot *slot, received envelope) (isAdmitted bool, replies []*wire.ReplicaMessage) {
	space, message := g.store.config.Space, received.message.Raft
	var byteCount uint64
	for _, entry := range message.Entries {
		byteCount += uint64(len(entry.Data))
	}
	lastIndex, _ := slot.log.LastIndex()
	state := slot.replica.State()
	// Raft only answers an append that adds nothing to the log.
	if last := message.Entries[len(message.Entries)-1]; (!state.IsPruned && space.Allocate(diskspace.Replication, byteCount)) ||
		!consensus.HasEntry(slot.log, message.GetIndex(), message.GetLogTerm()) || consensus.HasEntry(slot.log, last.GetIndex(), last.GetTerm()) {
		return true, nil
	}
	isNeeded := len(message.Context) == neededContextBytes
	class, isInFlight := diskspace.Quorum, message.GetCommit() <= max(lastIndex, message.GetIndex())
	if slot.id != keyspace.CatalogShard {
		class = classifyEntries(message.Entries)
	}
	switch {
	// Its log must never reach the entries that it has missed, or it could be elected.
	case state.IsPruned:
	// A leader refuses puts and deletes only for the sake of a follower that it needs.
	case class != diskspace.Quorum && !isNeeded:
		isAdmitted = space.Allocate(class, byteCount)
	case class != diskspace.Quorum && isInFlight:
		isAdmitted = space.Allocate(diskspace.Cleanup, byteCount)
	// These entries are small, and the deletion of a tenant may be the only way to free the disk. CheckCatalogSpace stops those that only take space.
	case class == diskspace.Quorum && (isInFlight || (isNeeded && binary.LittleEndian.Uint64(message.Context) <= space.GetUsage().AvailableBytes/smallBacklogDivisor)):
		space.RecordAllocation(byteCount)
		isAdmitted = true
	// Only the whole backlog lets the shard commit again.
	case !isNeeded || binary.LittleEndian.Uint64(message.Context) <= space.GetFreeBytes(diskspace.Quorum):
		isAdmitted = space.Allocate(diskspace.Quorum, byteCount)
	}
	if isAdmitted {
		return true, nil
	}
	return false, g.refuse(refusal{shard: state.Shard, sender: received.node, lastIndex: lastIndex, isNeeded: isNeeded, isPruned: state.IsPruned})
}

// refuse records a refusal, and returns the messages for its sender.
func (g *spaceGuard) refuse(refused refusal) (replies []*wire.ReplicaMessage) {
	config, now := &g.store.config, g.store.ReadMonotonic()
	refused.isFull = config.Space.IsFull()
	current, isNewAttempt := g.recordRefusal(refused, now)
	if config.VersionGate.IsActive(clusterversion.Extended) {
		noSpace := &wire.NoSpace{IsNeeded: refused.isNeeded && config.VersionGate.IsActive(clusterversion.Guarded)}
		if refused.isFull || refused.isPruned || now-current.firstAt >= transientShortageTimeout {
			noSpace.RetryDelay = int64(current.retryAt - now)
		}
		replies = append(replies, &wire.ReplicaMessage{NoSpace: noSpace})
	}
	if isNewAttempt && refused.lastIndex != 0 && current.needsSnapshot(now) {
		replies = append(replies, &wire.ReplicaMessage{SnapshotRequest: &wire.SnapshotRequest{}})
	}
	return replies
}

// getShortage reports whether the shard of header was refused recently, and whether its snapshots must still wait.
func (g *spaceGuard) getShortage(header *wire.SnapshotHeader) (wasRefused, isDelayed bool) {
	current, isFound := g.findShortage(header.State.Shard.ID())
	return isFound, current.hasRefusedSnapshot && !current.isAttemptDue(g.store.ReadMonotonic(), g.isSnapshotNeeded(header), g.store.config.Space.IsFull())
}

// isSnapshotNeeded is true for a sender of an earlier build, which does not say whether it needs this node.
func (g *spaceGuard) isSnapshotNeeded(header *wire.SnapshotHeader) bool {
	return header.IsNeededForQuorum || !g.store.config.VersionGate.IsActive(clusterversion.Extended)
}

// measureReplacedBytes returns the size below which the snapshot of header frees space. It is 0 once pruning frees that space instead.
func (g *spaceGuard) measureReplacedBytes(header *wire.SnapshotHeader) (uint64, error) {
	if g.store.config.VersionGate.IsActive(clusterversion.Guarded) {
		return 0, nil
	}
	return g.store.config.Engine.EstimateFlushedSize(header.State.Shard.Span())
}

// admitSnapshot reports whether the transfer of header from node may continue, and otherwise tells its sender.
// isShrinking is true while the transfer is smaller than the result of measureReplacedBytes.
func (g *spaceGuard) admitSnapshot(from keyspace.NodeID, header *wire.SnapshotHeader, stagedBytes uint64, isShrinking bool) bool {
	s, shard, class := g.store, header.State.Shard, diskspace.Replication
	isNeeded := g.isSnapshotNeeded(header)
	if !shard.FindByNode(s.config.Node).IsVoter() {
		class = diskspace.Optional
	} else if isNeeded || isShrinking || shard.ID() == keyspace.CatalogShard {
		class = diskspace.Quorum
	}
	if s.config.Space.ReadFreeBytes(class) > 0 {
		g.recordTransfer(shard.ID(), s.ReadMonotonic())
		return true
	}
	s.config.Logger.Warn("a Raft snapshot does not fit on the disk", "shard", shard.ShardId, "staged_bytes", stagedBytes)
	w := s.findWorker(shard.ID())
	for _, reply := range g.refuse(refusal{shard: shard, sender: from, isNeeded: isNeeded}) {
		reply.FromReplicaId, reply.ToReplicaId = header.ToReplicaId, header.FromReplicaId
		w.post(input{action: func() { w.SendMessage(from, shard.ID(), consensus.Message{Control: reply}) }})
	}
	return false
}

// markNeededAppend tells a full follower that its leader has no majority with space, so the append may use more of the reserve.
// It sets the context of the append, which Raft does not use, to the size of the remaining backlog.
func (w *worker) markNeededAppend(follower keyspace.NodeID, id keyspace.ShardID, message *raftpb.Message) {
	if len(message.GetEntries()) == 0 || !w.conditions.Peers.GetPeer(follower).DiskFull {
		return
	}
	if slot := w.slots[id]; w.store.config.VersionGate.IsActive(clusterversion.Fenced) && slot.replica.Member.NeedsFullVoter() {
		message.Context = binary.LittleEndian.AppendUint64(nil, uint64(slot.log.MeasureSuffix(message.GetIndex(), math.MaxInt64)))
	}
}

// CheckCatalogSpace returns an error if this node, or a voter that the catalog's majority needs, has no space for deletes (S12).
func (s *Store) CheckCatalogSpace() error {
	replica, view := s.registry.get(keyspace.CatalogShard), s.peers.GetView()
	if replica == nil {
		return nil
	}
	hasSpace := func(member *wire.Replica) bool {
		if member.Node() == s.config.Node {
			return !s.config.Space.IsExhausted()
		}
		peer := view.GetPeer(member.Node())
		return peer.IsAlive() && !peer.DiskExhausted
	}
	isExhausted := func(member *wire.Replica) bool {
		return !hasSpace(member) && (member.Node() == s.config.Node || view.GetPeer(member.Node()).IsAlive())
	}
	switch descriptor := replica.Status().Descriptor; {
	case slices.ContainsFunc(descriptor.Replicas, isExhausted) && !descriptor.HasQuorum(hasSpace):
		return wire.Errorf(wire.Code_CODE_DISK_FULL, "the catalog needs a replica whose disk is nearly full; the deletion of a tenant or a snapshot still works, and so does a lower retention")
	case s.config.Space.IsExhausted(): // The leadership will move.
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the disk of the catalog's leader is nearly full")
	}
	return nil
}
