// Package task is the boundary between Driftproof's logic and the Go runtime.
//
// Code that the simulator runs starts concurrent work, waits, and draws random
// numbers only through a Runtime. It uses no go statement, channel, timer,
// sync.WaitGroup or map iteration order, and holds no mutex across a call that
// may block: the simulator runs all tasks as coroutines on one thread.
package task

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"
)

// Runtime provides scheduling, monotonic time and randomness. It is safe for concurrent use.
type Runtime interface {
	// Now returns a time that is meaningful only for intervals and context deadlines.
	Now() time.Time
	// Sleep blocks for duration, or returns ctx.Err() once ctx is done.
	Sleep(ctx context.Context, duration time.Duration) error
	// WaitForTick is Sleep for periodic work. It may end early, so that the tasks of an idle process share their wake-ups.
	WaitForTick(ctx context.Context, interval time.Duration) error
	// WithTimeout is context.WithTimeout on this runtime's clock.
	WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// Go runs function concurrently. It never runs it before returning control to the scheduler.
	Go(function func())
	// NewSignal returns a Signal that is not set.
	NewSignal() Signal
	// Uint64 returns a uniformly distributed random number.
	Uint64() uint64
}

// Signal is a one-shot event with any number of waiters.
type Signal interface {
	// Set releases all present and future waiters. It is called at most once.
	Set()
	// Wait blocks until Set is called, or returns ctx.Err() once ctx is done.
	Wait(ctx context.Context) error
}

// RandomDuration returns a duration in [0, limit). limit must be positive.
func RandomDuration(runtime Runtime, limit time.Duration) time.Duration {
	return time.Duration(runtime.Uint64() % uint64(limit))
}

// RunParallel calls function for each index in [0, count), at most concurrency
// at a time, and returns when all calls have returned.
func RunParallel(runtime Runtime, count, concurrency int, function func(index int)) {
	RunParallelGrowing(runtime, count, func(int) int { return concurrency }, function)
}

// RunParallelGrowing is RunParallel with a concurrency that can rise. The caller's task calls getConcurrency
// before each of its own calls of function, with the number of indexes that have not started.
func RunParallelGrowing(runtime Runtime, count int, getConcurrency func(remainingCount int) int, function func(index int)) {
	var next atomic.Int64
	runNext := func() bool {
		index := int(next.Add(1)) - 1
		if index < count {
			function(index)
		}
		return index < count
	}
	group := NewGroup(runtime)
	for taskCount, hasMore := 1, true; hasMore; hasMore = runNext() {
		for concurrency := min(count, getConcurrency(max(count-int(next.Load()), 0))); taskCount < concurrency; taskCount++ {
			group.Go(func() {
				growStack()
				for runNext() {
				}
			})
		}
	}
	group.Wait()
}

// growStack enlarges a new goroutine's stack for a request in one step. The runtime would double it
// repeatedly from deep in the call, and adjusting those frames takes as long as the request itself.
//
//go:noinline
func growStack() {
	var frame [6 << 10]byte
	runtime.KeepAlive(&frame)
}

// System is the Runtime of a real process.
type System struct{}

// Now implements Runtime.
func (System) Now() time.Time { return time.Now() }

// Sleep implements Runtime.
func (System) Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tickOrigin differs between processes, so that they do not send or sync at the same moment.
var tickOrigin = time.Now()

// WaitForTick implements Runtime. It ends at the next multiple of interval.
func (s System) WaitForTick(ctx context.Context, interval time.Duration) error {
	// The time of package synctest precedes tickOrigin.
	phase := (time.Since(tickOrigin)%interval + interval) % interval
	return s.Sleep(ctx, interval-phase)
}

// WithTimeout implements Runtime.
func (System) WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout)
}

// Go implements Runtime.
func (System) Go(function func()) { go function() }

// NewSignal implements Runtime.
func (System) NewSignal() Signal { return make(channelSignal) }

// Uint64 implements Runtime.
func (System) Uint64() uint64 { return rand.Uint64() }

type channelSignal chan struct{}

func (s channelSignal) Set() { close(s) }

func (s channelSignal) Wait(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
