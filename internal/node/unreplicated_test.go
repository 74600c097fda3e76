package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// startPairFixture returns a cluster of one node that a second has joined.
func startPairFixture(t *testing.T) *fixture {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	clustertest.AddSecondNode(t, f.Cluster)
	return f
}

func (f *fixture) getBootMemory(node *localcluster.Node) *bootmemory.File {
	identity, err := datadir.ReadIdentity(vfs.Default, node.DataDirectory)
	require.NoError(f.t, err)
	bootDirectory, err := bootmemory.CreateDirectory()
	require.NoError(f.t, err)
	return bootmemory.NewFile(vfs.Default, bootDirectory, identity.DiskToken)
}

func TestClusterDoesNotGrowWhileItsSecondNodeIsDown(t *testing.T) {
	f := startPairFixture(t)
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

func TestOriginalOfAMovedNodeDoesNotServeAlone(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	node, source := f.Nodes[0], filepath.Join(t.TempDir(), "source")
	f.requireRefusal("locked by another process", "node", "move", "--data-dir", node.DataDirectory, "--to", node.Address)
	f.requireRefusal("is not the data directory of a node", "node", "move", "--data-dir", source, "--to", node.Address)
	require.NoDirExists(t, source)
	require.NoError(t, node.PowerOff())
	require.NoError(t, node.CopyData(source))
	formerAddress, original := node.Address, slices.Clone(node.Command[1:])
	original[slices.Index(original, node.DataDirectory)] = source

	changePorts(node, clustertest.ReservePorts(t))
	for range 2 {
		f.requireRefusal("belongs to address "+formerAddress, node.Command[1:]...)
	}
	output, err := f.runCommand("node", "move", "--data-dir", source, "--to", node.Address)
	require.NoError(t, err, output)
	require.NoError(t, node.RestoreData(source))
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)

	f.requireRefusal("has been moved to "+node.Address, original...)
	f.requireRefusal("has been moved to "+node.Address, append(original, "--source-is-gone")...)
}

func TestSoleVoterMovesOnceItsSourceIsDeclaredGone(t *testing.T) {
	f := startPairFixture(t)
	node, second := f.Nodes[0], f.Nodes[1]
	require.NoError(t, node.PowerOff())
	changePorts(node, clustertest.ReservePorts(t))
	node.Command = append(node.Command, "--source-is-gone")
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)

	node.Command = node.Command[:len(node.Command)-1]
	require.NoError(t, node.Restart())
	require.NoError(t, f.WaitUntilServing(f.ctx))
	f.checkAndWrite(second)
}

// The second node holds no replica, so nothing contradicts the first one's older state.
func TestRollbackOfTheFirstOfTwoNodesIsAConsistentRestore(t *testing.T) {
	f, older := startPairFixture(t), filepath.Join(t.TempDir(), "older")
	first, second, olderKeys := f.Nodes[0], f.Nodes[1], slices.Clone(f.keys)
	require.NoError(t, first.CopyData(older))
	require.NoError(t, first.Restart())
	f.checkAndWrite(second)
	lostKey := f.keys[len(f.keys)-1]
	for _, arguments := range [][]string{{"cluster", "split", "--tenant", "tenant", lostKey}, {"tenant", "create", "later"}} {
		output, err := f.runCommand(append(arguments, "--endpoints", second.Address)...)
		require.NoError(t, err, output)
	}
	f.checkAndWrite(second)

	require.NoError(t, first.PowerOff())
	require.NoError(t, first.RestoreData(older))
	require.NoError(t, first.Restart())
	f.keys = olderKeys
	for _, node := range f.Nodes {
		f.requireRefusal("key_not_found", "get", "--endpoints", node.Address, "--tenant", "tenant", lostKey)
		f.requireRefusal("tenant_not_found", "get", "--endpoints", node.Address, "--tenant", "later", lostKey)
	}
	_, err := f.AddNode(f.ctx)
	require.NoError(t, err)
	f.waitForNodeIDs("1", "2", "3")
	for _, node := range f.Nodes {
		f.checkAndWrite(node)
	}
}

func TestNodeOfTwoOpensItsNewestDirectoryAfterAnOlderCopyHasRun(t *testing.T) {
	f, copies := startPairFixture(t), t.TempDir()
	node, peer, older, newest := f.Nodes[0], f.Nodes[1], filepath.Join(copies, "older"), filepath.Join(copies, "newest")
	bootMemory := f.getBootMemory(node)
	require.NoError(t, node.CopyData(older))
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
	require.NoError(t, peer.PowerOff())
	require.NoError(t, node.PowerOff())
	require.NoError(t, node.CopyData(newest))

	require.NoError(t, node.RestoreData(older))
	require.NoError(t, node.Restart())
	require.Eventually(t, func() bool {
		// Until a run's first sync, the observed sync names the previous run.
		observed, record, _ := bootMemory.Load()
		return observed != nil && observed.BootId == record.BootId
	}, testTimeout, pollInterval, "the older copy did not open its store")
	require.NoError(t, node.RestoreData(newest))
	require.NoError(t, peer.Restart())
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
}

// The second node's answer tells a rebooted copy of the first whether the cluster has grown, so it must not miss that.
func TestShardsDoNotGrowIfTheSecondNodeFailsAsTheThirdJoins(t *testing.T) {
	f := startPairFixture(t)
	first, second := f.Nodes[0], f.Nodes[1]
	addressBook := filepath.Join(second.DataDirectory, "addresses")
	for _, node := range f.Nodes {
		identity, err := datadir.ReadIdentity(vfs.Default, node.DataDirectory)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(addressBook)
			return bytes.Contains(content, binary.AppendUvarint(nil, identity.StartCount))
		}, testTimeout, pollInterval, "the second node did not save the current run of %s", node.Name)
	}
	// The next save fails, which ends the process.
	require.NoError(t, os.MkdirAll(filepath.Join(addressBook+".tmp", "entry"), 0o700))
	canceled, cancel := context.WithCancel(f.ctx)
	cancel()
	_, err := f.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	f.waitForLog(second, "save the address book")
	for range 8 {
		time.Sleep(500 * time.Millisecond)
		output, _ := f.runCommand("cluster", "status", "--endpoints", first.Address)
		require.Contains(t, output, "no shard gains a replica until node 2")
	}

	require.NoError(t, os.RemoveAll(addressBook+".tmp"))
	require.NoError(t, second.Restart())
	f.waitForNodeIDs("1", "2", "3")
	f.checkAndWrite(f.Nodes[2])
}
