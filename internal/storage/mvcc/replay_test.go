package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// replayLog applies the log's entries from firstIndex on, which putLogged has written at the timestamps of their indexes.
func (f *fixture) replayLog(firstIndex uint64) {
	group := f.openGroup()
	lastIndex, _ := group.LastIndex()
	entries, err := group.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	require.NoError(f.t, err)
	for _, entry := range entries {
		f.write(func(batch *Batch) {
			putAtLocation(batch, formatTestKey(int(entry.GetIndex())), hlc.Timestamp(entry.GetIndex()), entry.Data, group.LocateData(entry))
		})
	}
}

func TestReplayCopiesNoLargeValue(t *testing.T) {
	const valueCount = 100
	f := newFixture(t, Options{ManualFlush: true})
	require.NoError(t, f.Flush())
	for index := 1; index <= valueCount; index++ {
		f.putLogged(formatTestKey(index), hlc.Timestamp(index))
	}
	f.crash()
	f.replayLog(1)
	require.Equal(t, valueCount, f.countSeparated())
	require.Less(t, f.compactor.countDeferredBytes(), uint64(valueCount*testValueBytes/10))
	f.sealSegments()
	f.overwriteSpares()
	require.Equal(t, valueCount, f.countIntactValues())
}

func TestSegmentWithTwoLinksIsNotRecycled(t *testing.T) {
	f := newFixture(t, eagerOptions)
	for index := 1; index <= 7; index++ {
		f.putLogged(formatTestKey(index), hlc.Timestamp(index))
	}
	f.logValue(makeNoise(8, testValueBytes))
	f.restart() // A crash would copy the files, and so separate the links.
	f.replayLog(8)
	require.Len(t, f.listValueFiles(), 2)
	f.put(formatTestKey(8), 9, nil)
	f.sweepAll(testShard, keyspace.FullSpan(), 9)
	f.sealSegments()
	f.valueFiles.Retire([]valuefile.ID{f.valueFiles.ListSealed()[1].ID})
	_, err := f.valueFiles.FreeRetired(math.MaxInt64)
	require.NoError(t, err)
	f.overwriteSpares()
	require.Equal(t, 7, f.countIntactValues())
}
