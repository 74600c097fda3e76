package membership

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
)

// notifier is an auto-reset event with one waiter.
type notifier struct {
	runtime task.Runtime

	mutex     sync.Mutex
	isPending bool
	// waiter is not nil only while wait blocks on it and it has not been set.
	waiter task.Signal
}

// notify ends the current wait, or else the next one.
func (n *notifier) notify() {
	n.mutex.Lock()
	waiter := n.waiter
	n.isPending, n.waiter = waiter == nil, nil
	n.mutex.Unlock()
	if waiter != nil {
		waiter.Set()
	}
}

// wait returns nil after a notification or after timeout, and ctx.Err() once ctx is done.
func (n *notifier) wait(ctx context.Context, timeout time.Duration) error {
	waiter := n.runtime.NewSignal()
	n.mutex.Lock()
	if n.isPending {
		n.isPending = false
		n.mutex.Unlock()
		return ctx.Err()
	}
	n.waiter = waiter
	n.mutex.Unlock()

	waitContext, cancel := n.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	_ = waiter.Wait(waitContext) // A timeout is a normal result.
	n.mutex.Lock()
	n.waiter = nil
	n.mutex.Unlock()
	return ctx.Err()
}
