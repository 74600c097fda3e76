package store

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// MakePeerRecord returns the node's runs, and its observed syncs of other nodes.
func (s *Store) MakePeerRecord() *wire.PeerRecord {
	record := s.peers.MakeRecord()
	return &wire.PeerRecord{Runs: record.Runs, ObservedSyncs: record.ObservedSyncs}
}

// sendRefusal tells the run boot of node `to` that its history lacks the log sequence number remembered (S4).
func (s *Store) sendRefusal(to keyspace.NodeID, boot lease.BootID, remembered uint64) {
	history := wire.Marshal(&wire.PeerRecord{Runs: s.peers.GetView().Runs})
	s.config.Network.SendUrgent(to, append(appendNumbers(s.newFrame(frameRolledBack, len(history)), uint64(boot), remembered), history...))
}

// receiveRefusal fails the store, unless it refuses the sender too. That one may have observed a copy of this node, and not a later state of it.
func (s *Store) receiveRefusal(from keyspace.NodeID, reader *frameReader) error {
	boot, remembered := lease.BootID(reader.readNumber()), reader.readNumber()
	if reader.err != nil || boot != s.boot {
		return reader.err
	}
	var sender wire.PeerRecord
	if err := sender.UnmarshalVT(reader.remaining); err != nil {
		return err
	}
	if lease.RunHistory(sender.Runs).Includes(s.MakePeerRecord().FindObservedSync(uint64(from))) {
		s.fail(fmt.Errorf("%w: node %d has seen log sequence number %d, which is not in its history; this run started at %d",
			consensus.ErrRolledBack, from, remembered, s.startSequence))
	}
	return nil
}
