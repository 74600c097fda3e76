package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/storage/raftlog"
)

func TestBacklogsLeaveTheirPartOfTheReserve(t *testing.T) {
	const reserveBytes = 1200
	for class, expectedBytes := range map[backlogClass]int64{backlogWithPuts: 900, backlogBlockingCommits: 400, backlogWithoutPuts: 120} {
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

func TestBacklogsStopAtTheirFloorAcrossRestarts(t *testing.T) {
	const reserveBytes = 1200
	for class, expectedBytes := range map[backlogClass]int64{
		backlogWithPuts: reserveBytes / 8, backlogBlockingCommits: reserveBytes / 8, backlogWithoutPuts: reserveBytes / 10,
	} {
		request := backlogAppend{class: class, byteCount: 1, requiredBytes: 1, availableBytes: reserveBytes, reserveBytes: reserveBytes}
		for ; new(backlogSpace).admitAppend(request, 0) == backlogFits; request.availableBytes-- {
			require.Positive(t, request.availableBytes, "class %d", class)
		}
		require.Equal(t, expectedBytes, request.availableBytes, "class %d", class)
	}
}

func TestBacklogOfDeletesFitsAfterPutsHaveReachedTheirFloor(t *testing.T) {
	const appendBytes = 1 << 20
	for _, reserveBytes := range []int64{240 << 20, 1 << 30, 16 << 30} {
		request := backlogAppend{byteCount: appendBytes, requiredBytes: appendBytes, availableBytes: reserveBytes, reserveBytes: reserveBytes}
		for _, request.class = range []backlogClass{backlogBlockingCommits, backlogWithoutPuts} {
			initialBytes := request.availableBytes
			for new(backlogSpace).admitAppend(request, 0) == backlogFits { // A restart resets the account.
				request.availableBytes -= appendBytes
			}
			require.Less(t, request.availableBytes, initialBytes, "class %d, reserve of %d bytes", request.class, reserveBytes)
		}
		require.GreaterOrEqual(t, request.availableBytes, int64(2*raftlog.DefaultSegmentBytes))
	}
}
