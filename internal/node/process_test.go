package node_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/cluster/exitnotice"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) {
	// A node that runs inside a test starts this executable as its observer.
	if slices.Equal(os.Args[1:], []string{exitnotice.Command}) {
		if err := exitnotice.Observe(os.Stdin); err != nil {
			panic(err)
		}
		return
	}
	clustertest.Main(m)
}

// fixture is a cluster of real processes, and the keys that have been acknowledged.
type fixture struct {
	*localcluster.Cluster
	t    *testing.T
	ctx  context.Context
	keys []string
}

func startFixture(t *testing.T) *fixture { return startConfiguredFixture(t, localcluster.Config{}) }

func startConfiguredFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Parallel()
	f := &fixture{t: t, Cluster: clustertest.Start(t, config)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	_, err := f.connect(f.Nodes[0]).CreateTenant(f.ctx, "tenant")
	require.NoError(t, err)
	f.checkAndWrite(f.Nodes[0])
	return f
}

func (f *fixture) connect(node *localcluster.Node) *client.Client {
	connection, err := client.Connect(f.ctx, []string{node.Address},
		client.WithCAFile(f.Security.CAFile), client.WithTokenFile(f.Security.AdminTokenFile))
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

// checkAndWrite reads all acknowledged keys and writes another, with a new client that knows only node.
func (f *fixture) checkAndWrite(node *localcluster.Node) {
	f.t.Helper()
	tenant, err := f.connect(node).Tenant(f.ctx, "tenant")
	require.NoError(f.t, err)
	for _, key := range f.keys {
		result, err := tenant.Get(f.ctx, []byte(key))
		require.NoError(f.t, err)
		require.Equal(f.t, key, string(result.Value))
	}
	key := fmt.Sprint("key-", len(f.keys))
	_, err = tenant.Put(f.ctx, []byte(key), []byte(key))
	require.NoError(f.t, err)
	f.keys = append(f.keys, key)
}

// waitForNodeIDs waits until the cluster consists of the live nodes expected, and every shard is fully replicated.
func (f *fixture) waitForNodeIDs(expected ...string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		status, err := f.Nodes[0].GetStatus(f.ctx)
		require.NoError(t, err)
		var actual []string
		for _, node := range status.Nodes {
			require.True(t, node.IsLive, "node %s", node.ID)
			actual = append(actual, node.ID)
		}
		require.Equal(t, expected, actual)
		require.Zero(t, status.UnavailableShardCount+status.UnderReplicatedShardCount)
	}, testTimeout, pollInterval)
}

func (f *fixture) runCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), arguments...).CombinedOutput()
	return string(output), err
}

func (f *fixture) requireRefusal(expected string, arguments ...string) {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.ErrorAs(f.t, err, new(*exec.ExitError))
	require.Contains(f.t, output, expected)
}

func (f *fixture) waitForLog(node *localcluster.Node, expected string) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		log, _ := os.ReadFile(node.LogPath)
		return strings.Contains(string(log), expected)
	}, testTimeout, pollInterval, "%s did not log %q", node.Name, expected)
}

func replaceAddresses(node *localcluster.Node, replacer *strings.Replacer) {
	node.Address, node.HTTPAddress = replacer.Replace(node.Address), replacer.Replace(node.HTTPAddress)
	for index, argument := range node.Command {
		node.Command[index] = replacer.Replace(argument)
	}
}

func TestRestartWithAllAddressesChanged(t *testing.T) {
	f := startFixture(t)
	var replacements []string
	basePort := clustertest.ReservePorts(t)
	for index, node := range f.Nodes {
		require.NoError(t, node.Stop())
		port := basePort + index*localcluster.PortsPerNode
		replacements = append(replacements, node.Address, fmt.Sprint("127.0.0.1:", port), node.HTTPAddress, fmt.Sprint("127.0.0.1:", port+1))
	}
	replacer := strings.NewReplacer(replacements...)
	for _, node := range f.Nodes {
		replaceAddresses(node, replacer)
		require.NoError(t, node.Restart())
	}
	f.waitForNodeIDs("1", "2", "3")
	f.checkAndWrite(f.Nodes[1])
}

func TestLateNodeJoinsAndRestartsWithoutSeeds(t *testing.T) {
	f := startFixture(t)
	late, err := f.AddNode(f.ctx)
	require.NoError(t, err)
	f.waitForNodeIDs("1", "2", "3", "4")
	f.checkAndWrite(late)

	f.Kill()
	for _, node := range f.Nodes {
		index := slices.Index(node.Command, "--join")
		node.Command = slices.Delete(node.Command, index, index+2)
		require.NoError(t, node.Restart())
	}
	f.waitForNodeIDs("1", "2", "3", "4")
	f.checkAndWrite(late)
}

