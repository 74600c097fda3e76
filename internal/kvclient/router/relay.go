package router

import (
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// relayDelay exceeds the longest lease. A node that its peers still follow after that is alive, and only this
	// router cannot reach it. An earlier relay would wait for a dead leader while its successor already serves.
	relayDelay = 500 * time.Millisecond
	// outageResetTimeout is the time without a failed call after which the next one begins a new outage.
	outageResetTimeout = 5 * time.Second
)

type outage struct{ firstFailureAt, lastFailureAt time.Time }

// outageTable holds the nodes whose calls fail. A successful call does not touch it.
type outageTable struct {
	mutex   sync.Mutex
	outages map[keyspace.NodeID]outage
}

// recordFailure reports whether calls to node have failed for relayDelay.
func (t *outageTable) recordFailure(node keyspace.NodeID, now time.Time) (needsRelay bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.outages[node]
	if now.Sub(current.lastFailureAt) > outageResetTimeout {
		current.firstFailureAt = now
	}
	current.lastFailureAt = now
	if t.outages == nil {
		t.outages = map[keyspace.NodeID]outage{}
	}
	t.outages[node] = current
	return now.Sub(current.firstFailureAt) >= relayDelay
}
