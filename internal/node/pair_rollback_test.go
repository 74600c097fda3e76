package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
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

func TestNodeOfTwoOpensItsNewestDirectoryAfterAnOlderCopyHasRun(t *testing.T) {
	f, copies := startConfiguredFixture(t, localcluster.Config{NodeCount: 2}), t.TempDir()
	node, peer, older, newest := f.Nodes[0], f.Nodes[1], filepath.Join(copies, "older"), filepath.Join(copies, "newest")
	bootMemory := f.getBootMemory(node)
	readBootID := func() uint64 {
		witness, record, _ := bootMemory.Load()
		if witness.GetBootId() != record.GetBootId() { // Until a run's first sync, the witness names the previous run.
			return 0
		}
		return witness.GetBootId()
	}
	require.NoError(t, node.CopyData(older))
	f.restartAndWaitForWitness(node, peer)
	require.NoError(t, peer.PowerOff())
	require.NoError(t, node.PowerOff())
	require.NoError(t, node.CopyData(newest))

	require.NoError(t, node.RestoreData(older))
	require.NoError(t, node.Restart())
	require.Eventually(t, func() bool { return readBootID() != 0 }, testTimeout, pollInterval, "the older copy did not open its store")
	require.NoError(t, node.RestoreData(newest))
	olderBootID := readBootID()
	require.NoError(t, peer.Restart())

	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	outputs := make(chan []byte, 1)
	go func() {
		output, _ := exec.CommandContext(ctx, node.Command[0], node.Command[1:]...).CombinedOutput()
		outputs <- output
	}()
	hasOpenedStore := func() bool { return !slices.Contains([]uint64{0, olderBootID}, readBootID()) }
	require.Eventually(t, func() bool { return len(outputs) > 0 || hasOpenedStore() }, testTimeout, pollInterval)
	cancel()
	output := string(<-outputs)
	if !hasOpenedStore() {
		require.Contains(t, output, "is this one after an older copy has run")
	}
	require.True(knownissue.ExpectFailure(t), hasOpenedStore(), "the boot memory of the older copy refuses the newest directory")
}
