package node_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
)

// restartAndWaitForWitness restarts node, and returns once peer has stored a witness of the new run.
func (f *fixture) restartAndWaitForWitness(node, peer *localcluster.Node) {
	require.NoError(f.t, node.Restart())
	require.NoError(f.t, f.WaitUntilServing(f.ctx))
	witness, _, err := f.getBootMemory(node).Load()
	require.NoError(f.t, err)
	require.Eventually(f.t, func() bool {
		record, _ := os.ReadFile(filepath.Join(peer.DataDirectory, "accepted-moves"))
		return bytes.Contains(record, binary.LittleEndian.AppendUint64(nil, witness.BootId))
	}, testTimeout, pollInterval, "%s stored no witness of %s", peer.Name, node.Name)
}

func TestNodeOfTwoIsRolledBackOnlyTogetherWithItsPeer(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("index ", index), func(t *testing.T) {
			f, copies := startConfiguredFixture(t, localcluster.Config{NodeCount: 2}), t.TempDir()
			node, peer, copiedKeys := f.Nodes[index], f.Nodes[1-index], slices.Clone(f.keys)
			rollBack := func(restored *localcluster.Node) {
				require.NoError(t, restored.PowerOff())
				require.NoError(t, restored.RestoreData(filepath.Join(copies, restored.Name)))
			}
			f.Kill()
			for _, copied := range f.Nodes {
				require.NoError(t, copied.CopyData(filepath.Join(copies, copied.Name)))
			}
			require.NoError(t, peer.Restart())
			f.restartAndWaitForWitness(node, peer)
			f.checkAndWrite(node)

			rollBack(node)
			for range 2 {
				output, err := f.runCommand(node.Command[1:]...)
				require.EqualError(t, err, "exit status 1")
				require.Contains(t, output, "at "+peer.Address+" has witnessed")
			}
			f.requireNoQuarantine(node.DataDirectory)

			rollBack(peer)
			require.NoError(t, peer.Restart())
			require.NoError(t, node.Restart())
			require.NoError(t, f.WaitUntilServing(f.ctx))
			f.keys = copiedKeys
			f.checkAndWrite(node)
			_, err := f.AddNode(f.ctx)
			require.NoError(t, err)
			f.waitForNodeIDs("1", "2", "3")
			f.checkAndWrite(peer)
		})
	}
}
