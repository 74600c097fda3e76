//go:build linux && !race

package knownissues_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

func TestRepeatByNameDoesNotWriteToARecreatedTenant(t *testing.T) {
	t.Parallel()
	node := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 1}).Nodes[0]
	original := harness.CreateTenant(t, node, "recreated")
	put := original.MakePut("key", "value")
	put.RequireSuccess(t, node)
	original.DeleteTenant(t, node)
	successor := harness.CreateTenant(t, node, "recreated")
	put.SendWithRetry(t.Context(), node)
	require.Empty(knownissue.ExpectFailure(t), successor.ScanKeys(t, node, 0))
}
