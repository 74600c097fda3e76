package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestSweepFindsGarbageAmongInserts(t *testing.T) {
	const keyCount, garbageInterval = 1000, 50
	f := newFixture(t, Options{ManualFlush: true})
	for index := garbageInterval; index < keyCount; index += 2 * garbageInterval {
		f.put(formatTestKey(index), 1, testValue)
	}
	f.sweepAll(testShard, keyspace.FullSpan(), 1)
	f.restart() // The predecessors are forgotten.
	for index := range keyCount {
		value := testValue
		if index%(2*garbageInterval) == 0 {
			value = nil
		}
		f.put(formatTestKey(index), hlc.Timestamp(index+2), value)
	}
	// A write above the watermark precedes the version that the sweep looks for.
	f.put(formatTestKey(3*garbageInterval), keyCount+2, testValue)
	require.Equal(t, keyCount/garbageInterval, f.sweepAll(testShard, keyspace.FullSpan(), keyCount+1))
}

func TestSweepStepsOverAdjacentInserts(t *testing.T) {
	const keyCount = 1000
	f := newFixture(t, Options{ManualFlush: true})
	var writes []indexedWrite
	for index := range keyCount {
		f.put(formatTestKey(index), 1, testValue)
		writes = append(writes, indexedWrite{seekKey: appendSeekSuffix(appendPrefix(nil, tagVersion, testTenant, []byte(formatTestKey(index))), 1)})
	}
	f.read(func(reader *Reader) {
		require.NoError(t, (&Sweep{engine: f.Engine, span: keyspace.FullSpan()}).planKeys(reader.iterator, writes))
		require.Equal(t, minInsertRun, reader.iterator.Stats().ForwardSeekCount[0])
	})
}
