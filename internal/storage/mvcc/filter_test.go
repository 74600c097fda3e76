package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
