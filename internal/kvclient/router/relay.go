package router

import (
	"sync"
	"time"
)

const (
	// relayDelay exceeds the longest lease. A node that its peers still follow after that is alive, and only this
	// router cannot reach it. An earlier relay would wait for a dead leader while its successor already serves.
	relayDelay = 500 * time.Millisecond
	// outageResetTimeout is the time without a failed call after which the next one begins a new outage.
	outageResetTimeout = 5 * time.Second
)

type outage struct{ firstFailureAt, lastFailureAt time.Time }

// outageTable holds the nodes or shards whose calls fail. A successful call does not touch it.
type outageTable[ID comparable] struct {
	mutex   sync.Mutex
	outages map[ID]outage
}

// recordFailure returns for how long calls to id have failed, without a pause above resetTimeout.
func (t *outageTable[ID]) recordFailure(id ID, now time.Time, resetTimeout time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.outages[id]
	if now.Sub(current.lastFailureAt) > resetTimeout {
		current.firstFailureAt = now
	}
	current.lastFailureAt = now
	if t.outages == nil {
		t.outages = map[ID]outage{}
	}
	t.outages[id] = current
	return now.Sub(current.firstFailureAt)
}
