package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// restartWithBuild registers node as restarted with a build that supports the versions 2 to maximum.
func (f *fixture) restartWithBuild(node *wire.Node, maximum uint32) error {
	node.StartCount++
	node.Build = &wire.Build{MinimumVersion: 2, MaximumVersion: maximum}
	_, _, err := f.catalog.RegisterNode(f.ctx, node)
	return err
}

func TestVersionRisesOnlyWithEveryMember(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		nodes := f.plan.CloneVT().Nodes
		require.NoError(f, f.restartWithBuild(nodes[0], 3))
		require.NoError(f, f.restartWithBuild(nodes[1], 3))
		require.NoError(f, f.restartWithBuild(nodes[1], 2))
		require.ErrorContains(f, f.catalog.RequireVersion(f.ctx, 3),
			"node 2 at node-2 runs a build that supports versions 2-2; node 3", "an older build is a member")
		require.Equal(f, clusterversion.State{Active: 2, Required: 2}, f.catalog.GetClusterVersion())

		require.NoError(f, f.restartWithBuild(nodes[1], 3))
		_, err := f.catalog.SetNodeMode(f.ctx, f.newOrigin(), 3, wire.NodeMode_NODE_MODE_DECOMMISSIONED)
		require.NoError(f, err)
		_, err = f.catalog.RetireEmptyNode(f.ctx, 3)
		require.NoError(f, err)
		require.NoError(f, f.catalog.RequireVersion(f.ctx, 3))
		f.takeOver()
		require.Equal(f, clusterversion.State{Active: 2, Required: 3}, f.catalog.GetClusterVersion())

		added := &wire.Node{Address: "added", DiskToken: "added"}
		for _, node := range []*wire.Node{nodes[0], added} {
			require.ErrorContains(f, f.restartWithBuild(node, 2), "has been upgraded to version 3", "an older build registers")
		}
		require.NoError(f, f.restartWithBuild(added, 3))
		require.ErrorContains(f, f.catalog.ActivateVersion(f.ctx, 3, map[uint64]bool{1: true, 2: true}),
			"node 4 at added has not stored", "a member lacks the version")
		require.NoError(f, f.catalog.ActivateVersion(f.ctx, 3, map[uint64]bool{1: true, 2: true, 4: true}))
		require.NoError(f, f.catalog.RequireVersion(f.ctx, 2))
		f.takeOver()
		require.Equal(f, clusterversion.State{Active: 3, Required: 3}, f.catalog.GetClusterVersion())
	})
}

func TestDisplacedNodeBlocksUpgrade(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, node := range append(f.plan.CloneVT().Nodes[:2], &wire.Node{Address: "node-3", DiskToken: "wiped"}) {
			require.NoError(f, f.restartWithBuild(node, 3))
		}
		require.ErrorContains(f, f.catalog.RequireVersion(f.ctx, 3), "node 3 at node-3")
		_, err := f.catalog.RetireEmptyNode(f.ctx, 3)
		require.NoError(f, err)
		require.NoError(f, f.catalog.RequireVersion(f.ctx, 3))
	})
}
