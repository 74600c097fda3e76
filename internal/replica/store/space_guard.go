package store

import (
	"encoding/binary"
	"maps"
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A follower drops each append and snapshot that does not fit on its disk, and its leader then pauses it (S12). The deletes
// that would free the disk come later in the same log, so a replica that stays paused asks to be removed from its shard.
// It keeps its data and its vote until that change has committed. One that cannot be removed asks for a snapshot, which lacks the deleted values.
const (
	// A refused shard waits for as long as it has been refused, within these bounds.
	minSpaceRetryDelay, maxSpaceRetryDelay = time.Second, 20 * time.Second
	// removalDelay is how long a replica is paused before it asks for its removal, and how long its space may take to return.
	removalDelay = 15 * time.Second
	// shortageTimeout exceeds the time for which a transfer runs until it is refused.
	shortageTimeout = 5 * time.Minute
	// The replicas that ask within one removalDelay hold about 1/removalReserveDivisor of the reserve.
	removalReserveDivisor = 4
	// neededContextBytes is the length of the context that markNeededAppend sets.
	neededContextBytes = 8
)

// spaceGuard decides which appends and snapshots this node takes. It is safe for concurrent use.
type spaceGuard struct {
	store     *Store
	mutex     sync.Mutex
	shortages map[keyspace.ShardID]shortage
	// removedBytes is the size of the replicas that have asked for their removal since removalsStartedAt.
	removedBytes      uint64
	removalsStartedAt time.Duration
}

// shortage is a series of refusals of one shard, without progress between them.
type shortage struct {
	firstAt, retryAt time.Duration
	// lastIndex is the end of the replica's log, or 0 after a refused snapshot.
	lastIndex uint64
}

// admitAppend reports whether the replica in slot should see received, which has entries.
func (g *spaceGuard) admitAppend(slot *slot, received envelope) (isAdmitted bool, refusal *wire.ReplicaMessage) {
	space, message := g.store.config.Space, received.message.Raft
	var byteCount uint64
	for _, entry := range message.Entries {
		byteCount += uint64(len(entry.Data))
	}
	lastIndex, _ := slot.log.LastIndex()
	// Raft only answers an append that adds nothing to the log.
	if last := message.Entries[len(message.Entries)-1]; space.Allocate(diskspace.Replication, byteCount) ||
		!consensus.HasEntry(slot.log, message.GetIndex(), message.GetLogTerm()) || consensus.HasEntry(slot.log, last.GetIndex(), last.GetTerm()) {
		return true, nil
	}
	isNeeded := len(message.Context) == neededContextBytes
	class, isInFlight := diskspace.Quorum, message.GetCommit() <= max(lastIndex, message.GetIndex())
	if slot.id != keyspace.CatalogShard {
		class = classifyEntries(message.Entries)
	}
	switch {
	// A leader refuses puts and deletes only for the sake of a follower that it needs.
	case class != diskspace.Quorum && !isNeeded:
		isAdmitted = space.Allocate(class, byteCount)
	case class != diskspace.Quorum && isInFlight:
		isAdmitted = space.Allocate(diskspace.Cleanup, byteCount)
	// These entries are small, and the deletion of a tenant may be the only way to free the disk.
	case isInFlight:
		space.RecordAllocation(byteCount)
		isAdmitted = true
	// Only the whole backlog lets the shard commit again.
	case !isNeeded || binary.LittleEndian.Uint64(message.Context) <= space.GetFreeBytes(diskspace.Quorum):
		isAdmitted = space.Allocate(diskspace.Quorum, byteCount)
	}
	if isAdmitted {
		return true, nil
	}
	return false, g.recordRefusal(slot.replica.State().Shard, lastIndex, isNeeded)
}

// recordRefusal returns the message for the shard's leader, or nil if it has had one for this attempt or cannot read it.
func (g *spaceGuard) recordRefusal(shard *wire.Descriptor, lastIndex uint64, isNeeded bool) *wire.ReplicaMessage {
	config, now := &g.store.config, g.store.ReadMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current, isFound := g.shortages[shard.ID()]
	if !isFound || lastIndex > current.lastIndex {
		current = shortage{firstAt: now}
	} else if now < current.retryAt {
		return nil
	}
	delay := min(max(now-current.firstAt, minSpaceRetryDelay), maxSpaceRetryDelay)
	g.shortages[shard.ID()] = shortage{firstAt: current.firstAt, retryAt: now + delay, lastIndex: lastIndex}
	isOverdue, isExtended := now-current.firstAt >= removalDelay, config.VersionGate.IsActive(clusterversion.Extended)
	isRemovable := isExtended && !isNeeded && shard.ID() != keyspace.CatalogShard && shard.FindByNode(config.Node).IsVoter()
	switch {
	case isOverdue && !isRemovable && lastIndex != 0:
		return &wire.ReplicaMessage{SnapshotRequest: &wire.SnapshotRequest{}}
	case !isExtended:
		return nil
	}
	return &wire.ReplicaMessage{NoSpace: &wire.NoSpace{RetryDelay: int64(delay), RequestsRemoval: isOverdue && isRemovable && g.admitRemoval(shard, now)}}
}

// admitRemoval keeps a node from giving up more replicas than it must. It requires g.mutex.
func (g *spaceGuard) admitRemoval(shard *wire.Descriptor, now time.Duration) bool {
	config := &g.store.config
	if now-g.removalsStartedAt >= removalDelay {
		g.removalsStartedAt, g.removedBytes = now, 0
	}
	if g.removedBytes > config.Space.GetUsage().ReserveBytes()/removalReserveDivisor {
		return false
	}
	byteCount, err := config.Engine.EstimateFlushedSize(shard.Span())
	g.removedBytes += byteCount
	return g.store.check(err)
}

// getShortage reports whether the shard was refused recently, and whether its snapshots must still wait.
func (g *spaceGuard) getShortage(id keyspace.ShardID) (wasRefused, isDelayed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	current, isFound := g.shortages[id]
	return isFound, isFound && current.lastIndex == 0 && g.store.ReadMonotonic() < current.retryAt
}

// removeEndedShortages drops the shortages whose retry was not refused, and that of installed, which may be 0.
func (g *spaceGuard) removeEndedShortages(installed keyspace.ShardID) {
	now := g.store.ReadMonotonic()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.shortages, func(id keyspace.ShardID, current shortage) bool {
		return id == installed || now > current.retryAt+shortageTimeout
	})
}

