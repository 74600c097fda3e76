package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

type heartbeatKind int

const (
	heartbeatPeriodic heartbeatKind = iota
	// heartbeatRequest sets wire.Heartbeat.WantsReply.
	heartbeatRequest
	// heartbeatReply sets wire.Heartbeat.IsReply.
	heartbeatReply
)

// diskHangTimeout is the age of a sync or a read from which a node beside working peers counts as down.
const diskHangTimeout = 3 * time.Second

// heartbeats exchanges the node's heartbeats, which renew ceilings and leases and carry its state.
type heartbeats struct {
	store *Store
	// renewal asks the peers for a higher ceiling ahead of the timer.
	renewal *task.Trigger
	// awaitsCeiling is set while a request is blocked on the ceiling.
	awaitsCeiling atomic.Bool
	// isDiskHung is set by updateDiskHang.
	isDiskHung atomic.Bool
}

func newHeartbeats(store *Store) *heartbeats {
	h := &heartbeats{store: store}
	h.renewal = task.NewTrigger(store.tasks, func() { h.sendHeartbeats(heartbeatRequest) })
	return h
}

func (h *heartbeats) receiveHeartbeat(from keyspace.NodeID, origin lease.Origin, body []byte, now hlc.Reading) error {
	s := h.store
	var heartbeat wire.Heartbeat
	if err := heartbeat.UnmarshalVT(body); err != nil {
		return err
	}
	origin.Runs = heartbeat.Runs
	if !s.admitFrame(from, origin, now) {
		return nil
	}
	reaction := s.peers.ReceiveHeartbeat(from, origin.Boot, &heartbeat, now)
	s.ticker.recordHeartbeat(heartbeat.IsBusy, now.Monotonic)
	if reaction.NeedsSync {
		s.syncer.requestRecord()
	}
	// A node that shares no shard with the sender, as far as it knows, sends it no heartbeats of its own.
	if _, isPeer := slices.BinarySearch(s.registry.getPeerNodes(), from); reaction.IsFirst || (!isPeer && !heartbeat.IsReply) {
		h.sendHeartbeat(from, heartbeatReply)
	}
	h.retryBlockedCalls()
	return nil
}

func (h *heartbeats) retryBlockedCalls() {
	if h.awaitsCeiling.Swap(false) {
		h.store.tickWorkers()
	}
}

// sendHeartbeats also syncs the log, which persists the peer record and probes the disk.
func (h *heartbeats) sendHeartbeats(kind heartbeatKind) {
	s := h.store
	h.updateDiskHang()
	nodes, hasSoleVoter := s.registry.updatePeerNodes(s.config.Node)
	for _, node := range nodes {
		h.sendHeartbeat(node, kind)
	}
	// safeguard: time-sole-voter
	s.config.Clock.SetSoleVoter(hasSoleVoter)
	if hasSoleVoter {
		s.peers.GrantToSelf(s.config.Clock.Read())
	}
	s.syncer.requestRecord()
}

func (h *heartbeats) sendHeartbeat(to keyspace.NodeID, kind heartbeatKind) {
	if heartbeat := h.makeHeartbeat(to, kind); heartbeat != nil {
		h.store.counters.heartbeats.Add(1)
		h.store.sendUrgent(to, frameHeartbeat, heartbeat)
	}
}

// newMessagesFrame returns a frame with room for bodyBytes, and with a heartbeat if one is due.
func (h *heartbeats) newMessagesFrame(to keyspace.NodeID, bodyBytes int) []byte {
	s := h.store
	var heartbeat []byte
	if s.peers.RecordMessages(to, s.config.Clock.Read()) {
		heartbeat = wire.Marshal(h.makeHeartbeat(to, heartbeatReply))
	}
	return appendBytes(s.newFrame(frameMessages, len(heartbeat)+bodyBytes), heartbeat)
}

// makeHeartbeat returns nil while the node must stay silent.
func (h *heartbeats) makeHeartbeat(to keyspace.NodeID, kind heartbeatKind) *wire.Heartbeat {
	s := h.store
	now := s.config.Clock.Read()
	// A stalled worker can neither serve nor release its shards. Silence lets the peers elect other leaders.
	if s.ctx.Err() != nil || h.isDiskHung.Load() || slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isStalled(now) }) {
		return nil
	}
	heartbeat := s.peers.MakeHeartbeat(to, now)
	s.ticker.recordHeartbeat(heartbeat.IsBusy, now.Monotonic)
	heartbeat.IsReply, heartbeat.WantsReply = kind == heartbeatReply, kind == heartbeatRequest
	heartbeat.IsDraining = s.isDraining.Load()
	heartbeat.IsCatchingUp, heartbeat.IsOverloaded = !s.hasCaughtUp.Load(), s.wasOverloaded(now.Monotonic)
	syncLatency := s.getDiskLatency(now)
	heartbeat.SyncLatency, heartbeat.DiskSlow, heartbeat.DiskFull = int64(syncLatency), syncLatency > lease.MaxFastSyncLatency, s.config.Space.IsFull()
	heartbeat.DiskExhausted, heartbeat.HasHungRead = s.config.Space.IsExhausted(), s.reportsHungRead()
	status := s.health.getStatus()
	heartbeat.Delay, heartbeat.Jitter, heartbeat.IsDegraded = int64(status.Delay), int64(status.Jitter), status.IsDegraded()
	if len(heartbeat.Runs) > 0 && s.config.ExitToken != nil {
		heartbeat.ExitTokenHash = lease.HashExitToken(s.config.ExitToken)
	}
	return heartbeat
}

// updateDiskHang makes the node silent until its hung sync ends, once all its shards have a majority with fast disks without it.
// It can neither answer a rebooted peer (R5) nor take a snapshot, and only silence makes the peers stop waiting for it (R4).
// A shard that needs the node keeps it, because it still confirms reads.
func (h *heartbeats) updateDiskHang() {
	s, view := h.store, h.store.peers.GetView()
	isFastPeer := func(member *wire.Replica) bool {
		peer := view.GetPeer(member.Node())
		return member.Node() != s.config.Node && peer.IsAlive() && peer.SyncLatency <= lease.MaxFastSyncLatency
	}
	needsNode := func(replica *shard.Replica) bool { return !replica.Status().Descriptor.HasQuorum(isFastPeer) }
	h.isDiskHung.Store(s.syncer.getSyncAge(s.config.Clock.Read()) >= diskHangTimeout && (h.isDiskHung.Load() || !slices.ContainsFunc(s.registry.list(), needsNode)))
}
