package mvcc

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	parcelTenantCount, parcelShardCount = 9000, 20
	// A worker's cycle has about this many writes, and gets that miss the cache of newest versions.
	parcelBatchWrites, parcelBatchGets = 12, 4
	// parcelScanBytes is what billing reads for each write that a replica applies.
	parcelScanBytes = 930
	// parcelEngineBytes is the engine's share of a node with 256 MiB.
	parcelEngineBytes = 112 << 20
)

// parcelLoad is what one node's engine sees of the parcel workload.
type parcelLoad struct {
	*fixture
	random     *rand.Rand
	noise, key []byte
	tenants    [parcelTenantCount + 1]parcelTenant
	states     [parcelShardCount + 1]*wire.ShardState
	clock      hlc.Timestamp
}

// parcelTenant has the parcels [oldest, end), and hotCount keys that are never deleted.
type parcelTenant struct{ oldest, end, hotCount int }

func newParcelLoad(f *fixture, keyCount int) *parcelLoad {
	source := rand.NewChaCha8([32]byte{})
	l := &parcelLoad{fixture: f, random: rand.New(source), noise: make([]byte, 4<<20)}
	_, _ = source.Read(l.noise)
	for shard := range l.states {
		l.states[shard] = makeState(keyspace.ShardID(shard), keyspace.FullSpan(), 0)
		for node := range uint64(3) {
			l.states[shard].Shard.Replicas = append(l.states[shard].Shard.Replicas, &wire.Replica{NodeId: node + 1, ReplicaId: node + 1})
		}
	}
	for id := keyspace.TenantID(1); id <= parcelTenantCount; id++ {
		count := int(float64(keyCount) * math.Log1p(1/float64(id)) / math.Log(parcelTenantCount+1))
		l.tenants[id] = parcelTenant{end: max(count*19/20, 3), hotCount: max(count/20, 1)}
		for number := -l.tenants[id].hotCount; number < l.tenants[id].end; number++ {
			f.write(func(batch *Batch) { l.putVersion(batch, id, number, false) })
		}
		l.waitForBackgroundWork()
	}
	return l
}

// drawRank returns a number in [1, count], with about the Zipf distribution of exponent 1.
func (l *parcelLoad) drawRank(count int) int {
	return int(math.Pow(float64(count+1), l.random.Float64()))
}

func (l *parcelLoad) drawTenant() keyspace.TenantID {
	return keyspace.TenantID(l.drawRank(parcelTenantCount))
}

// drawNumber returns a negative number for a hot key.
func (l *parcelLoad) drawNumber(tenant parcelTenant) int {
	if l.random.IntN(5) == 0 {
		return -l.drawRank(tenant.hotCount)
	}
	count := tenant.end - tenant.oldest
	return tenant.end - 1 - int(l.random.ExpFloat64()*0.1*float64(count))%count
}

func (l *parcelLoad) makeKey(number int) []byte {
	l.key = append(l.key[:0], "VF000000000000"...)
	if number < 0 {
		l.key[0], number = 'H', -number
	}
	for index := len(l.key) - 1; number > 0; index, number = index-1, number/10 {
		l.key[index] += byte(number % 10)
	}
	return l.key
}

func getParcelShard(tenant keyspace.TenantID) keyspace.ShardID {
	var encoded [keyspace.PrefixBytes]byte
	return keyspace.ShardID(1 + uint64(binary.BigEndian.Uint32(keyspace.AppendKey(encoded[:0], tenant, nil)))*parcelShardCount>>32)
}

func (l *parcelLoad) putVersion(batch *Batch, tenant keyspace.TenantID, number int, isDeleted bool) {
	l.clock++
	noise := l.noise[l.random.IntN(len(l.noise)/2):]
	version := Version{Timestamp: l.clock, Deleted: isDeleted}
	if !isDeleted {
		version.Value = noise[:min(int(1024*math.Exp(l.random.NormFloat64()-0.5)), 1<<20)]
	}
	batch.PutVersion(getParcelShard(tenant), tenant, l.makeKey(number), version, keyspace.RequestID(noise))
}

