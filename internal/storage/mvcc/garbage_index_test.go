package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestSmallBatchesShareRecords(t *testing.T) {
	const writeCount = 100
	f := newFixture(t, Options{ManualFlush: true})
	for timestamp := range hlc.Timestamp(writeCount) {
		f.put("key", timestamp+1, testValue)
	}
	require.Less(t, f.countKeys(makeTagRange(tagGarbage)), writeCount/5)
	// Each watermark is within some record, and a restart must find the remainder of that.
	for watermark := hlc.Timestamp(2); watermark <= writeCount; watermark++ {
		require.Equal(t, 1, f.sweepAll(testShard, keyspace.FullSpan(), watermark), "watermark %d", watermark)
		if watermark%7 == 0 {
			f.restart()
		}
		require.EqualValues(t, writeCount-watermark, f.EstimateUnsweptWrites(testShard))
	}
	require.Zero(t, f.countKeys(makeTagRange(tagGarbage)))
}

func TestWriteBetweenPlanAndCommitOfSweepIsKept(t *testing.T) {
	f := newFixture(t, Options{ManualFlush: true})
	f.put("key", 1, testValue)
	sweep := f.planSweep(1)
	f.put("key", 2, testValue)
	f.commitSweep(sweep)
	require.Equal(t, 1, f.sweepAll(testShard, keyspace.FullSpan(), 2))
}

func TestSweepDuringExtensionOfRecordLosesNoWrite(t *testing.T) {
	f := newFixture(t, Options{ManualFlush: true})
	f.put("key", 1, testValue)
	batch := f.NewBatch()
	putVersion(batch, "key", 2, testValue)
	// These are the steps of Commit, with a plan between them.
	batch.garbage.writeRecords(batch)
	sweep := f.planSweep(1)
	require.NoError(t, f.commit(batch.writes))
	batch.garbage.publishRecords()
	if sweep != nil {
		f.commitSweep(sweep)
	}
	require.Equal(t, 1, f.sweepAll(testShard, keyspace.FullSpan(), 2), "the sweep lost an indexed write")
}
