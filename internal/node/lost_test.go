package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/localcluster"
)

func TestDeclaredNodeIsRepairedAtOnceAndRejoinsUnderNewID(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 4, ExtraFlags: []string{"--repair-delay", "1h"}})
	lost, connection := f.Nodes[2], f.connect(f.Nodes[0])
	declare := []string{"cluster", "declare-lost", "--endpoints", f.Nodes[0].Address}
	f.requireRefusal("node 3 cannot be declared lost, because it answers at "+lost.Address, append(declare, lost.Address)...)
	f.requireRefusal("no node has ID 9", append(declare, "9")...)
	_, err := connection.DeclareNodesLost(f.ctx)
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	lost.Kill()
	_, err = connection.DeclareNodesLost(f.ctx, 3, 4)
	require.ErrorIs(t, err, client.ErrConditionFailed)
	output, err := f.runCommand(append(declare, lost.Address, "-o", "json")...)
	require.NoError(t, err, output)
	require.JSONEq(t, `{"node_ids": ["3"], "unconfirmed_nodes": []}`, output)
	f.waitForNodeIDs("1", "2", "4")

	f.Nodes[3].Kill()
	output, err = f.runCommand(append(declare, "3")...)
	require.NoError(t, err, output)
	require.Contains(t, output, "have not confirmed it, and will learn it from their peers:\n  node 4 at "+f.Nodes[3].Address)

	require.NoError(t, f.Nodes[3].Restart())
	require.NoError(t, lost.Restart())
	f.waitForNodeIDs("1", "2", "4", "5")
	f.waitForLog(lost, "deleted the data of a former node ID")
	f.checkAndWrite(lost)
}
