package kv

import (
	"strings"
	"sync"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// maxCachedNames bounds the name cache, which starts again from empty when it is full.
const maxCachedNames = 1 << 17

// nameCache maps a name to its newest known tenant. An entry needs no expiry,
// because a deleted tenant's fences are permanent (N2). Absence is never cached.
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