// runCycle commits one batch as a worker does, grouped by shard, and then reads.
func (l *parcelLoad) runCycle() {
	var tenantsByShard [parcelShardCount + 1][]keyspace.TenantID
	for range parcelBatchWrites {
		id := l.drawTenant()
		tenantsByShard[getParcelShard(id)] = append(tenantsByShard[getParcelShard(id)], id)
	}
	l.write(func(batch *Batch) {
		for shard, ids := range tenantsByShard {
			for _, id := range ids {
				switch tenant, percentile := &l.tenants[id], l.random.IntN(100); {
				case percentile >= 14:
					l.putVersion(batch, id, l.drawNumber(*tenant), false)
				case percentile >= 7 && tenant.end-tenant.oldest > 2:
					l.putVersion(batch, id, tenant.oldest, true)
					tenant.oldest++
				default:
					l.putVersion(batch, id, tenant.end, false)
					tenant.end++
				}
			}
			if len(ids) > 0 {
				l.states[shard].AppliedIndex, l.states[shard].Stamp = uint64(l.clock), uint64(l.clock)
				batch.PutState(l.states[shard])
			}
		}
	})
	l.read(func(reader *Reader) {
		for range parcelBatchGets {
			id := l.drawTenant()
			if _, isFound, err := reader.Get(id, l.makeKey(l.drawNumber(l.tenants[id])), l.clock); !isFound {
				require.Fail(l.t, "Get found no version", "tenant %d, key %q, error %v", id, l.key, err)
			}
		}
	})
}

// scanTenant returns the bytes that it has read.
func (l *parcelLoad) scanTenant(id keyspace.TenantID) (byteCount int) {
	l.read(func(reader *Reader) {
		items, _ := scanAll(l.t, reader, keyspace.TenantSpan(id), l.clock, 0)
		for _, item := range items {
			byteCount += len(item.Key) + len(item.Value)
		}
	})
	return byteCount
}

// waitForBackgroundWork keeps the tree as it is on a node that keeps up.
func (f *fixture) waitForBackgroundWork() {
	runtime.Gosched()
	for f.backlog.countUnflushedMemtables() > minUrgentMemtables {
		time.Sleep(time.Millisecond)
	}
}

// BenchmarkParcel measures the CPU time of a write with its share of gets, scans, sweeps, flushes and compactions, once the
// history is full. The first shape is that of bench/run.sh parcel. The second has the fleet's retained versions for each key.
// Run it on one core, with -benchtime 50000x.
func BenchmarkParcel(b *testing.B) {
	const sweepsPerRetention = 15
	for _, shape := range []struct {
		name      string
		keyCount  int
		retention hlc.Timestamp
	}{{"short-retention", 163_840, 280_000}, {"default-retention", 700_000, 420_000}} {
		b.Run(shape.name, func(b *testing.B) {
			load := newParcelLoad(openOnDisk(b, parcelEngineBytes), shape.keyCount)
			var peakDiskBytes uint64
			sweptAt, scanCredit, scannedTenant := load.clock, 0, keyspace.TenantID(0)
			runIteration := func() {
				load.runCycle()
				for scanCredit += parcelBatchWrites * parcelScanBytes; scanCredit > 0; scanCredit -= load.scanTenant(scannedTenant) {
					scannedTenant = 1 + (scannedTenant+6007)%parcelTenantCount
				}
				load.waitForBackgroundWork()
				if load.clock-sweptAt < shape.retention/sweepsPerRetention {
					return
				}
				sweptAt, peakDiskBytes = load.clock, max(peakDiskBytes, load.Metrics().DiskSpaceUsage())
				for shard := range keyspace.ShardID(parcelShardCount + 1) {
					load.sweepAll(shard, keyspace.FullSpan(), load.clock-min(shape.retention, load.clock))
				}
				load.SampleBacklog()
				require.NoError(b, load.ReclaimSpace(context.Background()))
			}
			for end := load.clock + shape.retention*5/4; load.clock < end; {
				runIteration()
			}
			startCPU, startBytes := readProcessUsage(b)
			for b.Loop() {
				runIteration()
			}
			writeCount := float64(b.N * parcelBatchWrites)
			endCPU, endBytes := readProcessUsage(b)
			b.ReportMetric(float64((endCPU-startCPU).Microseconds())/writeCount, "cpu-µs")
			b.ReportMetric(float64(endBytes-startBytes)/writeCount/1024, "write-amp")
			b.ReportMetric(float64(peakDiskBytes)/1024/(float64(shape.keyCount)+float64(shape.retention)), "peak-space-amp")
		})
	}
}