func TestWipedNodeRejoinsUnderNewID(t *testing.T) {
	f := startFixture(t)
	wiped := f.Nodes[2]
	require.NoError(t, wiped.Wipe())
	require.NoError(t, wiped.Restart())
	for _, node := range []*localcluster.Node{wiped, f.Nodes[0]} {
		f.requireRefusal("already initialized", "init", "--endpoints", node.Address, "--nodes", "1")
	}
	f.waitForNodeIDs("1", "2", "4")
	f.Nodes[1].Kill()
	f.checkAndWrite(wiped)
}

func TestRolledBackNodeRejoinsUnderNewID(t *testing.T) {
	f := startFixture(t)
	node, oldCopy := f.Nodes[2], filepath.Join(t.TempDir(), "copy")
	require.NoError(t, node.CopyData(oldCopy))
	require.NoError(t, node.Restart())
	f.Nodes[1].Kill()
	f.checkAndWrite(node) // Only nodes 1 and 3 have this key.

	// Node 2 has not seen node 3 since the copy, so together they would be a majority without the key.
	f.Nodes[0].Kill()
	require.NoError(t, node.RestoreData(oldCopy))
	require.NoError(t, node.Restart())
	require.NoError(t, f.Nodes[1].Restart())
	f.waitForLog(node, "is not as the previous process on this machine left it")
	f.requireRefusal("unavailable", "get", "--endpoints", node.Address, "--tenant", "tenant", "--timeout", "3s", f.keys[1])

	require.NoError(t, f.Nodes[0].Restart())
	f.waitForNodeIDs("1", "2", "4")
	f.waitForLog(node, "deleted the data of a former node ID")
	require.NoDirExists(t, filepath.Join(node.DataDirectory, "engine.quarantine-3"))
	f.checkAndWrite(node)
}

func TestCurrentCopyKeepsItsID(t *testing.T) {
	f := startFixture(t)
	node, currentCopy := f.Nodes[2], filepath.Join(t.TempDir(), "copy")
	require.NoError(t, node.CopyData(currentCopy))
	require.NoError(t, node.RestoreData(currentCopy))
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
	f.waitForNodeIDs("1", "2", "3")

	f.Nodes[1].Kill()
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
}

func TestOneNodeClusterServesAfterACopyAndAReboot(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	node, currentCopy := f.Nodes[0], filepath.Join(t.TempDir(), "copy")
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
	require.NoError(t, node.CopyData(currentCopy))
	require.NoError(t, node.RestoreData(currentCopy))
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
	require.NoError(t, node.PowerOff())
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
}

func TestUnusableDataDirectoryIsRefused(t *testing.T) {
	f := startFixture(t)
	node := f.Nodes[2]
	f.requireRefusal("locked by another process",
		"node", "--data-dir", node.DataDirectory, "--listen", fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t)))
	require.NoError(t, node.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "log")))
	f.requireRefusal("log/ of node 3 is missing", node.Command[1:]...)
}

func TestUninitializedNodeAnswers(t *testing.T) {
	f := &fixture{t: t, ctx: t.Context()}
	port := clustertest.ReservePorts(t)
	node := &localcluster.Node{Address: fmt.Sprint("127.0.0.1:", port), HTTPAddress: fmt.Sprint("127.0.0.1:", port+1)}
	command := exec.CommandContext(f.ctx, clustertest.BuildBinary(t), "node", "--data-dir", t.TempDir(), "--listen", node.Address)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t.Context kills the process.

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := node.GetStatus(f.ctx)
		require.ErrorContains(t, err, "not initialized")
	}, testTimeout, pollInterval)
	for _, name := range []string{
		"driftproof_raft_entries_proposed_total", "driftproof_raft_elections_total", "driftproof_gc_versions_removed_total",
	} {
		value, err := node.ReadMetric(f.ctx, name)
		require.NoError(t, err)
		require.Zero(t, value)
	}
	for _, name := range []string{"process_cpu_seconds_total", "process_resident_memory_bytes"} {
		_, err := node.ReadMetric(f.ctx, name)
		require.NoError(t, err)
	}

	output, err := f.runCommand("init", "--endpoints", node.Address, "--shards", "2", "--split-key", "1/m")
	require.NoError(t, err, output)
	require.Contains(t, output, "nodes: 1, zones: 1, shards: 3")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		leaderCount, err := node.ReadMetric(f.ctx, "driftproof_leaders")
		require.NoError(t, err)
		require.EqualValues(t, 4, leaderCount)
	}, testTimeout, pollInterval)
}
