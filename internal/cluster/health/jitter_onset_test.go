package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartOfEqualStallsRarelyDegradesANode(t *testing.T) {
	const runCount, faultAt, duration, meanInterval = 500, 15 * time.Second, 2 * time.Minute, 5 * time.Second
	var degradationCount uint64
	for seed := range uint64(runCount) {
		group, random := jitterGroup{}, rand.New(rand.NewPCG(seed, 2))
		for group.now < faultAt+duration {
			group.advance(func(int) time.Duration {
				if group.now < faultAt {
					return 0
				}
				return drawStall(random, meanInterval)
			})
		}
		for _, status := range group.statuses {
			degradationCount += status.DegradationCount
		}
	}
	t.Logf("%d degradations in %d runs", degradationCount, runCount)
	require.Less(t, degradationCount, uint64(runCount/3))
}
