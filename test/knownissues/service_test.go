//go:build linux && !race

package knownissues_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestTwoNodesServeAfterARebootOnceAFounderIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	replaced, remaining := f.Nodes[0], clustertest.AddSecondNode(t, f.Cluster)
	ctx := makeContext(t, harness.WaitTimeout)
	output, err := exec.CommandContext(ctx, clustertest.BuildBinary(t), "cluster", "decommission", replaced.Address, "--endpoints", remaining.Address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	harness.WaitUntil(t, "the decommissioned node exits", func() bool { return !replaced.IsRunning() })
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = f.AddNode(canceled) // Its --join names only the decommissioned node.
	require.ErrorIs(t, err, context.Canceled)
	added := f.Nodes[2]
	for _, node := range []*localcluster.Node{added, remaining} {
		node.Kill()
		node.Command[slices.Index(node.Command, "--join")+1] = remaining.Address + "," + added.Address
		harness.RestartNodes(t, f.Cluster, node)
	}
	tenant := harness.CreateTenant(t, added, "later")
	written := tenant.PutKeys(t, added, "key", 10, 16)
	require.NoError(t, remaining.PowerOff())
	harness.RestartNodes(t, f.Cluster, remaining)
	tenant.RequireContents(t, added, 0, written)
	tenant.PutKeys(t, remaining, "after-reboot", 10, 16)
}

func TestKeyGroupStaysWithinItsSizeLimit(t *testing.T) {
	t.Parallel()
	const limitBytes, valueBytes = 32 << 20, 3 << 20
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	ctx := makeContext(t, harness.WaitTimeout)
	tenant, err := f.admin.CreateGroupedTenant(ctx, "grouped", "/", 1)
	require.NoError(t, err)
	storedBytes := 0
	for ; storedBytes <= limitBytes; storedBytes += valueBytes {
		_, err := tenant.Put(ctx, fmt.Append(nil, "group/", storedBytes), makeRandomBytes(valueBytes))
		if errors.Is(err, client.ErrLimitExceeded) {
			break
		}
		require.NoError(t, err)
	}
	require.LessOrEqual(t, storedBytes, limitBytes)
}
