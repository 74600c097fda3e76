package store

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// HandleFrame takes a frame from a peer's Send or SendUrgent. It never blocks, and keeps frame.
func (s *Store) HandleFrame(from keyspace.NodeID, frame []byte) {
	reader := frameReader{remaining: frame}
	kind, origin := reader.readHeader()
	now := s.config.Clock.Read()
	switch {
	case reader.err != nil:
	case kind == frameMessages:
		if heartbeat := reader.readBytes(); heartbeat != nil {
			reader.err = s.receiveHeartbeat(from, origin, heartbeat, now)
		}
		if reader.err == nil && s.admitFrame(from, origin, now) {
			s.receiveMessages(from, origin.Boot, &reader)
		}
	case kind == frameHeartbeat:
		reader.err = s.receiveHeartbeat(from, origin, reader.remaining, now)
	case kind == frameClock:
		reader.err = s.receiveClockMessage(from, reader.remaining)
	case kind == frameRolledBack:
		// A witness's memory is evidence whatever the state of its own disk.
		if boot, remembered := lease.BootID(reader.readNumber()), reader.readNumber(); reader.err == nil && boot == s.boot {
			s.fail(fmt.Errorf("%w: node %d has seen log sequence number %d, which is not in its history; this run started at %d",
				consensus.ErrRolledBack, from, remembered, s.startSequence))
		}
	default:
		reader.err = fmt.Errorf("frame kind %d is unknown", kind)
	}
	if reader.err != nil {
		s.config.Logger.Error("dropped a malformed frame", "from_node", from, "error", reader.err)
	}
}

// admitFrame refuses everything from a lost node, and from a run on a rolled-back disk, which it tells so (S4).
func (s *Store) admitFrame(from keyspace.NodeID, origin lease.Origin, now hlc.Reading) bool {
	if s.ctx.Err() != nil || s.config.Members.IsLost(from) {
		return false
	}
	remembered, admission := s.peers.Admit(from, origin, now)
	if admission == lease.RolledBack {
		s.config.Network.SendUrgent(from, appendNumbers(s.newFrame(frameRolledBack, 0), uint64(origin.Boot), remembered))
	}
	return admission == lease.Admitted
}

func (s *Store) receiveMessages(from keyspace.NodeID, boot lease.BootID, reader *frameReader) {
	envelopesByWorker := make([][]envelope, len(s.workers))
	for len(reader.remaining) > 0 {
		id, message := reader.readMessage()
		if reader.err != nil {
			return
		}
		worker := s.getWorkerIndex(id)
		envelopesByWorker[worker] = append(envelopesByWorker[worker], envelope{node: from, shard: id, message: message, boot: boot})
	}
	for index, envelopes := range envelopesByWorker {
		if len(envelopes) > 0 {
			s.workers[index].post(input{envelopes: envelopes})
		}
	}
}

func (s *Store) receiveHeartbeat(from keyspace.NodeID, origin lease.Origin, body []byte, now hlc.Reading) error {
	var heartbeat wire.Heartbeat
	if err := heartbeat.UnmarshalVT(body); err != nil {
		return err
	}
	if origin.Runs = heartbeat.Runs; !s.admitFrame(from, origin, now) {
		return nil
	}
	reaction := s.peers.ReceiveHeartbeat(from, origin.Boot, &heartbeat, now)
	s.ticker.recordHeartbeat(heartbeat.IsBusy, now.Monotonic)
	if reaction.NeedsSync {
		s.syncer.requestRecord()
	}
	// A node that shares no shard with the sender, as far as it knows, sends it no heartbeats of its own.
	if _, isPeer := slices.BinarySearch(s.registry.getPeerNodes(), from); reaction.IsFirst || (!isPeer && !heartbeat.IsReply) {
		s.sendHeartbeat(from, true, false)
	}
	s.retryBlockedCalls()
	return nil
}

func (s *Store) retryBlockedCalls() {
	if s.awaitsCeiling.Swap(false) {
		s.tickWorkers()
	}
}

// sendHeartbeats also syncs the log, which persists the peer record and probes the disk.
func (s *Store) sendHeartbeats(wantsReply bool) {
	nodes, hasSoleVoter := s.registry.updatePeerNodes(s.config.Node)
	for _, node := range nodes {
		s.sendHeartbeat(node, false, wantsReply)
	}
	s.config.Clock.SetSoleVoter(hasSoleVoter)
	if hasSoleVoter {
		s.peers.GrantToSelf(s.config.Clock.Read())
	}
	s.syncer.requestRecord()
}

func (s *Store) sendHeartbeat(to keyspace.NodeID, isReply, wantsReply bool) {
	if heartbeat := s.makeHeartbeat(to, isReply, wantsReply); heartbeat != nil {
		s.counters.heartbeats.Add(1)
		s.sendUrgent(to, frameHeartbeat, heartbeat)
	}
}

// newMessagesFrame returns a frame with room for bodyBytes, and with a heartbeat if one is due.
func (s *Store) newMessagesFrame(to keyspace.NodeID, bodyBytes int) []byte {
	var heartbeat []byte
	if s.peers.RecordMessages(to, s.config.Clock.Read()) {
		heartbeat = wire.Marshal(s.makeHeartbeat(to, true, false))
	}
	return appendBytes(s.newFrame(frameMessages, len(heartbeat)+bodyBytes), heartbeat)
}

// HandleExitToken takes what an observer of a peer's process sends after its exit.
func (s *Store) HandleExitToken(token []byte) {
	if s.peers.EndExitedRun(token) {
		s.tickWorkers()
	}
}

// ListPeerNodes returns the nodes that share a shard with this one. The caller must not modify the result.
func (s *Store) ListPeerNodes() []keyspace.NodeID { return s.registry.getPeerNodes() }

// makeHeartbeat returns nil while the node must stay silent.
func (s *Store) makeHeartbeat(to keyspace.NodeID, isReply, wantsReply bool) *wire.Heartbeat {
	now := s.config.Clock.Read()
	// A stalled worker can neither serve nor release its shards. Silence lets the peers elect other leaders.
	if s.ctx.Err() != nil || slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isStalled(now) }) {
		return nil
	}
	heartbeat := s.peers.MakeHeartbeat(to, now)
	s.ticker.recordHeartbeat(heartbeat.IsBusy, now.Monotonic)
	heartbeat.IsReply, heartbeat.WantsReply, heartbeat.IsDraining = isReply, wantsReply, s.isDraining.Load()
	heartbeat.IsCatchingUp, heartbeat.IsOverloaded = !s.hasCaughtUp.Load(), s.admission.wasOverloaded(now.Monotonic)
	heartbeat.DiskSlow, heartbeat.DiskFull = s.syncer.isDiskSlow(now), s.config.IsDiskFull()
	status := s.health.getStatus()
	heartbeat.Delay, heartbeat.IsDegraded = int64(status.Delay), status.IsDegraded()
	if len(heartbeat.Runs) > 0 && s.config.ExitToken != nil {
		heartbeat.ExitTokenHash = lease.HashExitToken(s.config.ExitToken)
	}
	return heartbeat
}

func (s *Store) sendUrgent(to keyspace.NodeID, kind frameKind, message wire.Marshaler) {
	body := wire.Marshal(message)
	s.config.Network.SendUrgent(to, append(s.newFrame(kind, len(body)), body...))
}
