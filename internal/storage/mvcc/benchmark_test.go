package mvcc

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// overwriteLoad writes incompressible values to one shard: 86% overwrites, 7% inserts and 7% deletes
// of the oldest key. A fifth of the accesses are Zipf-distributed, and the rest favour recent keys.
type overwriteLoad struct {
	*fixture
	random         *rand.Rand
	zipf           *rand.Zipf
	noise, key     []byte
	valueBytes     int
	oldest, newest int
	clock          hlc.Timestamp
}

func newOverwriteLoad(f *fixture, keyCount, valueBytes int) *overwriteLoad {
	source := rand.NewChaCha8([32]byte{})
	l := &overwriteLoad{fixture: f, random: rand.New(source), noise: make([]byte, 8<<20), valueBytes: valueBytes}
	l.zipf = rand.NewZipf(l.random, 1.01, 1, uint64(keyCount/10))
	_, _ = source.Read(l.noise)
	for l.newest < keyCount {
		f.write(func(batch *Batch) {
			for range 100 {
				l.newest++
				l.putVersion(batch, l.newest, false)
			}
		})
	}
	return l
}

func (l *overwriteLoad) makeKey(number int) (keyspace.TenantID, []byte) {
	l.key = fmt.Appendf(l.key[:0], "parcel/%012d", number)
	return keyspace.TenantID(1 + number%64), l.key
}

func (l *overwriteLoad) drawKeyNumber() int {
	if l.random.IntN(5) == 0 {
		return -int(l.zipf.Uint64())
	}
	return l.newest - int(l.random.Float64()*l.random.Float64()*float64(l.newest-l.oldest))
}

func (l *overwriteLoad) putVersion(batch *Batch, number int, isDeleted bool) {
	l.clock++
	tenant, key := l.makeKey(number)
	value := l.noise[l.random.IntN(len(l.noise)-l.valueBytes):][:l.valueBytes]
	var request keyspace.RequestID
	copy(request[:], value)
	batch.PutVersion(testShard, tenant, key, Version{Timestamp: l.clock, Deleted: isDeleted, Value: value}, request)
}

func (l *overwriteLoad) writeBatch(writeCount int) {
	l.write(func(batch *Batch) {
		for range writeCount {
			switch percentile := l.random.IntN(100); {
			case percentile < 7:
				l.newest++
				l.putVersion(batch, l.newest, false)
			case percentile < 14:
				l.oldest++
				l.putVersion(batch, l.oldest, true)
			default:
				l.putVersion(batch, l.drawKeyNumber(), false)
			}
		}
		batch.PutState(makeState(testShard, keyspace.FullSpan(), uint64(l.clock)))
	})
}

func (l *overwriteLoad) readBatch(readCount int) {
	l.read(func(reader *Reader) {
		for range readCount {
			tenant, key := l.makeKey(l.drawKeyNumber())
			if _, _, err := reader.Get(tenant, key, l.clock); err != nil {
				require.NoError(l.t, err)
			}
		}
	})
}

func openOnDisk(b *testing.B, options Options) *fixture {
	options.Logger = slog.New(slog.DiscardHandler)
	engine, err := Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	return &fixture{Engine: engine, t: b}
}

func readProcessUsage(b *testing.B) (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// BenchmarkOverwrites measures the steady state of writes, one read for each write, and sweeps.
// One iteration is 16 writes. Run it with -benchtime 30000x.
func BenchmarkOverwrites(b *testing.B) {
	const batchWrites, retainedBytes = 16, 200 << 20
	for _, size := range []struct{ keyCount, valueBytes int }{{200_000, 1024}, {60_000, 6656}} {
		b.Run(fmt.Sprintf("value=%d", size.valueBytes), func(b *testing.B) {
			load := newOverwriteLoad(openOnDisk(b, Options{}), size.keyCount, size.valueBytes)
			retention := hlc.Timestamp(retainedBytes / size.valueBytes)
			var writeTime, readTime, sweepTime time.Duration
			measure := func(total *time.Duration, work func()) {
				start := time.Now()
				work()
				*total += time.Since(start)
			}
			startCPU, startBytes := readProcessUsage(b)
			for iteration := 1; b.Loop(); iteration++ {
				measure(&writeTime, func() { load.writeBatch(batchWrites) })
				measure(&readTime, func() { load.readBatch(batchWrites) })
				if iteration%1000 == 0 {
					measure(&sweepTime, func() { load.sweepAll(testShard, keyspace.FullSpan(), load.clock-min(retention, load.clock)) })
					require.NoError(b, load.ReclaimSpace(context.Background()))
				}
			}
			writeCount := float64(b.N * batchWrites)
			endCPU, endBytes := readProcessUsage(b)
			for unit, total := range map[string]time.Duration{
				"write-µs": writeTime, "get-µs": readTime, "sweep-µs": sweepTime, "total-cpu-µs": endCPU - startCPU,
			} {
				b.ReportMetric(float64(total.Microseconds())/writeCount, unit)
			}
			b.ReportMetric(float64(endBytes-startBytes)/writeCount/float64(size.valueBytes), "write-amp")
			b.ReportMetric(float64(load.Metrics().DiskSpaceUsage())/float64(size.keyCount*size.valueBytes+retainedBytes), "space-amp")
		})
	}
}

func BenchmarkGetHotKey(b *testing.B) {
	for _, versionCount := range []hlc.Timestamp{1, 100_000} {
		b.Run(fmt.Sprintf("versions=%d", versionCount), func(b *testing.B) {
			f := openOnDisk(b, Options{})
			for timestamp := range versionCount {
				f.put("hot", timestamp+1, make([]byte, 1024))
			}
			f.sweepAll(testShard, keyspace.FullSpan(), versionCount/2)
			for b.Loop() {
				reader := f.NewReader()
				if _, isFound, err := reader.Get(testTenant, []byte("hot"), hlc.Max); !isFound || reader.Close() != nil {
					b.Fatal("Get found no version or Close failed:", err)
				}
			}
		})
	}
}

func BenchmarkScan(b *testing.B) {
	load := newOverwriteLoad(openOnDisk(b, Options{}), 200_000, 1024)
	for range 2000 {
		load.writeBatch(100)
	}
	require.NoError(b, load.Flush())
	var byteCount int64
	for b.Loop() {
		load.read(func(reader *Reader) {
			items, _ := scanAll(b, reader, keyspace.TenantSpan(keyspace.TenantID(1+load.random.IntN(64))), hlc.Max, 0)
			byteCount += int64(len(items) * load.valueBytes)
		})
	}
	b.SetBytes(byteCount / int64(b.N))
}
