package batchconn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSilenceLimitFollowsTheLongestRecentSilence(t *testing.T) {
	var history silenceHistory
	recordResponses := func(count int) int {
		for range count {
			history.record(0)
		}
		return history.getFailTicks()
	}
	require.Equal(t, failTicks, recordResponses(0))
	require.Equal(t, minFailTicks, recordResponses(silenceMemoryTicks))
	history.record(4)
	require.Equal(t, 12, recordResponses(100))
	require.Equal(t, minFailTicks, recordResponses(2*silenceMemoryTicks))
	history.record(redialTicks)
	require.Equal(t, minFailTicks, recordResponses(0))
}
