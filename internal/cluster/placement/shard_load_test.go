package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/agent"
)

func TestPartsLocateTheHotRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	makeKey := func(number int) keyspace.Key { return keyspace.MakeKey(1, fmt.Appendf(nil, "%06d", number)) }
	measureLoad := func(drawNumber func(index int) int) *ShardLoad {
		samples := make([]keyspace.Key, 256)
		for index := range samples {
			samples[index] = makeKey(drawNumber(index))
		}
		sizes := []uint64{900, 80, 700}
		return &ShardLoad{Rate: 1000, Parts: agent.DivideSpan(keyspace.TenantSpan(1), samples, func(keyspace.Span) (size uint64, err error) {
			size, sizes = sizes[0], sizes[1:]
			return size, nil
		})}
	}
	narrow := measureLoad(func(index int) int { return 5000 + index%16 })
	require.Equal(t, makeKey(5000), narrow.findColdEndKey(0))
	require.Nil(t, narrow.findColdEndKey(900))
	_, remainder := narrow.DivideAt(makeKey(5000))
	require.Equal(t, makeKey(5015), remainder.findColdEndKey(0))
	hot, _ := remainder.DivideAt(makeKey(5015))
	require.EqualValues(t, 80, hot.SizeBytes)
	require.InDelta(t, 1000*15/16, hot.Rate, 1)
	require.Equal(t, makeKey(5007), hot.findMiddleKey())

	drifting := measureLoad(func(index int) int { return []int{random.IntN(1000), 1000 + index}[index%2] })
	_, newest := drifting.DivideAt(makeKey(1127))
	require.InDelta(t, 500, newest.Rate, 1)
	require.Nil(t, measureLoad(func(index int) int { return index%2*1000 + index }).Parts, "the head and the tail of a queue")
}
