package sim

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// event resumes a coroutine or, if that is nil, calls callback. A callback must not block.
type event struct {
	at time.Duration
	// order breaks ties, so events with one time run in the order of their creation.
	order     uint64
	process   *process
	callback  func()
	coroutine *coroutine
	// generation is the coroutine's when the event was made. The event is void once they differ.
	generation uint64
}

func (e *event) precedes(other *event) bool {
	return e.at < other.at || (e.at == other.at && e.order < other.order)
}

// eventHeap is a binary heap. container/heap would allocate for each element.
type eventHeap []event

func (h *eventHeap) push(added event) {
	*h = append(*h, added)
	events, index := *h, len(*h)-1
	for ; index > 0 && added.precedes(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = added
}

func (h *eventHeap) pop() event {
	events, count := *h, len(*h)-1
	first, moved, index := events[0], events[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && events[child+1].precedes(&events[child]) {
			child++
		}
		if !events[child].precedes(&moved) {
			break
		}
		events[index] = events[child]
	}
	events[index], *h = moved, events[:count]
	return first
}

// coroutine runs one task after another, because a new one costs a goroutine and the growth of its stack.
type coroutine struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool

	process  *process
	function func()
	// generation rises with each resumption.
	generation uint64
	// ctx is set exactly while the coroutine is process.waiters[waiterIndex].
	ctx         context.Context
	waiterIndex int
}

// scheduler runs all tasks one at a time, in virtual time. A task takes no time, but starts after a random latency.
type scheduler struct {
	random *rand.Rand
	trace  *trace
	// maxLatency bounds the usual time from a wake-up to the run. longLatencyRate is the share of much longer ones.
	maxLatency      time.Duration
	longLatencyRate float64

	now        time.Duration
	events     eventHeap
	eventCount uint64
	// current is nil while a callback runs.
	current *coroutine
	idle    []*coroutine
	// taskCount is the number of tasks that have not returned.
	taskCount int
	// panicError ends the run without a shutdown, because the task may still hold a mutex.
	panicError error
}

const (
	maxLongLatency = 50 * time.Millisecond
	// maxEventCount ends a run in which a task spins or never returns. A random run has about 40,000 events.
	maxEventCount = 10_000_000
)

// drawDuration returns a duration in [low, high].
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (s *scheduler) drawLatency() time.Duration {
	if s.drawBool(s.longLatencyRate) {
		return s.drawDuration(0, maxLongLatency)
	}
	return s.drawDuration(0, s.maxLatency)
}

func (s *scheduler) addEvent(delay time.Duration, added event) {
	s.eventCount++
	added.at, added.order = s.now+max(delay, 0), s.eventCount
	s.events.push(added)
}

func (s *scheduler) scheduleCallback(owner *process, delay time.Duration, callback func()) {
	s.addEvent(delay, event{process: owner, callback: callback})
}

// scheduleResume ends the wait that c is in at generation, unless something else ends it first.
func (s *scheduler) scheduleResume(c *coroutine, generation uint64, delay time.Duration) {
	if c.generation == generation {
		s.addEvent(delay+s.drawLatency(), event{process: c.process, coroutine: c, generation: generation})
	}
}

func (s *scheduler) startTask(owner *process, function func()) {
	if len(s.idle) == 0 {
		s.idle = append(s.idle, s.newCoroutine())
	}
	c := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	c.process, c.function = owner, function
	s.taskCount++
	s.scheduleResume(c, c.generation, 0)
}

func (s *scheduler) newCoroutine() *coroutine {
	c := &coroutine{}
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer s.recoverPanic()
		for c.yield = yield; ; {
			c.function()
			c.function, s.idle = nil, append(s.idle, c)
			s.taskCount--
			if !yield(struct{}{}) {
				return
			}
		}
	})
	return c
}

func (s *scheduler) recoverPanic() {
	if value := recover(); value != nil {
		s.panicError = fmt.Errorf("panic at %s: %v\n%s", s.now, value, debug.Stack())
	}
}

// suspend blocks the current task until a scheduled resumption, or until ctx is done.
func (s *scheduler) suspend(ctx context.Context) {
	c := s.current
	if ctx != context.Background() {
		c.process.addWaiter(ctx, c)
	}
	c.yield(struct{}{})
	if c.ctx != nil {
		c.process.removeWaiter(c)
	}
}

// sleep blocks the current task for duration of true time, or until ctx is done.
func (s *scheduler) sleep(ctx context.Context, duration time.Duration) error {
	if ctx.Err() == nil {
		s.scheduleResume(s.current, s.current.generation, duration)
		s.suspend(ctx)
	}
	return ctx.Err()
}

// run executes events until every task has returned, one has panicked, or maxEventCount is reached.
func (s *scheduler) run() {
	defer s.recoverPanic()
	for s.taskCount > 0 && s.panicError == nil && len(s.events) > 0 && s.eventCount < maxEventCount {
		next := s.events.pop()
		s.now = next.at
		switch c := next.coroutine; {
		case c != nil && c.generation != next.generation:
			continue
		case next.process.pauseCount > 0:
			next.process.deferred = append(next.process.deferred, next)
			continue
		case c == nil:
			next.callback()
		default:
			c.generation++
			s.current = c
			c.resume()
			s.current = nil
		}
		s.trace.addNumber(uint64(next.at) ^ next.order<<40)
		next.process.finishStep()
	}
}

func (s *scheduler) stopIdleCoroutines() {
	for _, c := range s.idle {
		c.stop()
	}
}
