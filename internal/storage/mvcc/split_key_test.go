package mvcc

import (
	"fmt"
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

func TestFindSplitKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		keyCounts []int
		expected  keyspace.Key
	}{
		"no key":                  {nil, nil},
		"one key":                 {[]int{1}, nil},
		"two keys":                {[]int{2}, keyspace.MakeKey(0, []byte("\x00001"))},
		"near tenant boundary":    {[]int{40, 60}, keyspace.MakeKey(1, nil)},
		"distant tenant boundary": {[]int{10, 90}, keyspace.MakeKey(1, []byte("\x00040"))},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.write(func(batch *Batch) {
				for tenant, keyCount := range test.keyCounts {
					for index := range 2 * keyCount {
						version := Version{Timestamp: hlc.Timestamp(index + 1), Value: make([]byte, 1000)}
						batch.PutVersion(testShard, keyspace.TenantID(tenant), fmt.Appendf(nil, "\x00%03d", index/2), version, keyspace.RequestID{})
					}
				}
			})
			require.NoError(t, f.Flush())
			splitKey, err := f.FindSplitKey(keyspace.FullSpan())
			require.NoError(t, err)
			require.Equal(t, test.expected, splitKey)
		})
	}
}

func TestLongSplitKeyIsCut(t *testing.T) {
	t.Parallel()
	for commonBytes, expectedBytes := range map[int]int{0: keptSplitKeyBytes, 100: 101} {
		f := newFixture(t, Options{})
		keys := [][]byte{make([]byte, 4000), make([]byte, 4000)}
		keys[1][commonBytes] = 1
		f.write(func(batch *Batch) {
			for _, key := range keys {
				batch.PutVersion(testShard, 1, key, Version{Timestamp: 1}, keyspace.RequestID{})
			}
		})
		require.NoError(t, f.Flush())
		splitKey, err := f.FindSplitKey(keyspace.FullSpan())
		require.NoError(t, err)
		require.Equal(t, keyspace.MakeKey(1, keys[1][:expectedBytes]), splitKey)
	}
}
