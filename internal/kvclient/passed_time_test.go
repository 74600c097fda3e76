package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestPassedTimeBesideALeaderOfThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		now := hlc.FromTime(time.Now())
		for _, test := range []struct {
			timestamp, expected hlc.Timestamp
			isUpgraded          bool
		}{{now.Add(time.Hour), now, false}, {now.Add(-time.Hour), now.Add(-time.Hour), false}, {now, 0, true}} {
			cluster := newFakeCluster()
			cluster.intercept = func(*wire.Request) *wire.Response {
				return &wire.Response{Timestamp: uint64(test.timestamp), Route: cluster.findShard(1, "key").route, AcceptsRollbackFences: test.isUpgraded}
			}
			passedTime, err := cluster.newSession().ReadPassedTime(t.Context(), 1, []byte("key"))
			require.NoError(t, err)
			require.Equal(t, test.expected, passedTime)
		}
	})
}
