package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// A current read must not come from a leader that had a successor when the read arrived (T8). A lease shows that only
// while clocks run, and Raft's ReadIndex costs a round of messages for each shard. A probe needs no clock, and serves all shards of a worker.
//
// A serving leader notes its supporters, and runs the read at once. Its worker then sends a probe, in the frame of
// its Raft messages if it has any. The peer answers with its present epoch for this node. Epochs never repeat, so if that
// is the supporter's epoch, the supporter was still bound after the read's arrival. It had not voted, and neither had
// the leader, so no successor existed. model/probe.pml checks that, and journal/decisions/read-probes.md has the alternatives.
//
// A worker answers, and not the connection's reader, so a node whose workers hang stays silent.

// prober holds one worker's unconfirmed reads.
type prober struct {
	// route is a shard ID of the worker, which brings the answers back to it.
	route keyspace.ShardID
	// lastNumber is that of the newest probe.
	lastNumber uint64
	// pending is in order of number. Its last openCount elements wait for the next call of sendProbes.
	pending   []*probedReads
	openCount int
	peers     map[keyspace.NodeID]*probedPeer
}

// probedReads are the reads of one cycle whose leaders have the same supporters.
type probedReads struct {
	shard.Confirmation
	supporters consensus.Supporters
	// number is that of the first probe that was sent after the reads had arrived.
	number              uint64
	createdAt, deadline time.Duration
}

// probedPeer times one probe at a time.
type probedPeer struct {
	sentNumber, answeredNumber uint64
	// timedNumber was sent at timedAt and is unanswered, or it is 0.
	timedNumber        uint64
	timedAt, roundTrip time.Duration
}

func (p *probedPeer) estimateRoundTrip(now time.Duration) time.Duration {
	if p.timedNumber != 0 {
		return max(p.roundTrip, now-p.timedAt)
	}
	return p.roundTrip
}

func (p *prober) getPeer(node keyspace.NodeID) *probedPeer {
	if p.peers[node] == nil {
		p.peers[node] = &probedPeer{}
	}
	return p.peers[node]
}

func (p *prober) requestConfirmation(supporters consensus.Supporters, now, deadline time.Duration) *shard.Confirmation {
	for _, reads := range p.pending[len(p.pending)-p.openCount:] {
		if reads.supporters == supporters {
			reads.deadline = max(reads.deadline, deadline)
			return &reads.Confirmation
		}
	}
	// safeguard: T8-later-probe
	reads := &probedReads{supporters: supporters, number: p.lastNumber + 1, createdAt: now, deadline: deadline}
	p.pending, p.openCount = append(p.pending, reads), p.openCount+1
	return &reads.Confirmation
}

// sendProbes asks each supporter that gets a frame anyway. Unless one of those is about as fast, it also asks the fastest.
func (p *prober) sendProbes(out *outbox, now time.Duration) {
	if p.openCount == 0 {
		return
	}
	p.lastNumber++
	for _, reads := range p.pending[len(p.pending)-p.openCount:] {
		first, second := reads.supporters[0].Node, reads.supporters[1].Node
		if first == 0 {
			p.sendProbe(out, second, now)
			continue
		}
		fastest, other := p.getPeer(first).estimateRoundTrip(now), p.getPeer(second).estimateRoundTrip(now)
		if other < fastest {
			first, second, fastest, other = second, first, other, fastest
		}
		if out.hasMessages(first) || !out.hasMessages(second) || other > 2*fastest {
			p.sendProbe(out, first, now)
		}
		if out.hasMessages(second) {
			p.sendProbe(out, second, now)
		}
	}
	p.openCount = 0
}

// probeNodes sends a probe for no read, and returns its number. The probes of the open reads go first, which closes them.
func (p *prober) probeNodes(out *outbox, nodes []keyspace.NodeID, now time.Duration) (number uint64) {
	p.sendProbes(out, now)
	p.lastNumber++
	for _, node := range nodes {
		p.sendProbe(out, node, now)
	}
	return p.lastNumber
}

