package node_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestRebuildRestoresServiceAndBackupsAfterALostMajority(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 6, ShardCount: 1, IsSecure: true})
	run := func(arguments ...string) string {
		t.Helper()
		output, err := f.runCommand(slices.Concat(arguments, f.listClientFlags())...)
		require.NoError(t, err, output)
		return output
	}
	directory := filepath.Join(t.TempDir(), "backup")
	run("backup", directory)
	run("cluster", "check")
	shards, err := f.connect(f.Nodes[0]).ListShards(f.ctx)
	require.NoError(t, err)
	lostIDs := slices.Sorted(slices.Values(shards[1].ReplicaNodeIDs))[1:]
	command := []string{"cluster", "rebuild"}
	for _, id := range lostIDs {
		f.Nodes[id-1].Kill()
		command = append(command, fmt.Sprint(id))
	}

	require.Regexp(t, `(?s)writes after .*Nothing has changed`, run(command...))
	output := run(append(command, "--accept-data-loss")...)
	require.Contains(t, output, "Take a full backup now")
	t.Log(output)
	f.checkAndWrite(f.Nodes[0])
	f.waitForStatus("(0 unavailable, 0 under-replicated)")
	require.Contains(t, run(command...), "Every shard has a majority without nodes")
	require.Contains(t, run("cluster", "rebuild", fmt.Sprint(lostIDs[0]), "--accept-data-loss"), "An earlier rebuild or attempt has replaced keys of shard")
	f.requireRefusal("--full", slices.Concat([]string{"backup", directory}, f.listClientFlags())...)
	run("backup", directory, "--full")

	for _, id := range lostIDs {
		require.NoError(t, f.Nodes[id-1].Restart())
	}
	for _, id := range lostIDs {
		f.waitForLog(f.Nodes[id-1], "deleted the data of a former node ID")
		f.checkAndWrite(f.Nodes[id-1])
	}
	run("cluster", "check")
}

func TestFailedRebuildByAddressNamesTheNodeIDs(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	command := slices.Concat([]string{"cluster", "rebuild", "--accept-data-loss"}, f.listClientFlags())
	f.requireRefusal("name the nodes by their IDs: 1", append(command, f.Nodes[0].Address)...) // The node is running.
	f.requireRefusal("name it by its ID", append(command, "unlisted")...)
}
