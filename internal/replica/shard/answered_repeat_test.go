package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// A fence that rose with each repeat would refuse every renewed first attempt too.
func TestRepeatsDoNotRaiseAFenceThatIsInEffect(t *testing.T) {
	var fences []*wire.RepeatFence
	addRepeat := func(watermark, tenantID, resultAt, timestamp uint64) (stored [][3]uint64) {
		fences = mergeRepeatFences(watermark, fences, []*wire.RepeatFence{{TenantId: tenantID, ResultTimestamp: resultAt, Timestamp: timestamp}})
		for _, fence := range fences {
			stored = append(stored, [3]uint64{fence.TenantId, fence.ResultTimestamp, fence.Timestamp})
		}
		return stored
	}
	addRepeat(10, 1, 25, 100)
	require.Equal(t, [][3]uint64{{1, 20, 101}}, addRepeat(10, 1, 20, 101))
	addRepeat(20, 1, 25, 102)
	require.Equal(t, [][3]uint64{{1, 20, 101}, {1, 25, 103}}, addRepeat(20, 1, 40, 103))
	require.Equal(t, [][3]uint64{{1, 20, 103}, {1, 40, 104}}, addRepeat(30, 1, 40, 104))
	require.Equal(t, [][3]uint64{{1, 40, 104}, {2, 150, 200}}, addRepeat(103, 2, 150, 200))
}
