package raftlog

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	benchmarkEntryBytes = 1024
	// benchmarkTruncateBytes of entries are written between two truncations, and before the timing starts.
	benchmarkTruncateBytes = 48 << 20
)

// benchmarkedLog is the work of a node's log: append to each group, sync, and now and then truncate.
type benchmarkedLog interface {
	appendEntries(id GroupID, state HardState, entries []*raftpb.Entry)
	sync() error
	truncate() error
}

type segmentLog struct {
	log        *Log
	isRecycled bool
}

func (s segmentLog) appendEntries(id GroupID, state HardState, entries []*raftpb.Entry) {
	group := s.log.OpenGroup(id)
	group.Append(&state, entries)
	group.Release(state.Commit)
}

func (s segmentLog) sync() error {
	_, err := s.log.Sync()
	return err
}

func (s segmentLog) truncate() (err error) {
	if s.isRecycled {
		_, err = s.log.Truncate(allowAll, 0)
	}
	return err
}

func openSegmentLog(b *testing.B, fs vfs.FS, isRecycled bool) segmentLog {
	log, err := Open(b.TempDir(), Options{FS: fs})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	return segmentLog{log, isRecycled}
}

func BenchmarkRecycledSegments(b *testing.B) {
	runBatchSizes(b, func(b *testing.B) benchmarkedLog { return openSegmentLog(b, vfs.Default, true) })
}

func BenchmarkNewSegments(b *testing.B) {
	runBatchSizes(b, func(b *testing.B) benchmarkedLog { return openSegmentLog(b, vfs.Default, false) })
}

func runBatchSizes(b *testing.B, open func(*testing.B) benchmarkedLog) {
	b.Run("4KiB", func(b *testing.B) { measureSyncs(b, open(b), 3, 1) })
	b.Run("256KiB", func(b *testing.B) { measureSyncs(b, open(b), 16, 15) })
}

func readUsage(b *testing.B) (cpuNanoseconds, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano(), usage.Oublock * 512
}

// measureSyncs times batches of entryCount entries in each of groupCount groups.
func measureSyncs(b *testing.B, log benchmarkedLog, groupCount, entryCount int) {
	data := makeEntry(1, 1, benchmarkEntryBytes).Data
	var lastIndex uint64
	var untruncatedBytes int
	writeBatch := func(entryCount int) {
		entries := make([]*raftpb.Entry, entryCount) // The groups share them, to keep allocation out of the figures.
		state := HardState{Term: 1, Commit: lastIndex}
		for offset := range entries {
			lastIndex++
			entries[offset] = &raftpb.Entry{Index: new(lastIndex), Term: &state.Term, Data: data}
		}
		for shard := range keyspace.ShardID(groupCount) {
			log.appendEntries(GroupID{shard, 1}, state, entries)
		}
		require.NoError(b, log.sync())
		if untruncatedBytes += groupCount * entryCount * benchmarkEntryBytes; untruncatedBytes >= benchmarkTruncateBytes {
			untruncatedBytes = 0
			require.NoError(b, log.truncate())
		}
	}
	for range 2 * benchmarkTruncateBytes / (groupCount * 16 * benchmarkEntryBytes) {
		writeBatch(16)
	}

	var latencies []time.Duration
	startCPU, startBytes := readUsage(b)
	for b.Loop() {
		start := time.Now()
		writeBatch(entryCount)
		latencies = append(latencies, time.Since(start))
	}
	endCPU, endBytes := readUsage(b)
	slices.Sort(latencies)
	totalEntries := float64(b.N * groupCount * entryCount)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(endCPU-startCPU)/totalEntries, "cpu-ns/entry")
	b.ReportMetric(float64(endBytes-startBytes)/totalEntries, "written-B/entry")
}

func BenchmarkOpenEmpty(b *testing.B) {
	for b.Loop() {
		log, err := Open(b.TempDir(), Options{})
		require.NoError(b, err)
		require.NoError(b, log.Close())
	}
}

// BenchmarkRecovery opens a log of 4,000 groups with 64 entries each.
func BenchmarkRecovery(b *testing.B) {
	directory := b.TempDir()
	log, err := Open(directory, Options{})
	require.NoError(b, err)
	for index := range uint64(64) {
		entries := []*raftpb.Entry{makeEntry(index+1, 1, benchmarkEntryBytes)}
		for shard := range keyspace.ShardID(4000) {
			log.OpenGroup(GroupID{shard, 1}).Append(nil, entries)
		}
		syncLog(b, log)
	}
	b.SetBytes(64 * 4000 * benchmarkEntryBytes)
	require.NoError(b, log.Close())
	for b.Loop() {
		log, err := Open(directory, Options{})
		require.NoError(b, err)
		require.NoError(b, log.Close())
	}
}
