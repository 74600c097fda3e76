package router

// A suppressed request waits in the client, where it delays no other tenant and can still follow a new leader. A stall or a burst
// therefore costs only latency. Once a request has waited for maxTurnWait in vain, or the queue has lasted for maxQueueDuration,
// the overload is sustained, and new requests wait only for sheddingTurnWait. They then precede the backlog, which expires.
// Thousands of waiters that do not diminish are limited too, and further requests do not wait: see backlog.
//
// A request above a tenant's limit does not wait, but it yields. Callers that retry at once would otherwise never
// block, and would keep the goroutines that read the responses from running.
// journal/decisions/waiting-after-a-refusal.md has the alternatives.

import (
	"container/heap"
	"context"
	goruntime "runtime"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
)

const (
	// maxTurnWait also bounds how long a backlog outlasts its cause.
	maxTurnWait, sheddingTurnWait = 2 * time.Second, 50 * time.Millisecond
	// A caller with a limited concurrency keeps the waits short, while its own queue grows. maxQueueDuration lets it shed too.
	maxQueueDuration = 5 * time.Second
	// turnInterval is the resolution of those waits. A probe is a turn that no answer has earned, and their interval doubles from it to maxProbeInterval.
	turnInterval, maxProbeInterval = 20 * time.Millisecond, 400 * time.Millisecond
)

type waiter struct {
	expiresAt time.Time
	// isLongest is set if it waits for all of maxTurnWait.
	isLongest bool
	// isGranted is final once isDone is set, by addCredit or by a cancellation.
	isDone, isGranted bool
	done              task.Signal
}

// waiterHeap has the earliest expiry first, so a request that is refused again keeps its position.
type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].expiresAt.Before(h[j].expiresAt) }
func (h waiterHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *waiterHeap) Push(added any)    { *h = append(*h, added.(*waiter)) }

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return removed
}

// awaitTurn reports whether a request may be sent. Its waits began at startedAt, and last at most for maxWait.
func (s *suppression) awaitTurn(ctx context.Context, runtime task.Runtime, startedAt time.Time, maxWait time.Duration) (isGranted bool) {
	now := runtime.Now()
	s.mutex.Lock()
	if !s.isShed || s.limit.isReached(len(s.waiters), now) {
		s.mutex.Unlock()
		goruntime.Gosched()
		return false
	}
	if maxWait = min(maxWait, maxTurnWait); now.Before(s.sustainedUntil) {
		maxWait = min(maxWait, sheddingTurnWait)
	}
	w := &waiter{expiresAt: startedAt.Add(maxWait), isLongest: maxWait == maxTurnWait, done: runtime.NewSignal()}
	heap.Push(&s.waiters, w)
	s.addCredit(0, now)
	if !s.isServing {
		s.isServing = true
		runtime.Go(func() { s.serveWaiters(runtime) })
	}
	s.mutex.Unlock()

	if w.done.Wait(ctx) != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		w.isDone = true
	}
	return w.isGranted
}

// serveWaiters ends the waits that expire, and probes a shard that neither answers nor refuses. It returns once no request waits.
func (s *suppression) serveWaiters(runtime task.Runtime) {
	reportedLength := 0
	for startedAt, isServing := runtime.Now(), true; isServing; {
		_ = runtime.WaitForTick(context.Background(), turnInterval) // The context never ends.
		now := runtime.Now()
		s.mutex.Lock()
		if now.Sub(startedAt) > maxQueueDuration {
			s.sustainedUntil = now.Add(maxTurnWait)
		}
		s.addCredit(0, now)
		if len(s.waiters) > 0 && !now.Before(s.until) && now.Sub(s.passedAt) >= min(s.passedAt.Sub(s.answeredAt), maxProbeInterval) {
			s.addCredit(requestCredit, now)
		}
		s.limit, reportedLength = s.backlog.updateQueue(reportedLength, len(s.waiters), now), len(s.waiters)
		isServing = len(s.waiters) > 0
		s.isServing = isServing
		s.mutex.Unlock()
	}
}

// addCredit spends the credit on the first waiters, and removes the expired ones. It requires s.mutex.
func (s *suppression) addCredit(credit int, now time.Time) {
	for s.credit += credit; len(s.waiters) > 0; heap.Pop(&s.waiters) {
		w := s.waiters[0]
		switch {
		case w.isDone:
			continue
		case !now.Before(w.expiresAt):
			if w.isLongest || now.Before(s.sustainedUntil) {
				s.sustainedUntil = now.Add(maxTurnWait)
			}
		case s.credit >= requestCredit:
			s.credit, s.passedAt, w.isGranted = s.credit-requestCredit, now, true
		default:
			return
		}
		w.isDone = true
		w.done.Set()
	}
}
