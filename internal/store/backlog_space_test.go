package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogsLeaveTheirPartOfTheReserve(t *testing.T) {
	const reserveBytes = 1200
	for class, expectedBytes := range map[backlogClass]int64{backlogWithPuts: 900, backlogBlockingCommits: 400, backlogWithoutPuts: 150} {
		var space backlogSpace
		request := backlogAppend{class: class, byteCount: 1, requiredBytes: 1, reserveBytes: reserveBytes}
		availableBytes := int64(3 * reserveBytes)
		for now := time.Duration(0); now < time.Minute; now += spaceSampleDelay / 4 {
			for request.availableBytes = availableBytes; space.admitAppend(request, now) == backlogFits; availableBytes-- {
				require.Positive(t, availableBytes, "class %d", class)
			}
		}
		require.InDelta(t, expectedBytes, availableBytes, 2, "class %d", class)
		require.Equal(t, backlogDoesNotFit, space.admitAppend(request, time.Hour), "class %d", class)
		request.availableBytes = reserveBytes
		require.Equal(t, backlogFits, space.admitAppend(request, time.Hour), "class %d after space has returned", class)
	}
}
