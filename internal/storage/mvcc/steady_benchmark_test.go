package mvcc

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// zipfLoad overwrites Zipf-distributed keys of several shards with incompressible values.
type zipfLoad struct {
	*fixture
	random               *rand.Rand
	zipf                 *rand.Zipf
	noise, key           []byte
	keyCount, valueBytes int
	clock                hlc.Timestamp
}

const zipfShardCount = 16

// makeKey scatters the ranks over the key space. Each shard holds one tenant.
func (l *zipfLoad) makeKey(rank uint64) (keyspace.ShardID, []byte) {
	hash := bits.RotateLeft64(rank*0x9e3779b97f4a7c15, 32)
	l.key = binary.BigEndian.AppendUint64(append(l.key[:0], "user/key/"...), hash)
	return keyspace.ShardID(1 + hash%zipfShardCount), l.key
}

// writeBatch commits writeCount writes as a worker does: grouped by shard, each group with its state.
func (l *zipfLoad) writeBatch(writeCount int, drawRank func() uint64) {
	var ranksByShard [zipfShardCount + 1][]uint64
	for range writeCount {
		rank := drawRank()
		shard, _ := l.makeKey(rank)
		ranksByShard[shard] = append(ranksByShard[shard], rank)
	}
	l.write(func(batch *Batch) {
		for shard, ranks := range ranksByShard {
			for _, rank := range ranks {
				l.clock++
				_, key := l.makeKey(rank)
				value := l.noise[l.random.IntN(len(l.noise)-l.valueBytes):][:l.valueBytes]
				batch.PutVersion(keyspace.ShardID(shard), keyspace.TenantID(shard), key, Version{Timestamp: l.clock, Value: value}, keyspace.RequestID(value))
			}
			if len(ranks) > 0 {
				batch.PutState(makeState(keyspace.ShardID(shard), keyspace.TenantSpan(keyspace.TenantID(shard)), uint64(l.clock)))
			}
		}
	})
}

// BenchmarkSteadyState measures the CPU time of a write, with its flush, sweep and compactions, once
// the history is full. One iteration is 64 writes: use -benchtime 16000x, or 3000x for large values.
// Afterwards it times uniformly distributed reads.
func BenchmarkSteadyState(b *testing.B) {
	const batchWrites, retainedBytes, sweepsPerRetention = 64, 1 << 30, 16
	for _, size := range []struct{ keyCount, valueBytes int }{{200_000, 1024}, {50_000, 6656}} {
		b.Run(fmt.Sprintf("value=%d", size.valueBytes), func(b *testing.B) {
			source := rand.NewChaCha8([32]byte{})
			load := &zipfLoad{fixture: openOnDisk(b, 1<<30), random: rand.New(source), noise: make([]byte, 1<<20), keyCount: size.keyCount, valueBytes: size.valueBytes}
			load.zipf = rand.NewZipf(load.random, 1.001, 1, uint64(size.keyCount-1))
			_, _ = source.Read(load.noise)
			retention := hlc.Timestamp(retainedBytes / size.valueBytes)
			for rank := uint64(0); rank < uint64(size.keyCount); {
				load.writeBatch(batchWrites, func() uint64 { rank++; return rank - 1 })
			}
			var sweptAt hlc.Timestamp
			var peakDiskBytes uint64
			runIteration := func() {
				load.writeBatch(batchWrites, load.zipf.Uint64)
				if load.clock-sweptAt < retention/sweepsPerRetention {
					return
				}
				sweptAt, peakDiskBytes = load.clock, max(peakDiskBytes, load.Metrics().DiskSpaceUsage())
				for shard := range keyspace.ShardID(zipfShardCount + 1) {
					load.sweepAll(shard, keyspace.TenantSpan(keyspace.TenantID(shard)), load.clock-min(retention, load.clock))
				}
				require.NoError(b, load.ReclaimSpace(context.Background()))
			}
			for load.clock < hlc.Timestamp(size.keyCount)+retention {
				runIteration()
			}
			startCPU, startBytes := readProcessUsage(b)
			for b.Loop() {
				runIteration()
			}
			writeCount := float64(b.N * batchWrites)
			endCPU, endBytes := readProcessUsage(b)
			b.ReportMetric(float64((endCPU-startCPU).Microseconds())/writeCount, "cpu-µs")
			b.ReportMetric(float64(endBytes-startBytes)/writeCount/float64(size.valueBytes), "write-amp")
			b.ReportMetric(float64(peakDiskBytes)/float64(size.keyCount*size.valueBytes+retainedBytes), "peak-space-amp")
			for load.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(50 * time.Millisecond)
			}
			b.ReportMetric(load.measureGet(), "first-get-µs")
			load.measureGet()
			b.ReportMetric(load.measureGet(), "get-µs")
			b.ReportMetric(load.measureScan(), "first-scan-MB/s")
			b.ReportMetric(load.measureScan(), "scan-MB/s")
		})
	}
}

// measureGet returns the mean duration of a Get in microseconds, with eight reads for each Reader.
func (l *zipfLoad) measureGet() float64 {
	const readerCount, readsPerReader = 2500, 8
	start := time.Now()
	for range readerCount {
		l.read(func(reader *Reader) {
			for range readsPerReader {
				shard, key := l.makeKey(l.random.Uint64N(uint64(l.keyCount)))
				if _, isFound, err := reader.Get(keyspace.TenantID(shard), key, l.clock); !isFound {
					require.Fail(l.t, "Get found no version", "key %q, error %v", key, err)
				}
			}
		})
	}
	return float64(time.Since(start).Microseconds()) / (readerCount * readsPerReader)
}

// measureScan returns the rate of a scan of all shards in MB/s.
func (l *zipfLoad) measureScan() float64 {
	start := time.Now()
	for tenant := range keyspace.TenantID(zipfShardCount + 1) {
		l.read(func(reader *Reader) { scanAll(l.t, reader, keyspace.TenantSpan(tenant), l.clock, 0) })
	}
	return float64(l.keyCount*l.valueBytes) / float64(time.Since(start).Microseconds())
}
