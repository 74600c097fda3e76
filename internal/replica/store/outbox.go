package store

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// maxFrameBytes closes a frame; the message that crosses it still fits.
const maxFrameBytes = 2 << 20

// outbox collects one cycle's messages, to send one frame to each peer.
type outbox struct {
	indexes map[keyspace.NodeID]int
	peers   []peerMessages
	// addedCount is the number of all messages so far.
	addedCount uint64
}

type peerMessages struct {
	envelopes []envelope
	byteCount int
}

func (o *outbox) add(outgoing envelope) {
	index, isKnown := o.indexes[outgoing.node]
	if !isKnown {
		if o.indexes == nil {
			o.indexes = map[keyspace.NodeID]int{}
		}
		index = len(o.peers)
		o.indexes[outgoing.node], o.peers = index, append(o.peers, peerMessages{})
	}
	peer := &o.peers[index]
	peer.envelopes, o.addedCount = append(peer.envelopes, outgoing), o.addedCount+1
	peer.byteCount += estimateMessageBytes(outgoing.message)
}

func (o *outbox) hasMessages(to keyspace.NodeID) bool {
	index, isKnown := o.indexes[to]
	return isKnown && len(o.peers[index].envelopes) > 0
}

func (o *outbox) listRecipients() (nodes []keyspace.NodeID) {
	for _, peer := range o.peers {
		if len(peer.envelopes) > 0 {
			nodes = append(nodes, peer.envelopes[0].node)
		}
	}
	return nodes
}

func (o *outbox) flush(s *Store) {
	for index := range o.peers {
		peer := &o.peers[index]
		if len(peer.envelopes) == 0 {
			continue
		}
		var frame []byte
		for position, outgoing := range peer.envelopes {
			if frame == nil {
				frame = s.heartbeats.newMessagesFrame(outgoing.node, max(min(peer.byteCount, maxFrameBytes), estimateMessageBytes(outgoing.message)))
			}
			frame = appendMessage(frame, outgoing.shard, outgoing.message)
			if len(frame) >= maxFrameBytes || position == len(peer.envelopes)-1 {
				if !s.isFailed.Load() {
					s.config.Network.Send(outgoing.node, frame)
				}
				frame = nil
			}
		}
		s.counters.messagesSent.Add(uint64(len(peer.envelopes)))
		peer.envelopes, peer.byteCount = slices.Delete(peer.envelopes, 0, len(peer.envelopes)), 0
	}
}
