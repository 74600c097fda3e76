package core

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/task"
)

// supervisor runs tasks that all stop when one of them fails.
type supervisor struct {
	ctx     context.Context
	cancel  context.CancelFunc
	group   *task.Group
	failure atomic.Pointer[error]
}

func newSupervisor(ctx context.Context, runtime task.Runtime) *supervisor {
	s := &supervisor{group: task.NewGroup(runtime)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// start runs function, which must return once ctx is done. An error from it stops the other tasks.
func (s *supervisor) start(function func(ctx context.Context) error) {
	s.group.Go(func() {
		if err := function(s.ctx); err != nil {
			s.fail(err)
		}
	})
}

// fail stops the tasks without blocking. It keeps the first error that is not the result of stopping them.
func (s *supervisor) fail(err error) {
	if stopped := s.ctx.Err(); err != nil && (stopped == nil || !errors.Is(err, stopped)) {
		s.failure.CompareAndSwap(nil, &err)
	}
	s.cancel()
}

func (s *supervisor) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
