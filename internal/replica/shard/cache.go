package shard

import (
	"bytes"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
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
//
// The cache is most of a node's live heap, so each entry has one pointer for the garbage collector to follow.
type Cache struct {
	capacityBytes, byteCount int64
	// indexes maps a key's hash to its index in entries. freeIndexes holds all other indexes.
	indexes     map[uint64]int
	entries     []cacheEntry
	freeIndexes []int
	// evictionIndex is the position of the CLOCK algorithm in entries.
	evictionIndex   int
	lastOwner       cacheOwner
	lastReservation cacheReservation

	// fillMutex guards fills, the only field that other tasks use.
	fillMutex sync.Mutex
	fills     []cacheEntry
}

// cacheOwner identifies one leadership over one view. It is 0 in a free entry.
type cacheOwner uint64

// cacheReservation identifies one period in which an entry awaits its version. A write or an eviction ends it.
type cacheReservation uint64

type cacheEntry struct {
	owner cacheOwner
	// reservation is 0 if the entry has a version.
	reservation cacheReservation
	keyHash     uint64
	tenant      keyspace.TenantID
	// data is immutable: the key, and then the value that the key shows from timestamp up to the applied timestamp.
	data              []byte
	timestamp         hlc.Timestamp
	keyBytes          int32
	isDeleted, isUsed bool
}

// makeCacheEntry copies key and the value, which may share memory with a whole batch of requests.
func makeCacheEntry(keyHash uint64, tenant keyspace.TenantID, key []byte, version mvcc.Version) cacheEntry {
	return cacheEntry{
		keyHash: keyHash, tenant: tenant, timestamp: version.Timestamp, isDeleted: version.Deleted,
		data: bytes.Join([][]byte{key, version.Value}, nil), keyBytes: int32(len(key)),
	}
}

func (e *cacheEntry) countBytes() int64 { return int64(entryOverheadBytes + len(e.data)) }

// NewCache returns a cache of about capacityBytes.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{capacityBytes: capacityBytes, indexes: map[uint64]int{}}
}

func (c *Cache) newOwner() cacheOwner {
	c.lastOwner++
	return c.lastOwner
}

// find returns nil, or an entry that is valid until the next change of the cache.
func (c *Cache) find(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte) *cacheEntry {
	index, isFound := c.indexes[keyHash]
	if !isFound {
		return nil
	}
	entry := &c.entries[index]
	if entry.owner != owner || entry.tenant != tenant || !bytes.Equal(entry.data[:entry.keyBytes], key) {
		return nil
	}
	entry.isUsed = true
	return entry
}

// get returns the key's version at timestamp at, and false if the cache does not know it.
func (c *Cache) get(owner cacheOwner, tenant keyspace.TenantID, key []byte, at hlc.Timestamp) (mvcc.Version, bool) {
	entry := c.find(owner, hashKey(tenant, key), tenant, key)
	if entry == nil || entry.reservation != 0 || entry.timestamp > at {
		return mvcc.Version{}, false
	}
	return mvcc.Version{Timestamp: entry.timestamp, Deleted: entry.isDeleted, Value: entry.data[entry.keyBytes:]}, true
}

// reserve returns the argument for fill, or 0 if the key has a cached version.
func (c *Cache) reserve(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte) cacheReservation {
	if entry := c.find(owner, keyHash, tenant, key); entry != nil {
		return entry.reservation
	}
	c.lastReservation++
	entry := makeCacheEntry(keyHash, tenant, key, mvcc.Version{})
	entry.reservation = c.lastReservation
	c.storeEntry(owner, entry)
	return entry.reservation
}

// put records an applied write.
func (c *Cache) put(owner cacheOwner, keyHash uint64, tenant keyspace.TenantID, key []byte, written mvcc.Version) {
	if len(written.Value) <= maxCachedValueBytes {
		c.storeEntry(owner, makeCacheEntry(keyHash, tenant, key, written))
	} else if index, isFound := c.indexes[keyHash]; isFound {
		c.removeEntry(index)
	}
}

// storeEntry replaces any entry with the same hash.
func (c *Cache) storeEntry(owner cacheOwner, entry cacheEntry) {
	index, isFound := c.indexes[entry.keyHash]
	if isFound {
		c.byteCount -= c.entries[index].countBytes()
	} else {
		index = c.allocateEntry()
		c.indexes[entry.keyHash] = index
	}
	entry.owner, entry.isUsed = owner, isFound
	c.entries[index] = entry
	c.byteCount += entry.countBytes()
}

// allocateEntry prefers the index freed last, which the eviction reaches last.
func (c *Cache) allocateEntry() (index int) {
	if last := len(c.freeIndexes) - 1; last >= 0 {
		index, c.freeIndexes = c.freeIndexes[last], c.freeIndexes[:last]
		return index
	}
	c.entries = append(c.entries, cacheEntry{})
	return len(c.entries) - 1
}

func (c *Cache) removeEntry(index int) {
	entry := &c.entries[index]
	c.byteCount -= entry.countBytes()
	delete(c.indexes, entry.keyHash)
	*entry, c.freeIndexes = cacheEntry{}, append(c.freeIndexes, index)
}

// fill gives a reserved entry its version at the next Trim, unless the reservation has ended by then. Any task may call it.
func (c *Cache) fill(reservation cacheReservation, tenant keyspace.TenantID, key []byte, version mvcc.Version) {
	if len(version.Value) > maxCachedValueBytes {
		return
	}
	entry := makeCacheEntry(hashKey(tenant, key), tenant, key, version)
	entry.reservation = reservation
	c.fillMutex.Lock()
	defer c.fillMutex.Unlock()
	c.fills = append(c.fills, entry)
}

func (c *Cache) applyFills() {
	c.fillMutex.Lock()
	defer c.fillMutex.Unlock()
	for _, entry := range c.fills {
		if index, isFound := c.indexes[entry.keyHash]; isFound && c.entries[index].reservation == entry.reservation {
			entry.reservation = 0
			wasUsed := c.entries[index].isUsed
			c.storeEntry(c.entries[index].owner, entry)
			c.entries[index].isUsed = wasUsed
		}
	}
	c.fills = slices.Delete(c.fills, 0, len(c.fills))
}

// Trim applies the fills, and evicts entries down to the capacity. The host calls it after each cycle.
func (c *Cache) Trim() {
	c.applyFills()
	for c.byteCount > max(c.capacityBytes, 0) {
		c.evictionIndex = (c.evictionIndex + 1) % len(c.entries)
		if entry := &c.entries[c.evictionIndex]; entry.isUsed {
			entry.isUsed = false
		} else if entry.owner != 0 {
			c.removeEntry(c.evictionIndex)
		}
	}
}
