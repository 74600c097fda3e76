package kvclient

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxCachedNames bounds the name cache, which starts again from empty when it is full.
const maxCachedNames = 1 << 17

// nameCache maps a name to its newest known tenant. Absence is never cached. An entry needs no expiry: a deleted
// tenant's fences are permanent (N2), and a request by a cached name meets them before any other state of the tenant (N3).
type nameCache struct {
	mutex   sync.RWMutex
	tenants map[string]TenantInfo
	blocked blockedNames
}

// find returns the zero TenantInfo for an unknown name.
func (c *nameCache) find(name string) TenantInfo {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.tenants[name]
}

func (c *nameCache) insert(info TenantInfo) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// An entry of the same tenant is replaced only to clear HasRecentPredecessor, which is never set again.
	cached := c.tenants[info.Name]
	if info.CreatedAt < cached.CreatedAt || (info.CreatedAt == cached.CreatedAt && (info.HasRecentPredecessor || !cached.HasRecentPredecessor)) {
		return
	}
	if c.tenants == nil || len(c.tenants) >= maxCachedNames {
		c.tenants = map[string]TenantInfo{}
	}
	info.Name = strings.Clone(info.Name) // The original may alias a large buffer.
	c.tenants[info.Name] = info
}

// remove drops name if it still maps to id.
func (c *nameCache) remove(name string, id keyspace.TenantID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tenants[name].ID == id {
		delete(c.tenants, name)
	}
}

// maxResolutionWait bounds how long a request relies on another's resolution of a name.
const maxResolutionWait = 500 * time.Millisecond

// resolutionTable holds a signal for each uncached name that a request is resolving.
type resolutionTable struct {
	mutex   sync.Mutex
	signals map[string]task.Signal
}

// begin reports whether no resolution of name was in progress. The caller must then call finish.
func (t *resolutionTable) begin(name string, runtime task.Runtime) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.signals[name] != nil {
		return false
	}
	if t.signals == nil {
		t.signals = map[string]task.Signal{}
	}
	t.signals[name] = runtime.NewSignal()
	return true
}

func (t *resolutionTable) find(name string) task.Signal {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.signals[name]
}

func (t *resolutionTable) finish(name string) {
	t.mutex.Lock()
	finished := t.signals[name]
	delete(t.signals, name)
	t.mutex.Unlock()
	finished.Set()
}

// sendToKnown calls send with the pinned or cached tenant, and again after a refusal if the name has a later tenant (N3). It needs
// no majority of the catalog. It returns the last tenant and its response, or zero and nil if no tenant is known. send may return nil.
func (t *Tenant) sendToKnown(ctx context.Context, send func(context.Context, TenantInfo) *wire.Response) (TenantInfo, *wire.Response) {
	known := t.awaitKnown(ctx)
	switch {
	case known.ID == 0:
		return known, nil
	case t.pinnedID != 0:
		return known, send(ctx, known)
	}
	return t.sendByName(ctx, known, send)
}

// sendByName is sendToKnown for a handle without a pin, whose cached tenant is known.
func (t *Tenant) sendByName(ctx context.Context, known TenantInfo, send func(context.Context, TenantInfo) *wire.Response) (TenantInfo, *wire.Response) {
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	for {
		isReplaced := func() bool { return t.findKnown().CreatedAt > known.CreatedAt }
		// A deleted tenant's shard that is unavailable reports no fence.
		response := send(router.WithRetryCheck(ctx, func(elapsed time.Duration) bool {
			if elapsed < blockedRequestDelay {
				t.startRevalidation()
			} else {
				t.startBlockedRevalidation()
			}
			return isReplaced()
		}), known)
		switch code := response.GetCode(); {
		case response == nil, isReadComplete(response), code == wire.Code_CODE_CONDITION_FAILED, code == wire.Code_CODE_BELOW_WATERMARK: // These follow the check for a fence.
			return known, response
		case !isFenced(response):
			t.startRevalidation()
		case !isReplaced() && t.session.db.listPastTenants != nil:
			t.loadName(ctx)
		}
		successor := t.findKnown()
		if successor.CreatedAt <= known.CreatedAt || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN {
			return known, response
		}
		known = successor
	}
}

// startRevalidation refreshes the cached name in the background. Refreshes are at least maxResolutionWait apart, so that an outage does not flood the catalog.
func (t *Tenant) startRevalidation() {
	db := t.session.db
	if !db.isRevalidating.CompareAndSwap(false, true) {
		return
	}
	name := strings.Clone(t.name) // The original may alias the request's buffer.
	db.runtime.Go(func() {
		defer db.isRevalidating.Store(false)
		db.revalidateName(name)
		_ = db.runtime.Sleep(context.Background(), maxResolutionWait)
	})
}

func (db *DB) revalidateName(name string) {
	ctx, cancel := db.runtime.WithTimeout(context.Background(), wire.DefaultTimeout)
	defer cancel()
	db.NewSession(0).Tenant(name, 0).loadName(ctx) // After a failure, the next refusal starts another refresh.
}

const (
	// A request is blocked once it has been retried for blockedRequestDelay, which is longer than a failover.
	blockedRequestDelay = time.Second
	// At most maxBlockedRevalidations run at once, and those of one name are blockedRevalidationInterval apart.
	maxBlockedRevalidations     = 16
	blockedRevalidationInterval = time.Second
)

// blockedNames holds the names that startBlockedRevalidation has recently refreshed.
type blockedNames struct {
	mutex        sync.Mutex
	isRecent     map[string]bool
	runningCount int
}

// startBlockedRevalidation is startRevalidation for a blocked request. An unavailable shard blocks many tenants, and each name needs its turn.
func (t *Tenant) startBlockedRevalidation() {
	db, table := t.session.db, &t.session.db.names.blocked
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isRecent[t.name] || table.runningCount == maxBlockedRevalidations {
		return
	}
	if table.isRecent == nil {
		table.isRecent = map[string]bool{}
	}
	name := strings.Clone(t.name) // As in startRevalidation.
	table.isRecent[name] = true
	table.runningCount++
	db.runtime.Go(func() {
		db.revalidateName(name)
		table.mutex.Lock()
		table.runningCount--
		table.mutex.Unlock()
		_ = db.runtime.Sleep(context.Background(), blockedRevalidationInterval)
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.isRecent, name)
	})
}
