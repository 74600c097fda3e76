package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestNewClusterHasTheHighestCommonVersion(t *testing.T) {
	nodes := catalogtest.MakeNodes(2)
	nodes[0].Build, nodes[1].Build = &wire.Build{MinimumVersion: 3, MaximumVersion: 5}, &wire.Build{MinimumVersion: 2, MaximumVersion: 4}
	plan, err := PlanBootstrap("cluster", nodes, 1, nil)
	require.NoError(t, err)
	require.Equal(t, clusterversion.State{Active: 4, Required: 4}, plan.ClusterVersion.GetState())

	nodes[0].Build.MinimumVersion = 5
	_, err = PlanBootstrap("cluster", nodes, 1, nil)
	require.ErrorContains(t, err, "supports cluster versions 5-5, but another node supports none above 4")
}
