package shard

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

func TestFillCountsOnlyWhileItsReservationLasts(t *testing.T) {
	const owner, tenant = 1, 7
	key := []byte("key")
	keyHash, fetched := hashKey(tenant, key), mvcc.Version{Timestamp: 1, Value: []byte("fetched")}
	for name, test := range map[string]struct {
		interleave    func(*Cache)
		expectedValue string
	}{
		"no change": {func(*Cache) {}, "fetched"},
		"write": {func(c *Cache) {
			c.put(owner, keyHash, tenant, key, mvcc.Version{Timestamp: 2, Value: []byte("written")})
		}, "written"},
		"large write and new reservation": {func(c *Cache) {
			c.put(owner, keyHash, tenant, key, mvcc.Version{Timestamp: 2, Value: make([]byte, maxCachedValueBytes+1)})
			c.reserve(owner, keyHash, tenant, key)
		}, ""},
		"hash collision and new reservation": {func(c *Cache) {
			c.reserve(owner, keyHash, tenant, []byte("other"))
			c.reserve(owner, keyHash, tenant, key)
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cache := NewCache(1 << 20)
			reservation := cache.reserve(owner, keyHash, tenant, key)
			test.interleave(cache)
			cache.fill(reservation, tenant, key, fetched)
			cache.Trim()
			version, isCached := cache.get(owner, tenant, key, hlc.Max)
			require.Equal(t, test.expectedValue != "", isCached)
			require.Equal(t, test.expectedValue, string(version.Value))
		})
	}
}

func TestTrimKeepsAUsedEntryWithinTheCapacity(t *testing.T) {
	const owner, tenant, capacityBytes, valueBytes = 1, 7, 16 << 10, 1 << 10
	cache := NewCache(capacityBytes)
	for index := range 100 {
		key := []byte(strconv.Itoa(index))
		cache.put(owner, hashKey(tenant, key), tenant, key, mvcc.Version{Timestamp: 1, Value: make([]byte, valueBytes)})
		cache.Trim()
		_, isCached := cache.get(owner, tenant, []byte("0"), hlc.Max)
		require.True(t, isCached)
		require.Less(t, len(cache.entries), capacityBytes/valueBytes)
	}
}