// hasAnswered reports whether node has answered the probe with number, or a later one.
func (p *prober) hasAnswered(node keyspace.NodeID, number uint64) bool {
	return p.getPeer(node).answeredNumber >= number
}

func (p *prober) sendProbe(out *outbox, to keyspace.NodeID, now time.Duration) {
	peer := p.getPeer(to)
	if peer.sentNumber == p.lastNumber {
		return
	}
	if peer.sentNumber = p.lastNumber; peer.timedNumber == 0 {
		peer.timedNumber, peer.timedAt = p.lastNumber, now
	}
	out.add(envelope{node: to, shard: p.route, message: consensus.Message{Control: &wire.ReplicaMessage{Probe: &wire.Probe{Number: p.lastNumber}}}})
}

// deliverProbe handles received if it is a probe or an answer. A run that has ended gets no answer, because the epoch is another run's.
func (w *worker) deliverProbe(received envelope) (isProbe bool) {
	switch control := received.message.Control; {
	case control.GetProbeAnswer() != nil:
		w.prober.receiveAnswer(received.node, control.ProbeAnswer, w.conditions.Now.Monotonic)
	case control.GetProbe() == nil:
		return false
	case received.boot == w.conditions.Peers.GetPeer(received.node).Boot:
		answerProbe(&w.outbox, received, &w.conditions)
	}
	return true
}

// answerProbe requires conditions that were read after received had arrived.
func answerProbe(out *outbox, received envelope, conditions *consensus.Conditions) {
	answer := &wire.ProbeAnswer{Number: received.message.Control.Probe.Number, Epoch: uint64(conditions.Peers.GetPeer(received.node).Epoch)}
	out.add(envelope{node: received.node, shard: received.shard, message: consensus.Message{Control: &wire.ReplicaMessage{ProbeAnswer: answer}}})
}

func (p *prober) receiveAnswer(from keyspace.NodeID, answer *wire.ProbeAnswer, now time.Duration) {
	peer := p.getPeer(from)
	if peer.answeredNumber = answer.Number; peer.timedNumber != 0 && answer.Number >= peer.timedNumber {
		peer.timedNumber, peer.roundTrip = 0, now-peer.timedAt
	}
	isSupporter := func(supporter consensus.Supporter) bool {
		// safeguard: T8-probe-epoch
		return supporter.Node == from && supporter.Epoch == lease.Epoch(answer.Epoch)
	}
	p.decide(true, func(reads *probedReads) bool {
		return reads.number <= answer.Number && slices.ContainsFunc(reads.supporters[:], isSupporter)
	})
}

// decide ends the confirmations that matches selects, apart from the open ones.
func (p *prober) decide(isConfirmed bool, matches func(*probedReads) bool) {
	p.pending = slices.DeleteFunc(p.pending, func(reads *probedReads) bool {
		isDecided := reads.number <= p.lastNumber && matches(reads)
		if isDecided {
			reads.Decide(isConfirmed)
		}
		return isDecided
	})
}

// tick refuses the reads that no answer can confirm in time. For those whose answer is late, it asks all supporters again.
func (p *prober) tick(out *outbox, conditions *consensus.Conditions) {
	now := conditions.Now.Monotonic
	mayAnswer := func(supporter consensus.Supporter) bool {
		peer := conditions.Peers.GetPeer(supporter.Node)
		return peer.IsAlive() && peer.Grant.Epoch == supporter.Epoch
	}
	p.decide(false, func(reads *probedReads) bool {
		return reads.deadline <= now || !slices.ContainsFunc(reads.supporters[:], mayAnswer)
	})
	p.lastNumber++
	for _, reads := range p.pending {
		if reads.RefuseExpired(now); now-reads.createdAt < tickInterval/2+2*conditions.Peers.RoundTrip {
			continue
		}
		for _, supporter := range reads.supporters {
			if mayAnswer(supporter) {
				p.sendProbe(out, supporter.Node, now)
			}
		}
	}
}

// close refuses all reads.
func (p *prober) close() {
	for _, reads := range p.pending {
		reads.Decide(false)
	}
	p.pending, p.openCount = nil, 0
}