// admitSnapshot reports whether the transfer of header from node may continue, and otherwise tells its sender.
func (g *spaceGuard) admitSnapshot(from keyspace.NodeID, header *wire.SnapshotHeader, stagedBytes uint64) bool {
	s, shard, class := g.store, header.State.Shard, diskspace.Replication
	// A sender of an earlier build does not say whether it needs this node.
	isNeeded := header.IsNeededForQuorum || !s.config.VersionGate.IsActive(clusterversion.Extended)
	if !shard.FindByNode(s.config.Node).IsVoter() {
		class = diskspace.Optional
	} else if isNeeded || shard.ID() == keyspace.CatalogShard {
		class = diskspace.Quorum
	}
	if s.config.Space.ReadFreeBytes(class) > 0 {
		return true
	}
	s.config.Logger.Warn("a Raft snapshot does not fit on the disk", "shard", shard.ShardId, "staged_bytes", stagedBytes)
	if refusal, w := g.recordRefusal(shard, 0, isNeeded), s.findWorker(shard.ID()); refusal != nil {
		refusal.FromReplicaId, refusal.ToReplicaId = header.ToReplicaId, header.FromReplicaId
		w.post(input{action: func() { w.SendMessage(from, shard.ID(), consensus.Message{Control: refusal}) }})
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
