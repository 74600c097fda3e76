package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestMeasureSizeCountsLiveAndDeletedEntriesTowardsItsLimit(t *testing.T) {
	t.Parallel()
	const versionCount, valueBytes = 200, 1000
	f := newFixture(t, Options{ManualFlush: true})
	f.write(func(batch *Batch) {
		for timestamp := range hlc.Timestamp(versionCount) {
			putVersion(batch, "key", timestamp+1, make([]byte, valueBytes))
		}
	})
	checkSize := func(maxStepCount, expectedCount int, isCompleteExpected bool) {
		t.Helper()
		sizeBytes, isComplete, err := f.MeasureSize(keyspace.FullSpan(), maxStepCount)
		require.NoError(t, err)
		require.Equal(t, isCompleteExpected, isComplete)
		require.InEpsilon(t, expectedCount*valueBytes, sizeBytes, 0.2)
	}
	checkSize(10*versionCount, versionCount, true)
	checkSize(versionCount/4, versionCount/4, false)

	f.sweepAll(testShard, keyspace.FullSpan(), versionCount)
	checkSize(10*versionCount, 1, true)
	checkSize(versionCount/4, 1, false)
}
