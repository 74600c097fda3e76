package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
)

// Below the load for rounds, nearly every message would take a packet of its own, which costs more than the request on a virtual network.
// So two nodes take turns: after a probe, further probes and appends wait for the peer's next frame, and leave with the answers to that.
// The wait ends with a message and needs no timer, and a lone client never waits. See journal/decisions/packets-between-nodes.md.

const (
	// maxTurnRoundTrip bounds the latency that a turn adds. A longer link takes no turns.
	maxTurnRoundTrip = 5 * time.Millisecond
	// maxWaitingBytes is the size from which a frame saves no packet by waiting.
	maxWaitingBytes = 16 << 10
)

// turn decides whether a worker's messages to one peer wait for a later cycle.
type turn struct {
	// These describe the queued messages.
	hasProbe, hasAnswer, isUrgent bool
	// probedAt is the time of the last frame with a probe, or 0 if the peer has sent a message since.
	probedAt time.Duration
	// owesAcknowledgement is set from the arrival of an append until the next acknowledgement is queued.
	owesAcknowledgement bool
}

// turnConditions describe one link in one cycle.
type turnConditions struct {
	now, roundTrip time.Duration
	// syncLatency is that of the sync that the worker waits for, or negative if there is none.
	syncLatency time.Duration
}

func (t *turn) recordQueued(message consensus.Message) {
	switch {
	case message.Control.GetProbe() != nil:
		t.hasProbe = true
	case message.Control.GetProbeAnswer() != nil:
		t.hasAnswer = true
	case message.Raft.GetType() == raftpb.MsgAppResp:
		t.hasAnswer, t.owesAcknowledgement = true, false
	case len(message.Raft.GetEntries()) == 0:
		t.isUrgent = true
	}
}

func (t *turn) recordReceived(message consensus.Message) {
	t.probedAt = 0
	t.owesAcknowledgement = t.owesAcknowledgement || len(message.Raft.GetEntries()) > 0
}

func (t *turn) recordSent(now time.Duration) {
	if t.hasProbe {
		t.probedAt = now
	}
	t.hasProbe, t.hasAnswer, t.isUrgent = false, false, false
}

// mayWait is true only while a sync's end or the peer's answer is about to start another cycle. If that is late, the next tick ends the wait.
func (t *turn) mayWait(c turnConditions) bool {
	switch {
	case t.isUrgent || c.roundTrip > maxTurnRoundTrip:
		return false
	case t.owesAcknowledgement && c.syncLatency >= 0 && c.syncLatency < c.roundTrip/2:
		return true
	}
	return !t.hasAnswer && t.probedAt != 0 && c.now-t.probedAt < 2*c.roundTrip
}

// mayWaitForTurn is false in rounds, which batch the messages already.
func (w *worker) mayWaitForTurn(node keyspace.NodeID, t *turn) bool {
	if w.isInRound {
		return false
	}
	s, now := w.store, w.conditions.Now
	conditions := turnConditions{now: now.Monotonic, roundTrip: w.conditions.Peers.GetPeer(node).GetRoundTrip(), syncLatency: -1}
	if len(w.waiting) > 0 {
		conditions.syncLatency = max(time.Duration(s.syncer.lastLatency.Load()), s.syncer.getSyncAge(now))
	}
	return t.mayWait(conditions)
}
