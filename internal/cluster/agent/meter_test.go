package agent

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

const meteredSplitBytes, largeValueBytes = 1 << 20, 64 << 10

func formatMeteredKey(index int) []byte { return fmt.Appendf(nil, "key-%05d", index) }

// measureFirstKeys flushes keyCount values, and returns the load of a shard with the first shardKeyCount of them.
func measureFirstKeys(t *testing.T, shardKeyCount, keyCount, valueBytes int) meteredLoad {
	engine, err := mvcc.Open("engine", mvcc.Options{FS: vfs.NewMem(), ManualFlush: true, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	batch := engine.NewBatch()
	for index := range keyCount {
		batch.PutVersion(1, 1, formatMeteredKey(index), mvcc.Version{Timestamp: 1, Value: make([]byte, valueBytes)}, keyspace.RequestID{})
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, engine.Flush())
	shard, span := &shardMeter{}, keyspace.UserSpan(1, nil, formatMeteredKey(shardKeyCount))
	newMeter(&Config{Engine: engine}).updateSize(shard, span, meteredSplitBytes, startTime)
	return shard.current
}

func TestShardSplitsOnlyIfItsEntriesExceedTheSplitSize(t *testing.T) {
	for name, test := range map[string]struct {
		shardKeyCount, valueBytes int
		isSplitExpected           bool
	}{
		"two large values":            {2, largeValueBytes, false},
		"just below the split size":   {15, largeValueBytes, false},
		"just above the split size":   {17, largeValueBytes, true},
		"too many entries to measure": {4 * maxMeasuredEntries, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			load := measureFirstKeys(t, test.shardKeyCount, test.shardKeyCount+50, test.valueBytes)
			require.Equal(t, test.isSplitExpected, load.sizeSplitKey != nil)
		})
	}
}

func TestSmallShardBesideLargeValuesIsSmallEnoughToMerge(t *testing.T) {
	load := measureFirstKeys(t, 1, 50, largeValueBytes)
	require.Less(t, load.sizeBytes, uint64(meteredSplitBytes/4))
}

// countingEngine has a span of entryCount entries and measuredBytes. It counts the calls of MeasureSize.
type countingEngine struct {
	scriptedEngine
	measuredBytes                uint64
	entryCount, measurementCount int
}

func (e *countingEngine) MeasureSize(_ keyspace.Span, maxStepCount int) (uint64, bool, error) {
	e.measurementCount++
	return e.measuredBytes, e.entryCount <= maxStepCount, nil
}

func TestOverestimatedShardWithManyEntriesSplitsOnlyAfterItHasGrown(t *testing.T) {
	const splitMiB = 64
	engine, shard, now := &countingEngine{entryCount: 2 * maxMeasuredEntries}, &shardMeter{}, startTime
	m := newMeter(&Config{Engine: engine})
	for _, step := range []struct {
		name                                   string
		estimatedMiB, measuredMiB, expectedMiB uint64
		measurementCount                       int
	}{
		{"after a merge", 200, 10, 10, 2},
		{"unchanged", 200, 10, 10, 2},
		{"after the neighbours' values are deleted", 10, 10, 10, 3},
		{"after growth", 70, 70, 70, 5},
	} {
		engine.measuredBytes = step.measuredMiB << 20
		for engine.sizes = slices.Repeat([]uint64{step.estimatedMiB << 20}, sizeWindow); len(engine.sizes) > 0; now = now.Add(MeasureInterval) {
			m.updateSize(shard, keyspace.FullSpan(), splitMiB<<20, now)
		}
		require.Equal(t, step.expectedMiB<<20, shard.current.sizeBytes, step.name)
		require.Equal(t, step.expectedMiB > splitMiB, shard.current.sizeSplitKey != nil, step.name)
		require.Equal(t, step.measurementCount, engine.measurementCount, step.name)
	}
}

// scriptedEngine returns its sizes in turn.
type scriptedEngine struct{ sizes []uint64 }

func (e *scriptedEngine) EstimateSize(keyspace.Span) (size uint64, err error) {
	size, e.sizes = e.sizes[0], e.sizes[1:]
	return size, nil
}

func (*scriptedEngine) MeasureSize(keyspace.Span, int) (uint64, bool, error) { return 0, false, nil }

func (*scriptedEngine) FindSplitKey(keyspace.Span) (keyspace.Key, error) {
	return keyspace.MakeKey(1, nil), nil
}

func TestOnlyALastingSizeSplitsAShard(t *testing.T) {
	engine, shard := &scriptedEngine{sizes: []uint64{60, 66, 130, 56, 101, 110}}, &shardMeter{}
	for m := newMeter(&Config{Engine: engine}); len(engine.sizes) > 0; {
		require.Nil(t, shard.current.sizeSplitKey)
		require.LessOrEqual(t, shard.current.sizeBytes, uint64(66))
		m.updateSize(shard, keyspace.FullSpan(), 100, startTime)
	}
	require.NotNil(t, shard.current.sizeSplitKey)
}

// indivisibleEngine has no split key, and counts the searches for one.
type indivisibleEngine struct {
	scriptedEngine
	searchCount int
}

func (e *indivisibleEngine) FindSplitKey(keyspace.Span) (keyspace.Key, error) {
	e.searchCount++
	return nil, nil
}

func TestShardWithoutASplitKeyIsSearchedAgainOnlyAfterItHasGrown(t *testing.T) {
	engine, shard := &indivisibleEngine{}, &shardMeter{}
	m := newMeter(&Config{Engine: engine})
	for _, step := range []struct {
		sizeBytes   uint64
		searchCount int
	}{{1000, 1}, {1100, 1}, {1200, 2}, {500, 2}, {600, 3}, {100, 3}, {101, 4}} {
		for engine.sizes = slices.Repeat([]uint64{step.sizeBytes}, 2*sizeWindow); len(engine.sizes) > 0; {
			m.updateSize(shard, keyspace.FullSpan(), 100, startTime)
		}
		require.Equal(t, step.searchCount, engine.searchCount, "at %d bytes", step.sizeBytes)
	}
}
