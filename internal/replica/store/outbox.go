package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// maxFrameBytes closes a frame; the message that crosses it still fits.
const maxFrameBytes = 2 << 20

// outbox collects the messages of one cycle or turn, to send one frame to each peer.
type outbox struct {
	indexes map[keyspace.NodeID]int
	peers   []peerMessages
	// addedCount is the number of all messages so far.
	addedCount uint64
}

type peerMessages struct {
	envelopes []envelope
	byteCount int
	turn      turn
}

func (o *outbox) getPeer(node keyspace.NodeID) *peerMessages {
	index, isKnown := o.indexes[node]
	if !isKnown {
		if o.indexes == nil {
			o.indexes = map[keyspace.NodeID]int{}
		}
		index = len(o.peers)
		o.indexes[node], o.peers = index, append(o.peers, peerMessages{})
	}
	return &o.peers[index]
}

func (o *outbox) add(outgoing envelope) {
	peer := o.getPeer(outgoing.node)
	peer.turn.recordQueued(outgoing.message)
	peer.envelopes, o.addedCount = append(peer.envelopes, outgoing), o.addedCount+1
	peer.byteCount += estimateMessageBytes(outgoing.message)
}

func (o *outbox) hasMessages(to keyspace.NodeID) bool {
	index, isKnown := o.indexes[to]
	return isKnown && len(o.peers[index].envelopes) > 0
}

func (o *outbox) isEmpty() bool {
	return !slices.ContainsFunc(o.peers, func(peer peerMessages) bool { return len(peer.envelopes) > 0 })
}

func (o *outbox) listRecipients() (nodes []keyspace.NodeID) {
	for _, peer := range o.peers {
		if len(peer.envelopes) > 0 {
			nodes = append(nodes, peer.envelopes[0].node)
		}
	}
	return nodes
}

// flush sends the messages that mayWait does not keep for their turn.
func (o *outbox) flush(s *Store, now time.Duration, mayWait func(keyspace.NodeID, *turn) bool) {
	for index := range o.peers {
		peer := &o.peers[index]
		if len(peer.envelopes) == 0 || (peer.byteCount < maxWaitingBytes && mayWait(peer.envelopes[0].node, &peer.turn)) {
			continue
		}
		peer.turn.recordSent(now)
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
