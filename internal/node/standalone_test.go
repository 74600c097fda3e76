package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func (f *fixture) restartWithSeeds(node *localcluster.Node, seeds ...string) {
	f.t.Helper()
	node.Command[slices.Index(node.Command, "--join")+1] = strings.Join(seeds, ",")
	require.NoError(f.t, node.Restart())
}

func (f *fixture) listClientFlags() []string {
	flags := []string{"--endpoints", f.Nodes[0].Address}
	if f.Security.CAFile != "" {
		flags = append(flags, "--ca-file", f.Security.CAFile, "--token-file", f.Security.AdminTokenFile)
	}
	return flags
}

// waitForStatus returns the output of 'cluster status' once it contains expected.
func (f *fixture) waitForStatus(expected string, flags ...string) (output string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var err error
		output, err = f.runCommand(slices.Concat([]string{"cluster", "status"}, f.listClientFlags(), flags)...)
		require.NoError(t, err, output)
		require.Contains(t, output, expected)
	}, testTimeout, pollInterval)
	return output
}

func TestOneNodeClusterGrowsOnlyOnceItsSeedsNameAnotherNode(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	first := f.Nodes[0]
	f.restartWithSeeds(first, strings.Replace(first.Address, "127.0.0.1", "localhost", 1))
	canceled, cancel := context.WithCancel(f.ctx)
	cancel()
	_, err := f.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	second, refusal := f.Nodes[1], "cannot join until you restart node 1 at "+first.Address+" with a --join that names the other nodes"
	f.waitForLog(second, refusal)
	f.waitForLog(first, refusal)
	require.NotContains(t, f.waitForStatus(refusal), second.Address)
	_, err = second.GetStatus(f.ctx)
	require.ErrorContains(t, err, refusal)

	f.restartWithSeeds(first, f.Endpoints()...)
	f.waitForNodeIDs("1", "2")
	_, err = f.AddNode(f.ctx)
	require.NoError(t, err)
	f.waitForNodeIDs("1", "2", "3")
	require.NotContains(t, f.waitForStatus(second.Address), "--join")
	f.checkAndWrite(second)

	f.restartWithSeeds(first, first.Address)
	f.waitForStatus("node 1 at " + first.Address + " has been the only replica")
}
