package store

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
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
			reader.err = s.heartbeats.receiveHeartbeat(from, origin, heartbeat, now)
		}
		if reader.err == nil && s.admitFrame(from, origin, now) {
			s.receiveMessages(from, origin.Boot, &reader, now)
		}
	case kind == frameHeartbeat:
		reader.err = s.heartbeats.receiveHeartbeat(from, origin, reader.remaining, now)
	case kind == frameClock:
		reader.err = s.receiveClockMessage(from, reader.remaining)
	case kind == frameRolledBack:
		reader.err = s.receiveRefusal(from, &reader)
	default:
		reader.err = fmt.Errorf("frame kind %d is unknown", kind)
	}
	if reader.err != nil {
		s.config.Logger.Error("dropped a malformed frame", "from_node", from, "error", reader.err)
	}
}

// admitFrame refuses everything from a lost node, and from a run on a rolled-back disk, which it tells so (S4).
func (s *Store) admitFrame(from keyspace.NodeID, origin lease.Origin, now hlc.Reading) bool {
	if s.ctx.Err() != nil || s.config.Membership.IsLost(from) {
		return false
	}
	remembered, admission := s.peers.Admit(from, origin, now)
	if admission == lease.RolledBack {
		s.sendRefusal(from, origin.Boot, remembered)
	}
	return admission == lease.Admitted
}

func (s *Store) receiveMessages(from keyspace.NodeID, boot lease.BootID, reader *frameReader, now hlc.Reading) {
	inputs := make([]input, len(s.workers))
	for len(reader.remaining) > 0 {
		id, message := reader.readMessage()
		if reader.err != nil {
			return
		}
		received := envelope{node: from, shard: id, message: message, boot: boot}
		if entryBytes := measureEntries(received); entryBytes == 0 || !s.isAppendQueueFull(id, now) {
			item := &inputs[s.getWorkerIndex(id)]
			item.envelopes, item.entryBytes = append(item.envelopes, received), item.entryBytes+entryBytes
		}
	}
	for index, item := range inputs {
		if item.entryBytes > 0 {
			s.inboxEntryBytes.Add(item.entryBytes)
		}
		if len(item.envelopes) > 0 {
			s.workers[index].post(item)
		}
	}
}

// HandleExitToken takes what an observer of a peer's process sends after its exit.
func (s *Store) HandleExitToken(token []byte) {
	if s.peers.EndExitedRun(token) {
		s.tickWorkers()
	}
}

// ListPeerNodes returns the nodes that share a shard with this one. The caller must not modify the result.
func (s *Store) ListPeerNodes() []keyspace.NodeID { return s.registry.getPeerNodes() }

func (s *Store) sendUrgent(to keyspace.NodeID, kind frameKind, message wire.Marshaler) {
	body := wire.Marshal(message)
	s.config.Network.SendUrgent(to, append(s.newFrame(kind, len(body)), body...))
}
