package workload

import (
	"sync/atomic"
	"time"
)

const (
	// maxQueuedArrivals bounds the open loop's queue. A further arrival is dropped and counts as a miss.
	maxQueuedArrivals = 1 << 18
	maxIdleWorkers    = 512
)

// arrivalQueue passes an open loop's arrivals to workers that it starts on demand. Idle workers would lengthen each
// garbage collection, which scans their stacks and counts as latency (journal/measurements/tail-latency.md).
type arrivalQueue struct {
	arrivals       chan time.Time
	startWorker    func(*arrivalQueue)
	maxWorkerCount int64
	// idleCount <= workerCount <= maxWorkerCount.
	idleCount, workerCount atomic.Int64
}

func newArrivalQueue(maxWorkerCount int, startWorker func(*arrivalQueue)) *arrivalQueue {
	return &arrivalQueue{arrivals: make(chan time.Time, maxQueuedArrivals), startWorker: startWorker, maxWorkerCount: int64(maxWorkerCount)}
}

// addArrival returns false if the queue is full. Only one goroutine calls it.
func (q *arrivalQueue) addArrival(scheduled time.Time) (isAdded bool) {
	select {
	case q.arrivals <- scheduled:
		isAdded = true
	default:
	}
	if len(q.arrivals) > 0 && q.workerCount.Load() < q.maxWorkerCount {
		q.workerCount.Add(1)
		q.startWorker(q)
	}
	return isAdded
}

func (q *arrivalQueue) close() { close(q.arrivals) }

// takeArrivals yields one worker's arrivals, until the queue is closed and empty or enough other workers are idle.
func (q *arrivalQueue) takeArrivals(yield func(scheduled time.Time) bool) {
	defer q.workerCount.Add(-1)
	for q.idleCount.Load() < maxIdleWorkers || len(q.arrivals) > 0 {
		q.idleCount.Add(1)
		scheduled, isOpen := <-q.arrivals
		q.idleCount.Add(-1)
		if !isOpen || !yield(scheduled) {
			return
		}
	}
}
