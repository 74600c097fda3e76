package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestRescanResumesAfterRestartAndRemovesTombstoneLast(t *testing.T) {
	t.Parallel()
	const rightShard, entryCount = testShard + 1, 2*maxRescanEntries + 100
	const appliedTimestamp = entryCount + 1
	f := newFixture(t, Options{ManualFlush: true})
	span := keyspace.TenantSpan(testTenant)
	f.write(func(batch *Batch) {
		for timestamp := range hlc.Timestamp(entryCount) {
			putVersion(batch, "hot", timestamp+1, []byte("old"))
			putVersion(batch, fmt.Sprint("key", timestamp), timestamp+1, []byte("live"))
		}
		putVersion(batch, "hot", appliedTimestamp, nil)
		batch.SplitShard(testShard, makeState(rightShard, span, 0).Shard, appliedTimestamp)
	})
	require.Zero(t, f.sweepAll(rightShard, span, appliedTimestamp-1))
	var removedCount int
	for f.EstimateUnsweptWrites(rightShard) > 0 {
		sweep, err := f.PlanSweep(rightShard, span, appliedTimestamp, nil)
		require.NoError(t, err)
		stepCount := f.commitSweep(sweep)
		require.LessOrEqual(t, stepCount, maxRescanEntries+1)
		removedCount += stepCount
		require.Nil(t, f.get("hot", appliedTimestamp), "a deleted value reappeared")
		f.restart()
	}
	require.Equal(t, entryCount+1, removedCount)
	require.Equal(t, entryCount, f.countKeys(makeTagRange(tagVersion)))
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
