package store

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// maxSnapshotSends bounds the transfers in progress, except that each receiver may have one. A receiver that stalls thus blocks no other.
const maxSnapshotSends = 4

// snapshotQueue orders a node's outgoing snapshots. It is safe for concurrent use, and its zero value is empty.
type snapshotQueue struct {
	mutex   sync.Mutex
	waiting []*snapshotJob
	active  []*snapshotJob
	// activeCounts holds the number of active jobs for each receiver that has any.
	activeCounts map[keyspace.NodeID]int
}

// add returns a job that may start now, or nil.
func (q *snapshotQueue) add(job *snapshotJob) *snapshotJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, job)
	return q.startNext()
}

// addIfIdle adds job only if it may start now, and no active job has its replicas.
func (q *snapshotQueue) addIfIdle(job *snapshotJob) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isIdle := len(q.active) < maxSnapshotSends && !slices.ContainsFunc(q.active, job.hasSameReplicas)
	if isIdle {
		q.activate(job)
	}
	return isIdle
}

// findDelegated returns an active delegated job with the replicas of job, or nil.
func (q *snapshotQueue) findDelegated(job *snapshotJob) *snapshotJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, other := range q.active {
		if other != job && other.isDelegated() && other.hasSameReplicas(job) {
			return other
		}
	}
	return nil
}

// finish returns a job that may start in place of job, or nil.
func (q *snapshotQueue) finish(job *snapshotJob) *snapshotJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.active = slices.DeleteFunc(q.active, func(other *snapshotJob) bool { return other == job })
	if q.activeCounts[job.to.Node()]--; q.activeCounts[job.to.Node()] == 0 {
		delete(q.activeCounts, job.to.Node())
	}
	return q.startNext()
}

func (q *snapshotQueue) countActive() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.active)
}

// startNext takes the oldest job of a receiver with the fewest transfers. It requires q.mutex.
func (q *snapshotQueue) startNext() *snapshotJob {
	if len(q.waiting) == 0 {
		return nil
	}
	next := slices.MinFunc(q.waiting, func(a, b *snapshotJob) int { return q.activeCounts[a.to.Node()] - q.activeCounts[b.to.Node()] })
	if len(q.active) >= maxSnapshotSends && q.activeCounts[next.to.Node()] > 0 {
		return nil
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(job *snapshotJob) bool { return job == next })
	q.activate(next)
	return next
}

// activate requires q.mutex.
func (q *snapshotQueue) activate(job *snapshotJob) {
	if q.activeCounts == nil {
		q.activeCounts = map[keyspace.NodeID]int{}
	}
	q.active = append(q.active, job)
	q.activeCounts[job.to.Node()]++
}
