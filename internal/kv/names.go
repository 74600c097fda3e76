package kv

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxCachedNames bounds the name cache, which starts again from empty when it is full.
const maxCachedNames = 1 << 17

// nameCache maps a name to its newest known tenant. Absence is never cached. An entry needs no expiry: a deleted
// tenant's fences are permanent (N2), and a request by a cached name meets them before any other state of the tenant (N3).
type nameCache struct {
	mutex   sync.RWMutex
	tenants map[string]TenantInfo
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
	if info.CreatedAt <= c.tenants[info.Name].CreatedAt {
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

// revalidateName refreshes the cached name in the background, unless a shard checked for a fence before it sent response.
// Otherwise the name would stay unusable for as long as a deleted tenant's shard is unavailable.
// Refreshes are at least maxResolutionWait apart, so that an outage does not flood the catalog.
func (t *Tenant) revalidateName(response *wire.Response) {
	db := t.session.db
	isConfirmed := isReadComplete(response) || response.Code == wire.Code_CODE_CONDITION_FAILED || response.Code == wire.Code_CODE_BELOW_WATERMARK
	if isConfirmed || t.pinnedID != 0 || !db.isRevalidating.CompareAndSwap(false, true) {
		return
	}
	name := strings.Clone(t.name) // The original may alias the request's buffer.
	db.runtime.Go(func() {
		defer db.isRevalidating.Store(false)
		ctx, cancel := db.runtime.WithTimeout(context.Background(), wire.DefaultTimeout)
		defer cancel()
		_, _ = db.NewSession(0).GetTenant(ctx, name) // After a failure, the next refusal starts another refresh.
		_ = db.runtime.Sleep(ctx, maxResolutionWait)
	})
}
