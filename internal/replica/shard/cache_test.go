package shard

import (
	"bytes"
	"math/rand/v2"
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
		require.Less(t, len(cache.log.positions), capacityBytes/valueBytes)
	}
}

func TestCacheReturnsOnlyTheNewestVersionsAndCountsItsMemory(t *testing.T) {
	const owner, tenant, keyCount = 1, 7, 300
	for _, capacityBytes := range []int64{0, 4 << 10, 64 << 10, 1 << 20} {
		random, cache, newest := rand.New(rand.NewPCG(1, 2)), NewCache(capacityBytes), map[string]mvcc.Version{}
		// Segment numbers wrap around during the test.
		cache.log.firstNumber -= 20
		var pendingFills []func()
		var hitCount int
		for timestamp := range hlc.Timestamp(20_000) {
			key := []byte(strconv.Itoa(random.IntN(1 + random.IntN(keyCount))))
			expected := newest[string(key)]
			switch choice := random.IntN(10); {
			case choice < 3:
				written := mvcc.Version{Timestamp: timestamp, Value: bytes.Repeat([]byte{byte(timestamp)}, random.IntN(2<<random.IntN(17)))}
				newest[string(key)] = written
				cache.put(owner, hashKey(tenant, key), tenant, key, newest[string(key)])
			case choice < 8:
				if version, isFound := cache.get(owner, tenant, key, hlc.Max); isFound {
					require.Equal(t, expected.Timestamp, version.Timestamp)
					require.True(t, bytes.Equal(expected.Value, version.Value), "key %q has another value", key)
					hitCount++
				} else {
					reservation := cache.reserve(owner, hashKey(tenant, key), tenant, key)
					pendingFills = append(pendingFills, func() { cache.fill(reservation, tenant, key, expected) })
				}
			case choice < 9:
				for _, fill := range pendingFills {
					fill()
				}
				pendingFills = nil
			default:
				cache.Trim()
				requireCountedMemory(t, &cache.log)
			}
		}
		require.Positive(t, hitCount)
	}
}

func requireCountedMemory(t *testing.T, log *cacheLog) {
	var byteCount, liveBytes int64
	var liveCount int
	for _, segment := range log.segments {
		byteCount += int64(cap(segment.data) + len(segment.entries)*entryOverheadBytes)
		for _, entry := range segment.entries {
			if entry.owner != 0 {
				liveBytes, liveCount = liveBytes+int64(entry.countBytes()), liveCount+1
			}
		}
	}
	require.LessOrEqual(t, byteCount, log.capacityBytes)
	require.Equal(t, byteCount, log.byteCount)
	require.Equal(t, liveBytes, log.liveBytes)
	require.Len(t, log.positions, liveCount)
}

func TestLargeEntriesAreEvictedBeforeSmallOnes(t *testing.T) {
	const owner, tenant, capacityBytes, smallBytes, largeBytes = 1, 7, 1 << 20, 100, 4000
	cache, pairCount := NewCache(capacityBytes), 2*capacityBytes/largeBytes
	for index := range 2 * pairCount {
		key := []byte(strconv.Itoa(index))
		cache.put(owner, hashKey(tenant, key), tenant, key, mvcc.Version{Timestamp: 1, Value: make([]byte, []int{largeBytes, smallBytes}[index%2])})
		cache.Trim()
	}
	for index := 1; index < 2*pairCount; index += 2 {
		require.True(t, isCached(cache, owner, tenant, []byte(strconv.Itoa(index))), "small entry %d was evicted", index)
	}
}

func TestEvictionOfUsedEntriesCopiesFewSegments(t *testing.T) {
	const owner, tenant, capacityBytes = 1, 7, 16 << 20
	cache := NewCache(capacityBytes)
	for index := 0; cache.log.byteCount <= capacityBytes; index++ {
		key := []byte(strconv.Itoa(index))
		cache.put(owner, hashKey(tenant, key), tenant, key, mvcc.Version{Timestamp: 1, Value: make([]byte, 8<<10)})
		require.True(t, isCached(cache, owner, tenant, key))
	}
	cache.Trim()
	require.LessOrEqual(t, cache.log.firstNumber, uint32(2*minFreedDivisor))
}

func TestValueOfAGetOutlivesItsSegment(t *testing.T) {
	const owner, tenant, capacityBytes = 1, 7, 16 << 10
	cache, key := NewCache(capacityBytes), []byte("key")
	var values [][]byte
	for index := range byte(200) {
		cache.put(owner, hashKey(tenant, key), tenant, key, mvcc.Version{Timestamp: 1, Value: bytes.Repeat([]byte{index}, 500)})
		version, _ := cache.get(owner, tenant, key, hlc.Max)
		values = append(values, version.Value)
		cache.Trim()
	}
	for index, value := range values {
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, 500), value)
	}
}
