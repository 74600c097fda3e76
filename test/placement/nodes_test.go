package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func (f *fixture) createTenants(count int) (tenants []*client.Tenant) {
	for index := range count {
		tenants = append(tenants, f.createTenant(fmt.Sprint("tenant-", index)))
	}
	return tenants
}

func TestNewNodeTakesItsShareAndAnOldOneIsDecommissioned(t *testing.T) {
	const shardCount = 16
	f := startFixture(t, 3, shardCount)
	stopAndCheck := f.startWriters(2, f.createTenants(2)...)
	added, err := f.cluster.AddNode(t.Context())
	require.NoError(t, err)
	f.waitUntil("the new node has its share", func() bool {
		status := f.getNode(added)
		return status.ReplicaCount >= shardCount/2 && status.LeaderCount >= 2
	})

	old := f.cluster.Nodes[0]
	require.Equal(t, added.Zone, old.Zone)
	require.Contains(t, f.requireCommand("cluster", "decommission", old.Address), "is decommissioned")
	f.waitUntil("the decommissioned node has exited", func() bool { return !old.IsRunning() })
	require.Len(t, f.getStatus().Nodes, 3)
	require.Equal(t, shardCount+1, f.getNode(added).ReplicaCount)
	stopAndCheck()
	f.requireCommand("cluster", "check")

	require.NoError(t, old.Restart())
	f.waitUntil("the restarted node has exited", func() bool { return !old.IsRunning() })
	require.Len(t, f.getStatus().Nodes, 3)
}

func TestDecommissionSaysWhyItCannotFinish(t *testing.T) {
	f := startFixture(t, 3, 4)
	node := f.cluster.Nodes[1]
	output, err := f.runCommand("cluster", "decommission", node.Address)
	require.Error(t, err)
	require.Contains(t, output, fmt.Sprintf("in zone %q", node.Zone))
	require.Contains(t, f.requireCommand("cluster", "status"), "decommissioning")
	require.Contains(t, f.requireCommand("cluster", "status", "-o", "json"), `"mode":"decommissioning"`)
	f.requireCommand("cluster", "undrain", node.Address)
	require.Equal(t, client.NodeActive, f.getNode(node).Mode)
	require.Equal(t, 5, f.getNode(node).ReplicaCount)
	for _, name := range []string{"99", "no-such-node"} {
		output, err = f.runCommand("cluster", "drain", name)
		require.Error(t, err)
		require.Contains(t, output, "no node has")
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	f := startFixture(t, 3, 12)
	stopAndCheck := f.startWriters(4, f.createTenants(4)...)
	for index, node := range f.cluster.Nodes {
		// The last node relies on the drain that SIGTERM starts.
		if index < 2 {
			f.requireCommand("cluster", "drain", node.Address)
			require.Zero(t, f.getNode(node).LeaderCount)
			require.Equal(t, client.NodeDrained, f.getNode(node).Mode)
		}
		require.NoError(t, node.Stop())
		require.NotContains(t, node.ReadLogTail(), "stopping before every leadership")
		require.NoError(t, node.Restart())
		f.waitUntil("the restart has ended the drain", func() bool {
			status := f.getNode(node)
			return status.Mode == client.NodeActive && status.LeaderCount >= 3
		})
	}
	stopAndCheck()
}
