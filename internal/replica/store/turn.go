package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
)

// Below the load for rounds, nearly every message would take a packet of its own, which costs more than the request on a virtual network.
// So two nodes take turns: while a probe is unanswered, further probes and appends wait, and leave with the answer to the peer's next frame.
// The wait ends with a message and needs no timer, and a lone client never waits. See journal/decisions/packets-between-nodes.md.

const (
	// maxTurnRoundTrip bounds the latency that a turn adds. A longer link takes no turns.
	maxTurnRoundTrip = 5 * time.Millisecond
	// maxWaitingBytes is the size from which a frame saves no packet by waiting.
	maxWaitingBytes = 16 << 10
)

// turn decides whether a worker's messages to one peer wait for a later cycle.
type turn struct {
	// These describe the queued messages. queuedProbe is the number of the newest probe among them, or 0.
	queuedProbe         uint64
	hasAnswer, isUrgent bool
	// awaitedProbe was sent at probedAt and is unanswered, or it is 0.
	awaitedProbe uint64
	probedAt     time.Duration
	// owesAcknowledgement is set from the arrival of an append until the next acknowledgement is queued.
	owesAcknowledgement bool
}

// turnConditions describe one link in one cycle.
type turnConditions struct {
	now, roundTrip time.Duration
	// syncLatency is that of the sync that the worker waits for, or negative if there is none.
	syncLatency time.Duration
	// holdsAnswers is set on one end of a link. If two probes cross, that end waits with its answer, so that one exchange remains.
	holdsAnswers bool
}

func (t *turn) recordQueued(message consensus.Message) {
	switch {
	case message.Control.GetProbe() != nil:
		t.queuedProbe = message.Control.Probe.Number
	case message.Control.GetProbeAnswer() != nil:
		t.hasAnswer = true
	case message.Raft.GetType() == raftpb.MsgAppResp:
		t.hasAnswer, t.owesAcknowledgement = true, false
	case len(message.Raft.GetEntries()) == 0:
		t.isUrgent = true
	}
}

func (t *turn) recordReceived(message consensus.Message) {
	if message.Control.GetProbeAnswer().GetNumber() >= t.awaitedProbe {
		t.awaitedProbe = 0
	}
	t.owesAcknowledgement = t.owesAcknowledgement || len(message.Raft.GetEntries()) > 0
}

func (t *turn) recordSent(now time.Duration) {
	if t.queuedProbe != 0 {
		t.awaitedProbe, t.probedAt = t.queuedProbe, now
	}
	t.queuedProbe, t.hasAnswer, t.isUrgent = 0, false, false
}

// mayWait is true only while a sync's end or the peer's answer is about to start another cycle. If that is late, the next tick ends the wait.
func (t *turn) mayWait(c turnConditions) bool {
	switch {
	case t.isUrgent || c.roundTrip > maxTurnRoundTrip:
		return false
	case t.owesAcknowledgement && c.syncLatency >= 0 && c.syncLatency < c.roundTrip/2:
		return true
	}
	return t.awaitedProbe != 0 && c.now-t.probedAt < 2*c.roundTrip && (c.holdsAnswers || !t.hasAnswer)
}
