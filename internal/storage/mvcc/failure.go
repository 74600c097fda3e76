package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// failureState records the engine's first error, after which nothing may be written (S6).
type failureState struct {
	// callbacks has the Logger, OnFatal and Abort.
	callbacks *Options

	failOnce sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
	// isOpening is set during Pebble's Open, if that can start background work.
	isOpening atomic.Bool
	// suspended is closed after failed, by suspendBackgroundWork.
	suspended   chan struct{}
	suspendOnce sync.Once
}

// fail returns nil for a nil err. Otherwise it reports the engine's first error to OnFatal, makes
// all later commits and flushes fail, and returns err with context.
func (f *failureState) fail(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("storage engine: %w", err)
	f.failOnce.Do(func() {
		f.callbacks.Logger.Error("storage engine failed", "error", err)
		f.failure = err
		f.callbacks.OnFatal(err)
		close(f.failed)
	})
	return err
}

func (f *failureState) getFailure() error {
	select {
	case <-f.failed:
		return f.failure
	default:
		return nil
	}
}

// runUnlessSuspended returns the result of operation, or the engine's failure once background work, which operation may wait for, is suspended.
func (f *failureState) runUnlessSuspended(operation func() error) error {
	finished := make(chan error, 1)
	go func() { finished <- operation() }()
	select {
	case err := <-finished:
		return err
	case <-f.suspended:
		return f.failure
	}
}

// suspendBackgroundWork never returns. The engine has failed, and the caller is Pebble's Open, or a goroutine of Pebble that holds no lock.
func (f *failureState) suspendBackgroundWork() {
	f.suspendOnce.Do(func() { close(f.suspended) })
	select {}
}

// abort requires that the engine has failed, and never returns.
func (f *failureState) abort() {
	if f.callbacks.Abort != nil {
		f.callbacks.Abort(f.getFailure())
	}
	panic(f.getFailure())
}
