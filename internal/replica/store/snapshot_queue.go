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
	// activeCounts holds the transfers in progress to each receiver that has any, and activeCount their sum.
	activeCounts map[keyspace.NodeID]int
	activeCount  int
}

// add returns a job that may start now, or nil.
func (q *snapshotQueue) add(job *snapshotJob) *snapshotJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.activeCounts == nil {
		q.activeCounts = map[keyspace.NodeID]int{}
	}
	q.waiting = append(q.waiting, job)
	return q.startNext()
}

// finish returns a job that may start in place of job, or nil.
func (q *snapshotQueue) finish(job *snapshotJob) *snapshotJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	if q.activeCounts[job.to.Node()]--; q.activeCounts[job.to.Node()] == 0 {
		delete(q.activeCounts, job.to.Node())
	}
	return q.startNext()
}

func (q *snapshotQueue) countActive() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.activeCount
}

// startNext takes the oldest job of a receiver with the fewest transfers. It requires q.mutex.
func (q *snapshotQueue) startNext() *snapshotJob {
	if len(q.waiting) == 0 {
		return nil
	}
	next := slices.MinFunc(q.waiting, func(a, b *snapshotJob) int { return q.activeCounts[a.to.Node()] - q.activeCounts[b.to.Node()] })
	if q.activeCount >= maxSnapshotSends && q.activeCounts[next.to.Node()] > 0 {
		return nil
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(job *snapshotJob) bool { return job == next })
	q.activeCounts[next.to.Node()]++
	q.activeCount++
	return next
}
