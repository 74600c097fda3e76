package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// The new controller waits for the stopped node's report until the request's deadline, which is after the commit.
func TestCommittedNodeModeIsNotReportedAsRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.getStatus()
		stopped := c.getCatalogLeader()
		c.stopNode(stopped)
		controller := c.getNode(c.getCatalogLeader()).controller
		for controller.current.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(c.Context(), 100*time.Millisecond)
		defer cancel()
		request := &wire.SetNodeModeRequest{NodeId: stopped, Mode: new(wire.NodeMode_NODE_MODE_ACTIVE)}
		_, err := controller.current.Load().setNodeMode(ctx, catalog.Origin{}, request)
		require.ErrorContains(c, err, "is set")
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
	})
}
