package node_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestClusterDoesNotGrowWhileASoleVoterIsDown(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 2, ShardCount: 4})
	first, second := f.Nodes[0], f.Nodes[1]
	second.Kill()
	require.NoError(t, first.Restart()) // Its controller has no report of the second node.
	canceled, cancel := context.WithCancel(f.ctx)
	cancel()
	_, err := f.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	f.waitForLog(f.Nodes[2], "cannot join until you start node 2 at "+second.Address)

	require.NoError(t, second.Restart())
	f.waitForNodeIDs("1", "2", "3")
	f.checkAndWrite(f.Nodes[2])
}
