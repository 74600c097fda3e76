package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// BenchmarkGetBeyondCache measures uniform gets over 30 million small keys, whose filters and indexes together
// exceed the block cache. Loading them takes minutes and 4 GB. Run it on one core, with -benchtime 200000x.
func BenchmarkGetBeyondCache(b *testing.B) {
	const keyCount, tenantCount, batchWrites, readerGets = 30_000_000, 4, 100, 16
	f := openOnDisk(b, Options{MemoryBytes: parcelEngineBytes})
	source := rand.NewChaCha8([32]byte{})
	random, noise, key := rand.New(source), make([]byte, 64+requestBytes), []byte{}
	makeKey := func(index int) (keyspace.TenantID, []byte) {
		key = fmt.Appendf(key[:0], "parcel/%012d", index/(tenantCount*batchWrites)*batchWrites+index%batchWrites)
		return keyspace.TenantID(1 + index/batchWrites%tenantCount), key
	}
	startCPU, _ := readProcessUsage(b)
	for index := 0; index < keyCount; {
		f.write(func(batch *Batch) {
			for end := index + batchWrites; index < end; index++ {
				tenant, key := makeKey(index)
				_, _ = source.Read(noise)
				batch.PutVersion(keyspace.ShardID(tenant), tenant, key, Version{Timestamp: hlc.Timestamp(index + 1), Value: noise[requestBytes:]}, keyspace.RequestID(noise))
			}
			batch.PutState(makeState(1, keyspace.FullSpan(), uint64(index)))
		})
		f.waitForBackgroundWork()
	}
	for f.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(time.Second)
	}
	f.SamplePendingWork()
	loadedCPU, _ := readProcessUsage(b)
	for b.Loop() {
		f.read(func(reader *Reader) {
			for range readerGets {
				tenant, key := makeKey(random.IntN(keyCount))
				if _, isFound, err := reader.Get(tenant, key, hlc.Max); !isFound {
					require.Fail(b, "Get found no version", "tenant %d, key %q, error %v", tenant, key, err)
				}
			}
		})
	}
	endCPU, _ := readProcessUsage(b)
	b.ReportMetric(float64((loadedCPU-startCPU).Microseconds())/float64(keyCount), "cpu-load-µs")
	b.ReportMetric(float64((endCPU-loadedCPU).Microseconds())/float64(b.N*readerGets), "get-µs")
}
