package knownfailures

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// rebootAndWrite requires that the cluster still holds expected after a reboot of nodes, and overwrites those keys.
func (f *fixture) rebootAndWrite(expected map[string]harness.Version, nodes ...*localcluster.Node) map[string]harness.Version {
	f.t.Helper()
	for _, node := range nodes {
		require.NoError(f.t, node.PowerOff())
	}
	harness.RestartNodes(f.t, f.Cluster, nodes...)
	f.owner.RequireContents(f.t, nodes[0], 0, expected)
	return f.owner.PutKeys(f.t, nodes[0], "key", len(expected), 16)
}

func TestTwoNodeClusterServesAfterReboots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 4})
	clustertest.AddSecondNode(t, f.Cluster)
	written := f.owner.PutKeys(t, f.Nodes[0], "key", 10, 16)
	for _, nodes := range [][]*localcluster.Node{f.Nodes[:1], f.Nodes[1:], f.Nodes} {
		written = f.rebootAndWrite(written, nodes...)
	}
}

func TestSoleVoterOfTwoNodesServesAfterARestartWithoutItsPeer(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	second := clustertest.AddSecondNode(t, f.Cluster)
	voter := f.findLeader("key")
	// Without that entry, the voter would verify its clock as a cluster of one node.
	harness.WaitUntil(t, "the voter has saved the address of the second node", func() bool {
		addressBook, _ := os.ReadFile(filepath.Join(voter.DataDirectory, "addresses"))
		return strings.Contains(string(addressBook), second.Address)
	})
	for _, node := range f.Nodes {
		node.Kill()
	}
	require.NoError(t, voter.Restart())
	_, err := f.handle.Put(f.withTimeout(harness.WaitTimeout), []byte("key"), nil)
	require.NoError(t, err, "the sole voter refused a put")
}

func TestOneNodeClusterGrowsAcrossRebootsAndItsOldDiskDoesNotServe(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	first, oldDirectory := f.Nodes[0], filepath.Join(t.TempDir(), "old")
	firstID, get := f.findNodeID(first), f.makeRequest(wire.Operation_OPERATION_GET, "key")
	get.ShardId = f.locate("key").Shard.ShardId
	written := f.owner.PutKeys(t, first, "key", 10, 16)
	require.NoError(t, first.CopyData(oldDirectory))
	written = f.rebootAndWrite(written, first)

	// The second node joins only once the first one's --join names it, so AddNode must not wait.
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	first.Command[slices.Index(first.Command, "--join")+1] = strings.Join(f.Endpoints(), ",")
	written = f.rebootAndWrite(written, first)
	written = f.rebootAndWrite(written, f.Nodes...)

	_, err = f.AddNode(f.withTimeout(harness.WaitTimeout))
	require.NoError(t, err)
	for _, key := range []keyspace.Key{keyspace.FullSpan().Start, f.makeKey("key")} {
		harness.WaitUntil(t, "the catalog and the data shard have three voters", func() bool {
			route, err := f.operator.Locate(f.withTimeout(attemptTimeout), key)
			return err == nil && len(route.Shard.Replicas) == 3 && route.Shard.IsStable()
		})
	}
	written = f.rebootAndWrite(written, f.Nodes...)

	f.killAll()
	require.NoError(t, first.PowerOff())
	require.NoError(t, first.RestoreData(oldDirectory))
	require.NoError(t, first.Restart())
	harness.WaitUntil(t, "the node reports that its shards wait", func() bool {
		status, err := f.client.Status(f.withTimeout(harness.WaitTimeout))
		return err == nil && status.UnavailableShardCount > 0
	})
	for end := time.Now().Add(3 * attemptTimeout); time.Now().Before(end); time.Sleep(harness.PollInterval) {
		response := f.operator.DoOnNode(f.withTimeout(attemptTimeout), firstID, get)
		require.Contains(t, []wire.Code{wire.Code_CODE_REDIRECT, wire.Code_CODE_UNAVAILABLE}, response.Code, "the old disk answered: %v", response)
	}
	harness.RestartNodes(t, f.Cluster, f.Nodes[1:]...)
	f.owner.RequireContents(t, first, 0, written)
}
