package sim

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
)

// process is a set of tasks that share a clock and are paused together. It implements task.Runtime.
type process struct {
	scheduler *scheduler
	clock     *clock
	// While pauseCount is positive, the events that fall due collect in deferred.
	pauseCount int
	deferred   []event
	// waiters are blocked on a context. The standard library reports a cancellation only
	// on another goroutine, so the contexts are polled after each step of the process.
	waiters []*coroutine
	// afterStep, if not nil, is called after each step.
	afterStep func()
}

func (p *process) addWaiter(ctx context.Context, c *coroutine) {
	c.ctx, c.waiterIndex, p.waiters = ctx, len(p.waiters), append(p.waiters, c)
}

func (p *process) removeWaiter(c *coroutine) {
	last := p.waiters[len(p.waiters)-1]
	p.waiters[c.waiterIndex], last.waiterIndex = last, c.waiterIndex
	c.ctx, p.waiters = nil, p.waiters[:len(p.waiters)-1]
}

func (p *process) finishStep() {
	for index := len(p.waiters) - 1; index >= 0; index-- {
		if c := p.waiters[index]; c.ctx.Err() != nil {
			p.removeWaiter(c)
			p.scheduler.scheduleResume(c, c.generation, 0)
		}
	}
	if p.afterStep != nil {
		p.afterStep()
	}
}

// resume ends one pause. Callbacks keep their order, as bytes in a socket do, and race with the tasks.
func (p *process) resume() {
	if p.pauseCount = max(p.pauseCount-1, 0); p.pauseCount > 0 {
		return
	}
	callbackDelay := p.scheduler.drawLatency()
	for _, deferred := range p.deferred {
		if deferred.coroutine != nil {
			p.scheduler.scheduleResume(deferred.coroutine, deferred.generation, 0)
		} else {
			p.scheduler.addEvent(callbackDelay, deferred)
		}
	}
	p.deferred = nil
}

// Now implements task.Runtime.
func (p *process) Now() time.Time { return time.Unix(0, int64(p.clock.Read().Monotonic)) }

// Sleep implements task.Runtime.
func (p *process) Sleep(ctx context.Context, duration time.Duration) error {
	return p.scheduler.sleep(ctx, p.clock.convertToTrueTime(duration))
}

// Go implements task.Runtime.
func (p *process) Go(function func()) { p.scheduler.startTask(p, function) }

// NewSignal implements task.Runtime.
func (p *process) NewSignal() task.Signal { return &signal{scheduler: p.scheduler} }

// Uint64 implements task.Runtime.
func (p *process) Uint64() uint64 { return p.scheduler.random.Uint64() }

// WithTimeout implements task.Runtime.
func (p *process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancel(parent)
	ctx := &timeoutContext{Context: inner, parent: parent, deadline: p.Now().Add(timeout)}
	if deadline, hasDeadline := parent.Deadline(); hasDeadline && deadline.Before(ctx.deadline) {
		ctx.deadline = deadline
		return ctx, cancel
	}
	expire := func() {
		ctx.isExpired = inner.Err() == nil
		cancel()
	}
	if timeout <= 0 {
		expire()
	} else {
		p.scheduler.scheduleCallback(p, p.clock.convertToTrueTime(timeout), expire)
	}
	return ctx, cancel
}

// timeoutContext has a deadline in virtual time.
type timeoutContext struct {
	context.Context
	parent    context.Context
	deadline  time.Time
	isExpired bool
}

func (c *timeoutContext) Deadline() (time.Time, bool) { return c.deadline, true }

func (c *timeoutContext) Err() error {
	switch {
	case c.Context.Err() == nil:
		return nil
	case c.isExpired:
		return context.DeadlineExceeded
	case c.parent.Err() != nil:
		return c.parent.Err()
	}
	return context.Canceled
}

// signal implements task.Signal.
type signal struct {
	scheduler *scheduler
	isSet     bool
	waits     []wait
}

type wait struct {
	coroutine  *coroutine
	generation uint64
}

func (s *signal) Set() {
	if s.isSet {
		panic("task.Signal.Set was called twice")
	}
	s.isSet = true
	for _, waiting := range s.waits {
		s.scheduler.scheduleResume(waiting.coroutine, waiting.generation, 0)
	}
	s.waits = nil
}

func (s *signal) Wait(ctx context.Context) error {
	if !s.isSet && ctx.Err() == nil {
		current := s.scheduler.current
		s.waits = append(s.waits, wait{current, current.generation})
		s.scheduler.suspend(ctx)
	}
	// If both have happened, the select of task.System returns either.
	if err := ctx.Err(); err != nil && (!s.isSet || s.scheduler.drawBool(0.5)) {
		return err
	}
	return nil
}

// WaitForTick implements task.Runtime. A simulated wake-up costs nothing.
func (p *process) WaitForTick(ctx context.Context, interval time.Duration) error {
	return p.Sleep(ctx, interval)
}
