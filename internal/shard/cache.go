package shard

import (
	"bytes"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
)

const (
	maxCachedValueBytes = 64 << 10
	// entryOverheadBytes approximates an entry's memory beyond its key and value.
	entryOverheadBytes = 192
)

// Cache holds the newest applied version of recently used keys, for the leaders of one worker. A hit
// is answered within the cycle, where the engine would search every memtable and level on another task.
//
// An entry is exact because its leader overwrites it with each write that it
// applies, and because it counts only for the leadership and view that made it.
type Cache struct {
	capacityBytes int64
	// byteCount also changes on the tasks that fill entries.
	byteCount atomic.Int64
	entries   map[uint64]*cacheEntry
	// queue holds the entries in eviction order; one that was used since it was queued gets a second turn.
	queue     []*cacheEntry
	lastOwner cacheOwner
}

// cacheOwner identifies one leadership over one view.
type cacheOwner uint64

type cacheEntry struct {
	owner   cacheOwner
	keyHash uint64
	tenant  keyspace.TenantID
	key     []byte
	isUsed  bool
	// version is immutable, and is what the key shows from its Timestamp up to the applied stamp.
	// It is nil while a read fetches it. A write or an eviction in between makes that fill fail.
	version atomic.Pointer[mvcc.Version]
}

// uncacheable marks an entry that is evicted, or whose value is too large.
var uncacheable = &mvcc.Version{Timestamp: hlc.Max}

// NewCache returns a cache of about capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{capacityBytes: capacityBytes, entries: map[uint64]*cacheEntry{}}
}

func (c *Cache) newOwner() cacheOwner {
	c.lastOwner++
	return c.lastOwner
}

func (c *Cache) find(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte) *cacheEntry {
	entry := c.entries[keyHash]
	if entry == nil || entry.owner != owner || entry.tenant != tenant || !bytes.Equal(entry.key, key) {
		return nil
	}
	entry.isUsed = true
	return entry
}

// get returns the key's version at timestamp at, or nil if the cache does not know it.
func (c *Cache) get(owner cacheOwner, tenant keyspace.TenantID, key []byte, at hlc.Timestamp) *mvcc.Version {
	if entry := c.find(owner, hashKey(tenant, key), tenant, key); entry != nil {
		if version := entry.version.Load(); version != nil && version != uncacheable && version.Timestamp <= at {
			return version
		}
	}
	return nil
}

// reserve returns the key's entry, which is empty if it is new.
func (c *Cache) reserve(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte) *cacheEntry {
	if entry := c.find(owner, keyHash, tenant, key); entry != nil {
		return entry
	}
	entry := &cacheEntry{owner: owner, keyHash: keyHash, tenant: tenant, key: bytes.Clone(key)}
	c.entries[keyHash], c.queue = entry, append(c.queue, entry)
	c.byteCount.Add(int64(entryOverheadBytes + len(key)))
	return entry
}

// put records an applied write. It copies the value, which shares memory with a whole batch of requests.
func (c *Cache) put(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte, written mvcc.Version) {
	version := uncacheable
	if len(written.Value) <= maxCachedValueBytes {
		version = &mvcc.Version{Timestamp: written.Timestamp, Deleted: written.Deleted, Value: bytes.Clone(written.Value)}
	}
	c.replace(c.reserve(owner, keyHash, tenant, key), version)
}

func (c *Cache) replace(entry *cacheEntry, version *mvcc.Version) {
	growth := len(version.Value)
	if previous := entry.version.Swap(version); previous != nil {
		growth -= len(previous.Value)
	}
	c.byteCount.Add(int64(growth))
}

// fill completes an empty entry. Any task may call it.
func (c *Cache) fill(entry *cacheEntry, version mvcc.Version) {
	if len(version.Value) <= maxCachedValueBytes && entry.version.CompareAndSwap(nil, &version) {
		c.byteCount.Add(int64(len(version.Value)))
	}
}

// Trim evicts entries down to the capacity. The host calls it after each cycle.
func (c *Cache) Trim() {
	for len(c.queue) > 0 && c.byteCount.Load() > c.capacityBytes {
		entry := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		if entry.isUsed {
			entry.isUsed, c.queue = false, append(c.queue, entry)
			continue
		}
		if c.entries[entry.keyHash] == entry {
			delete(c.entries, entry.keyHash)
		}
		c.replace(entry, uncacheable)
		c.byteCount.Add(-int64(entryOverheadBytes + len(entry.key)))
	}
}
