package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
)

const valuesPerSegment = 8

// writeSegments fills segmentCount segments with one key for each value, and sweeps the keys that isDeleted selects.
func (f *fixture) writeSegments(segmentCount int, isDeleted func(keyIndex int) bool) (lastTimestamp hlc.Timestamp) {
	lastTimestamp = hlc.Timestamp(segmentCount*valuesPerSegment + 1)
	for index := range segmentCount * valuesPerSegment {
		f.putLogged(formatTestKey(index), hlc.Timestamp(index+1))
		if isDeleted(index) {
			f.put(formatTestKey(index), lastTimestamp, nil)
		}
	}
	f.sweepAll(testShard, keyspace.FullSpan(), lastTimestamp)
	f.sealSegments()
	return lastTimestamp
}

func (f *fixture) measureSealedFiles() []fileUsage {
	files, err := f.newCleaning().measureFiles(f.valueFiles.ListSealed())
	require.NoError(f.t, err)
	return files
}

func TestCleanerDefersFilesOfSupersededVersions(t *testing.T) {
	f := newFixture(t, eagerOptions)
	// The first file keeps four values and the second five.
	lastTimestamp := f.writeSegments(2, func(index int) bool { return index >= 4 && index < valuesPerSegment+3 })
	sealed := f.valueFiles.ListSealed()
	require.Equal(t, sealed[0].ID, chooseVictims(f.measureSealedFiles(), 0)[0].ID)
	for index := range 4 {
		f.put(formatTestKey(index), lastTimestamp+1, nil)
	}
	require.Equal(t, sealed[1].ID, chooseVictims(f.measureSealedFiles(), 0)[0].ID)
}

func TestCleanerFreesOnlyTheMissingHeadroom(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSegments(100, func(index int) bool { return index%5 == 0 })
	initialBytes, _ := sumUsage(f.measureSealedFiles())
	cleanWithCapacity := func(capacityBytes int64) (garbageRatio float64) {
		for retiredCount := 1; retiredCount > 0; retiredCount = f.cleanValues() {
			f.SetDiskHeadroom(uint64(max(capacityBytes-f.valueFiles.Size(), 0)))
		}
		totalBytes, garbageBytes := sumUsage(f.measureSealedFiles())
		return float64(garbageBytes) / float64(totalBytes)
	}
	initialRatio := cleanWithCapacity(initialBytes * 5 / 4)
	require.Equal(t, initialBytes, f.valueFiles.Size())
	ratio := cleanWithCapacity(initialBytes * 11 / 10)
	require.Less(t, ratio, initialRatio)
	require.Greater(t, ratio, idleStartRatio)
	require.Positive(t, f.valueFiles.CountFreeBytes())
	require.LessOrEqual(t, cleanWithCapacity(initialBytes/2), idleStartRatio)
	require.Zero(t, f.valueFiles.CountFreeBytes())
}
