package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

func TestBlocksLeaveRoomForFullSizeMemtablesAfterARestart(t *testing.T) {
	const memoryBytes, valueBytes, keyCount = 8 << 20, 200, 50_000
	f := newFixture(t, Options{MemoryBytes: memoryBytes})
	for start := 0; start < keyCount; start += 1000 {
		f.write(func(batch *Batch) {
			for index := start; index < start+1000; index++ {
				putVersion(batch, fmt.Sprintf("%06d", index), 1, makeNoise(hlc.Timestamp(index), valueBytes))
			}
		})
	}
	f.restart()
	f.SamplePendingWork()
	for index := 0; index < keyCount; index += 5 {
		f.get(fmt.Sprintf("%06d", index), 1)
	}
	expectedBytes := memoryBytes - steadyMemtableCount*f.options.getMemtableBytes()
	require.InEpsilon(t, expectedBytes, f.Metrics().BlockCache.Size, 0.1)
}
