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
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestTwoNodesServeAfterARebootOnceAFounderIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 2})
	remaining, replaced := f.Nodes[0], f.Nodes[1]
	ctx := makeContext(t, harness.WaitTimeout)
	output, err := exec.CommandContext(ctx, clustertest.BuildBinary(t), "cluster", "decommission", replaced.Address, "--endpoints", remaining.Address).CombinedOutput()
	require.NoError(t, err, "%s", output)
	harness.WaitUntil(t, "the decommissioned node exits", func() bool { return !replaced.IsRunning() })
	added, err := f.AddNode(ctx)
	require.NoError(t, err)
	for _, node := range []*localcluster.Node{added, remaining} {
		require.NoError(t, node.Stop())
		node.Command[slices.Index(node.Command, "--join")+1] = remaining.Address + "," + added.Address
		harness.RestartNodes(t, f.Cluster, node)
	}
	putKey := func(ctx context.Context) error {
		_, err := f.tenant.Put(ctx, []byte("key"), []byte("value"))
		return err
	}
	require.NoError(t, localcluster.PollUntilNil(makeContext(t, harness.WaitTimeout), putKey))
	require.NoError(t, remaining.PowerOff())
	require.NoError(t, remaining.Restart())
	require.NoError(t, localcluster.PollUntilNil(makeContext(t, harness.WaitTimeout), putKey))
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
	require.LessOrEqual(knownissue.ExpectFailure(t), storedBytes, limitBytes)
}
