package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// waitForLiveID returns the ID of a node that is live at node's address, and is not excluded.
func (f *fixture) waitForLiveID(node *localcluster.Node, excluded string) (id string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		status, err := node.GetStatus(f.ctx)
		require.NoError(t, err)
		index := slices.IndexFunc(status.Nodes, func(listed localcluster.NodeStatus) bool {
			return listed.IsLive && listed.Address == node.Address && listed.ID != excluded
		})
		require.NotEqual(t, -1, index)
		id = status.Nodes[index].ID
	}, testTimeout, pollInterval)
	return id
}

// changePorts takes effect at node's next start.
func changePorts(node *localcluster.Node, basePort int) {
	replacer := strings.NewReplacer(node.Address, fmt.Sprint("127.0.0.1:", basePort), node.HTTPAddress, fmt.Sprint("127.0.0.1:", basePort+1))
	replaceAddresses(node, replacer)
}

func TestOriginalsServeAgainAfterEmptyNodesTookTheirAddresses(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 5, ShardCount: 1})
	tenant, err := f.connect(f.Nodes[0]).Tenant(f.ctx, "tenant")
	require.NoError(t, err)
	location, err := tenant.Locate(f.ctx, []byte(f.keys[0]))
	require.NoError(t, err)
	nodes := []*localcluster.Node{f.FindNode(location.Replicas[0]), f.FindNode(location.Replicas[1])}
	var originalIDs, emptyIDs []string
	for _, node := range nodes {
		originalIDs = append(originalIDs, f.waitForLiveID(node, ""))
	}
	for _, node := range nodes {
		node.Kill()
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".volume"))
	}
	for index, node := range nodes {
		require.NoError(t, node.Restart())
		emptyIDs = append(emptyIDs, f.waitForLiveID(node, originalIDs[index]))
	}

	changePorts(nodes[1], clustertest.ReservePorts(t))
	for _, node := range nodes {
		require.NoError(t, node.Wipe())
		require.NoError(t, os.Rename(node.DataDirectory+".volume", node.DataDirectory))
		require.NoError(t, node.Restart())
	}
	for index, node := range nodes {
		require.Equal(t, originalIDs[index], f.waitForLiveID(node, emptyIDs[index]))
		require.NoDirExists(t, filepath.Join(node.DataDirectory, "engine.quarantine-"+originalIDs[index]))
		f.checkAndWrite(node)
	}
}
