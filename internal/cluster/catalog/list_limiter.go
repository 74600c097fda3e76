package catalog

import (
	"context"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxConcurrentListCount bounds the lists of snapshots in progress, each of which can hold a copy of all snapshots.
const maxConcurrentListCount = 4

// listOwner identifies the tokens of one tenant, all read-all tokens, or with its zero value all other callers.
type listOwner struct {
	tenant         keyspace.TenantID
	isReadAllToken bool
}

func getListOwner(origin Origin, tenant keyspace.TenantID) listOwner {
	if origin.IsTenantToken {
		return listOwner{tenant: tenant}
	}
	return listOwner{isReadAllToken: origin.IsReadAllToken}
}

// listLimiter admits one list of each owner at a time, and serves the owners in round-robin order. Its zero value is valid.
type listLimiter struct {
	mutex sync.Mutex
	// owners has the keys of queues. The first list of each of the first maxConcurrentListCount is admitted.
	owners []listOwner
	// queues has no empty value.
	queues map[listOwner][]*listWaiter
}

type listWaiter struct {
	admission  task.Signal
	isAdmitted bool
}

// admitList returns CODE_UNAVAILABLE if ctx is done first, because the earlier lists may be waiting for a majority.
func (l *listLimiter) admitList(ctx context.Context, runtime task.Runtime, owner listOwner) (release func(), err error) {
	waiter := &listWaiter{admission: runtime.NewSignal()}
	release = func() { l.removeWaiter(owner, waiter) }
	if !l.addWaiter(owner, waiter) && waiter.admission.Wait(ctx) != nil {
		release()
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the request timed out behind other lists of snapshots")
	}
	return release, nil
}

func (l *listLimiter) addWaiter(owner listOwner, waiter *listWaiter) (isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queues == nil {
		l.queues = map[listOwner][]*listWaiter{}
	}
	if l.queues[owner] = append(l.queues[owner], waiter); len(l.queues[owner]) == 1 {
		l.owners = append(l.owners, owner)
	}
	l.admitWaiters()
	return waiter.isAdmitted
}

func (l *listLimiter) removeWaiter(owner listOwner, waiter *listWaiter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := slices.DeleteFunc(l.queues[owner], func(other *listWaiter) bool { return other == waiter })
	if l.queues[owner] = queue; len(queue) > 0 && !waiter.isAdmitted {
		return
	}
	l.owners = slices.DeleteFunc(l.owners, func(other listOwner) bool { return other == owner })
	if len(queue) == 0 {
		delete(l.queues, owner)
	} else {
		l.owners = append(l.owners, owner)
	}
	l.admitWaiters()
}

// admitWaiters requires l.mutex.
func (l *listLimiter) admitWaiters() {
	for _, owner := range l.owners[:min(len(l.owners), maxConcurrentListCount)] {
		if first := l.queues[owner][0]; !first.isAdmitted {
			first.isAdmitted = true
			first.admission.Set()
		}
	}
}
