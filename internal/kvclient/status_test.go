package kvclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestStatusOutlastsTheReportsOfAnEarlierBuild(t *testing.T) {
	for name, test := range map[string]struct {
		hasNewEvidence                      bool
		timeout                             time.Duration
		expectedCount, expectedWarningCount int
	}{
		"earlier build": {false, wire.DefaultTimeout, 1, 0},
		"short timeout": {false, time.Second, 0, 1},
		"this build":    {true, wire.DefaultTimeout, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, stoppedAt := newFakeCluster(), time.Now()
				cluster.intercept = func(*wire.Request) *wire.Response {
					status := &wire.ClusterStatus{HasNewEvidence: test.hasNewEvidence, Health: &wire.ClusterHealth{}}
					if time.Since(stoppedAt) > version2MinNodeTimeout {
						status.UnderReplicatedShardCount = 1
					}
					return &wire.Response{Value: wire.Marshal(&wire.ControlResponse{Status: status})}
				}
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer cancel()
				status, err := cluster.newSession().Status(ctx)
				require.NoError(t, err)
				require.EqualValues(t, test.expectedCount, status.UnderReplicatedShardCount)
				require.Len(t, status.Health.Warnings, test.expectedWarningCount)
			})
		})
	}
}

func TestElectionDoesNotEndTheWaitForTheReportsOfAnEarlierBuild(t *testing.T) {
	for timeout, expectedCount := range map[time.Duration]int{wire.DefaultTimeout: 1, time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			cluster, stoppedAt := newFakeCluster(), time.Now()
			cluster.intercept = func(*wire.Request) *wire.Response {
				status := &wire.ClusterStatus{UnavailableShardCount: 1, Health: &wire.ClusterHealth{State: wire.HealthState_HEALTH_STATE_UNAVAILABLE}}
				if time.Since(stoppedAt) > version2MinNodeTimeout {
					status.UnderReplicatedShardCount = 1
				}
				return &wire.Response{Value: wire.Marshal(&wire.ControlResponse{Status: status})}
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			status, err := cluster.newSession().Status(ctx)
			require.NoError(t, err)
			require.EqualValues(t, expectedCount, status.UnderReplicatedShardCount)
			require.Equal(t, wire.HealthState_HEALTH_STATE_UNAVAILABLE, status.Health.State)
		})
	}
}
