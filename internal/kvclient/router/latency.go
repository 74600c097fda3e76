package router

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
)

const (
	// A slow replica is probed again after probeDelayFactor times its latency, so probes take about 1% of one reader's time.
	probeDelayFactor = 100
	maxProbeDelay    = 10 * time.Second
)

type readLatency struct {
	// previous keeps one large page or one pause from counting.
	last, previous time.Duration
	observedAt     time.Time
}

func (l readLatency) getLatency() time.Duration { return min(l.last, l.previous) }

// latencyTable holds the duration of the latest follower reads that began at each node.
type latencyTable struct {
	mutex     sync.Mutex
	latencies map[keyspace.NodeID]readLatency
}

func (t *latencyTable) recordRead(node keyspace.NodeID, start, end time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.latencies == nil {
		t.latencies = map[keyspace.NodeID]readLatency{}
	}
	t.latencies[node] = readLatency{last: end.Sub(start), previous: t.latencies[node].last, observedAt: end}
}

// removeSlowNode reorders nodes, and omits one that was recently much slower than all others.
func (t *latencyTable) removeSlowNode(nodes []keyspace.NodeID, now time.Time) []keyspace.NodeID {
	if len(nodes) < 2 {
		return nodes
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slices.SortStableFunc(nodes, func(a, b keyspace.NodeID) int {
		return cmp.Compare(t.latencies[b].getLatency(), t.latencies[a].getLatency())
	})
	slowest, second := t.latencies[nodes[0]], t.latencies[nodes[1]]
	if health.IsMuchSlower(slowest.getLatency(), second.getLatency()) &&
		now.Sub(slowest.observedAt) < min(probeDelayFactor*slowest.getLatency(), maxProbeDelay) {
		return nodes[1:]
	}
	return nodes
}
