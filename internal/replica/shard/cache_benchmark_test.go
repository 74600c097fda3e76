package shard

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

// BenchmarkCache measures the misses of gets beside 25% of writes, over the keys that one node leads. Run it with -benchtime 2000000x.
func BenchmarkCache(b *testing.B) {
	const owner, tenant, keyCount, cycleOperations, warmupCount = 1, 7, 233_000, 16, 1_000_000
	random, noise := rand.New(rand.NewPCG(1, 2)), make([]byte, maxCachedValueBytes)
	drawZipf := func(count int) int { return int(math.Pow(float64(count), random.Float64())) }
	drawLogNormal := func() int { return min(int(1024*math.Exp(random.NormFloat64()-0.5)), len(noise)) }
	for _, shape := range []struct {
		name       string
		drawKey    func(operationCount int) int
		drawLength func() int
	}{
		{"parcel", func(operationCount int) int {
			if random.IntN(5) == 0 {
				return -drawZipf(keyCount / 20)
			}
			return keyCount + operationCount*7/400 - int(random.ExpFloat64()*keyCount/10)
		}, drawLogNormal},
		{"zipf", func(int) int { return drawZipf(keyCount) }, func() int { return 1024 }},
	} {
		for _, capacityBytes := range []int64{32 << 20, 48 << 20, 64 << 20} {
			b.Run(fmt.Sprintf("%s/%dMiB", shape.name, capacityBytes>>20), func(b *testing.B) {
				cache, lengths, key := NewCache(capacityBytes), make([]uint16, 1<<20), make([]byte, 14)
				var operationCount, getCount, missCount int
				runOperation := func() {
					number, isWrite := uint32(shape.drawKey(operationCount)), random.IntN(4) == 0
					binary.BigEndian.PutUint32(key, number)
					length := &lengths[number%uint32(len(lengths))]
					if isWrite || *length == 0 {
						*length = uint16(shape.drawLength())
					}
					version := mvcc.Version{Timestamp: 1, Value: noise[:*length]}
					if isWrite {
						cache.put(owner, hashKey(tenant, key), tenant, key, version)
					} else if getCount++; !isCached(cache, owner, tenant, key) {
						missCount++
						cache.fill(cache.reserve(owner, hashKey(tenant, key), tenant, key), tenant, key, version)
					}
					if operationCount++; operationCount%cycleOperations == 0 {
						cache.Trim()
					}
				}
				for range warmupCount {
					runOperation()
				}
				getCount, missCount = 0, 0
				for b.Loop() {
					runOperation()
				}
				b.ReportMetric(100*float64(missCount)/float64(getCount), "%miss")
			})
		}
	}
}

func isCached(cache *Cache, owner cacheOwner, tenant keyspace.TenantID, key []byte) bool {
	_, isFound := cache.findVersion(owner, tenant, key, hlc.Max)
	return isFound
}
