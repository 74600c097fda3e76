package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

func TestGetOfAnAbsentKeySkipsTheBlocksOfTheLastLevel(t *testing.T) {
	const keyCount = 40_000
	f := newFixture(t, Options{ManualFlush: true})
	f.write(func(batch *Batch) {
		for index := range keyCount {
			putVersion(batch, fmt.Sprintf("%06d", index), 1, make([]byte, 100))
		}
	})
	require.NoError(t, f.compactor.compactRanges(t.Context(), makeTagRange(tagVersion)))
	require.Positive(t, f.Metrics().Levels[6].TablesCount)
	countMisses := func(format string) int64 {
		initialCount := f.Metrics().BlockCache.Misses
		for index := 0; index < keyCount; index += 100 {
			f.get(fmt.Sprintf(format, index), 1)
		}
		return f.Metrics().BlockCache.Misses - initialCount
	}
	absentCount, presentCount := countMisses("%06d-absent"), countMisses("%06d")
	require.Less(t, 10*absentCount, presentCount)
}

func TestGetReadsNoFilterOfALastLevelFarAboveTheMemory(t *testing.T) {
	const memoryBytes, valueBytes = 64 << 10, 200
	f := newFixture(t, Options{ManualFlush: true, MemoryBytes: memoryBytes})
	f.write(func(batch *Batch) {
		for index := range 2 * maxFilteredTableFactor * memoryBytes / valueBytes {
			putVersion(batch, fmt.Sprintf("%06d", index), 1, makeNoise(hlc.Timestamp(index), valueBytes))
		}
	})
	require.NoError(t, f.compactor.compactRanges(t.Context(), makeTagRange(tagVersion)))
	f.get("000001-absent", 1)
	require.EqualValues(t, 1, f.Metrics().Filter.Hits)
	f.SamplePendingWork()
	f.get("000001-absent", 1)
	require.EqualValues(t, 1, f.Metrics().Filter.Hits)
}
