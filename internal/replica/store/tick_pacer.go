package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
)

// Timers start campaigns and leadership transfers, and repeat heartbeats, bindings and queries. One event, such as a peer's restart, makes
// them due in all shards. Each exchange would time out behind the messages of the others, and its repeat would lengthen that queue.
// So a worker runs the timers of a batch of replicas, sends a probe behind their messages, and runs the next batch once that is answered.
// See journal/bugs/starved-restart.md.

const (
	// tickBatchSize is the number of replicas whose timers may cause messages in one batch. A smaller number causes no probe and no wait.
	tickBatchSize = 64
	// tickBatchTimeout ends the wait for a probe that was lost.
	tickBatchTimeout = time.Second
)

// tickPacer holds the replicas of one worker whose tick waits for the peers. Urgent replicas bypass it.
type tickPacer struct {
	// queue holds the slots with isTickDeferred, oldest first.
	queue []*slot
	// senderCount is the size of the present batch.
	senderCount int
	// awaitedNodes have not answered the probe with probeNumber, which was sent at probedAt.
	awaitedNodes []keyspace.NodeID
	probeNumber  uint64
	probedAt     time.Duration
}

func (p *tickPacer) isBatchFull() bool { return p.senderCount >= tickBatchSize }

// deferTick queues slot, and reports whether it did, unless it may tick now.
func (p *tickPacer) deferTick(slot *slot) bool {
	if len(p.queue) == 0 && !p.isBatchFull() {
		return false
	}
	if !slot.isTickDeferred {
		slot.isTickDeferred, p.queue = true, append(p.queue, slot)
	}
	return true
}

// takeDeferred returns the next slot that may tick now, or nil.
func (p *tickPacer) takeDeferred() (next *slot) {
	if len(p.queue) > 0 && !p.isBatchFull() {
		next, p.queue = p.queue[0], p.queue[1:]
		next.isTickDeferred = false
	}
	return next
}

// beginCycle starts a new batch, unless a live peer has yet to process the last one.
func (p *tickPacer) beginCycle(prober *prober, conditions *consensus.Conditions) {
	p.awaitedNodes = slices.DeleteFunc(p.awaitedNodes, func(node keyspace.NodeID) bool {
		return prober.hasAnswered(node, p.probeNumber) || !conditions.Peers.GetPeer(node).IsAlive() || conditions.Now.Monotonic-p.probedAt >= tickBatchTimeout
	})
	if len(p.awaitedNodes) == 0 {
		p.senderCount = 0
	}
}

// probeBatch sends a probe behind the messages in out, if they include those of a batch that became full in this cycle.
func (p *tickPacer) probeBatch(prober *prober, out *outbox, now time.Duration) {
	if p.isBatchFull() && len(p.awaitedNodes) == 0 {
		p.awaitedNodes, p.probedAt = out.listRecipients(), now
		p.probeNumber = prober.probeNodes(out, p.awaitedNodes, now)
	}
}
