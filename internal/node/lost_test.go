package node_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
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
	// A brief silence of the coordinator makes the client repeat the request, whose refusal then has an unknown outcome.
	for err = client.ErrOutcomeUnknown; errors.Is(err, client.ErrOutcomeUnknown) && f.ctx.Err() == nil; {
		_, err = connection.DeclareNodesLost(f.ctx, 3, 4)
	}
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

// cutPower reboots the cluster, and leaves the missing nodes off.
func (f *fixture) cutPower(missing ...*localcluster.Node) {
	f.t.Helper()
	for _, node := range f.Nodes {
		if node.IsRunning() {
			require.NoError(f.t, node.Pause()) // No node may outlive another long enough to record its silence.
		}
	}
	for _, node := range f.Nodes {
		require.NoError(f.t, node.PowerOff())
	}
	for _, node := range f.Nodes {
		if !slices.Contains(missing, node) {
			require.NoError(f.t, node.Restart())
		}
	}
}

// runSuggestedCommand waits until the status names the command that declares id lost, and runs it.
func (f *fixture) runSuggestedCommand(id uint64) {
	f.t.Helper()
	line := fmt.Sprint("driftproof cluster declare-lost ", id)
	f.waitForStatus(line + "\n")
	output, err := f.runCommand(slices.Concat(strings.Fields(line)[1:], f.listClientFlags())...)
	require.NoError(f.t, err, output)
	require.Contains(f.t, output, "Every other node has confirmed it.")
}

func (f *fixture) fetchPage(path string) string {
	f.t.Helper()
	credentials, err := clientauth.CredentialSource{CAFile: f.Security.CAFile, TokenFile: f.Security.AdminTokenFile}.Load()
	require.NoError(f.t, err)
	response, err := credentials.SendHTTP(f.ctx, http.MethodGet, f.Nodes[1].HTTPAddress, path, nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

func TestStatusNamesTheCommandThatEndsAWaitOfTheCatalog(t *testing.T) {
	for name, isSecure := range map[string]bool{"insecure": false, "secured": true} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredFixture(t, localcluster.Config{ShardCount: 2, IsSecure: isSecure})
			missing := f.Nodes[2]
			f.cutPower(missing)
			t.Log(f.waitForStatus("shards 1, 2, 3 for node 3 at " + missing.Address))
			expected := `"recovery_waits":[{"node_id":"3","address":"` + missing.Address + `","shard_ids":["1","2","3"],` +
				`"remedy":"Start it, or declare it lost if its disk is gone","command":"driftproof cluster declare-lost 3"}],"catalog_unavailable":true`
			f.waitForStatus(expected, "-o", "json")
			for path, expected := range map[string]string{"/v1/status": expected, "/dashboard/status": "driftproof cluster declare-lost 3"} {
				require.EventuallyWithT(t, func(t *assert.CollectT) { require.Contains(t, f.fetchPage(path), expected) }, testTimeout, pollInterval)
			}

			f.runSuggestedCommand(3)
			f.checkAndWrite(f.Nodes[1])
			f.waitForStatus("(0 unavailable, 3 under-replicated)")
			f.cutPower(missing)
			f.checkAndWrite(f.Nodes[0])

			require.NoError(t, missing.Restart())
			f.waitForNodeIDs("1", "2", "4")
			f.checkAndWrite(missing)
		})
	}
}

func TestStatusNamesTheCommandThatEndsAWaitOfDataShards(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 6})
	shards, err := f.connect(f.Nodes[0]).ListShards(f.ctx)
	require.NoError(t, err)
	id := uint64(len(f.Nodes))
	for slices.Contains(shards[0].ReplicaNodeIDs, id) {
		id--
	}
	f.cutPower(f.Nodes[id-1])
	f.waitForStatus(fmt.Sprintf(`declare-lost %d"}],"catalog_unavailable":false`, id), "-o", "json")
	f.runSuggestedCommand(id)
	f.waitForStatus("(0 unavailable, 0 under-replicated)")
	f.checkAndWrite(f.Nodes[0])
}

func TestNodeThatIsEmptyAfterAPowerLossCanBeDeclaredLost(t *testing.T) {
	f := startFixture(t)
	f.cutPower(f.Nodes[2])
	require.NoError(t, f.Nodes[2].Wipe())
	require.NoError(t, f.Nodes[2].Restart())
	f.runSuggestedCommand(3)
	f.waitForNodeIDs("1", "2", "4")
	f.checkAndWrite(f.Nodes[2])
}

func TestRollbackDuringAPowerLossNeedsNoOperator(t *testing.T) {
	f := startFixture(t)
	node, oldCopy := f.Nodes[2], filepath.Join(t.TempDir(), "copy")
	require.NoError(t, node.CopyData(oldCopy))
	require.NoError(t, node.Restart())
	f.Nodes[1].Kill()
	f.checkAndWrite(node)
	require.NoError(t, f.Nodes[1].Restart())
	require.NoError(t, f.WaitUntilServing(f.ctx))

	f.cutPower(node)
	require.NoError(t, node.RestoreData(oldCopy))
	require.NoError(t, node.Restart())
	f.checkAndWrite(f.Nodes[0])
	f.waitForStatus("(0 unavailable, 0 under-replicated)")
}

func TestStatusNamesTheRemedyForASoleVoter(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	node := f.Nodes[0]
	require.NoError(t, node.PowerOff())
	f.restartWithSeeds(node, node.Address, fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t)))
	f.waitForStatus("restart it once without --join")
	f.restartWithSeeds(node, node.Address)
	f.checkAndWrite(node)
}
