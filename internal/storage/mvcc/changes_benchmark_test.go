package mvcc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// BenchmarkListChanges finds 1,000 scattered overwrites among 10 million keys, as they move down Pebble's levels, by ListChanges and by a scan.
// It also reports the CPU time of the load and the size of the tables' indexes. Run it with -benchtime 10x.
func BenchmarkListChanges(b *testing.B) {
	const keyCount, changeCount, batchWrites, valueBytes = 10_000_000, 1000, 100, 64
	f := openOnDisk(b, Options{MemoryBytes: parcelEngineBytes})
	source := rand.NewChaCha8([32]byte{})
	random, noise := rand.New(source), make([]byte, valueBytes+requestBytes)
	clock := hlc.Timestamp(1_800_000_000_000 << hlc.LogicalBits)
	putKey := func(batch *Batch, index int) {
		_, _ = source.Read(noise)
		clock += 1 << (hlc.LogicalBits - 4)
		batch.PutVersion(testShard, testTenant, fmt.Appendf(nil, "parcel/%012d", index), Version{Timestamp: clock, Value: noise[requestBytes:]}, keyspace.RequestID(noise))
	}
	compact := func() {
		keys := makeTagRange(tagVersion)
		require.NoError(b, f.Flush())
		require.NoError(b, f.db.Compact(context.Background(), keys.start, keys.end, false))
	}
	startCPU, _ := readProcessUsage(b)
	for index := 0; index < keyCount; f.waitForBackgroundWork() {
		f.write(func(batch *Batch) {
			for end := index + batchWrites; index < end; index++ {
				putKey(batch, index)
			}
		})
	}
	compact()
	loadedCPU, _ := readProcessUsage(b)
	options := ChangeOptions{Since: clock, Until: hlc.Max}
	scanOptions := ScanOptions{Since: clock, At: clock}
	startedAt := time.Now()
	f.scanWithChecksums(keyspace.TenantSpan(testTenant), scanOptions)
	uncachedTime := time.Since(startedAt)
	f.write(func(batch *Batch) {
		for index := range changeCount {
			putKey(batch, index*(keyCount/changeCount)+random.IntN(keyCount/changeCount))
		}
	})
	for _, phase := range []struct {
		name    string
		prepare func()
	}{{"memtable", func() {}}, {"flushed", func() { require.NoError(b, f.Flush()) }}, {"compacted", compact}} {
		phase.prepare()
		b.Run(phase.name, func(b *testing.B) {
			var slowest time.Duration
			for b.Loop() {
				start := time.Now()
				f.read(func(reader *Reader) {
					changes, _ := listAllChanges(b, reader, keyspace.FullSpan(), options)
					require.Len(b, changes, changeCount)
				})
				slowest = max(slowest, time.Since(start))
			}
			b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
			b.ReportMetric(float64((loadedCPU-startCPU).Microseconds())/keyCount, "cpu-load-µs")
			b.ReportMetric(float64(f.sumIndexBytes())/keyCount, "index-B/key")
		})
		b.Run(phase.name+"-checksums", func(b *testing.B) {
			for scanOptions.At = clock; b.Loop(); {
				items, _, _ := f.scanWithChecksums(keyspace.TenantSpan(testTenant), scanOptions)
				require.Len(b, items, changeCount)
			}
			b.ReportMetric(uncachedTime.Seconds()*1000, "uncached-ms")
		})
	}
}

func (f *fixture) sumIndexBytes() (byteCount uint64) {
	levels, err := f.db.SSTables(pebble.WithProperties())
	require.NoError(f.t, err)
	for _, table := range slices.Concat(levels...) {
		byteCount += table.Properties.IndexSize
	}
	return byteCount
}
