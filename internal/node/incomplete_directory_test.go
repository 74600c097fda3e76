package node_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func listFiles(t *testing.T, directory string, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, matches, "pattern %s", pattern)
		paths = append(paths, matches...)
	}
	return paths
}

func TestIncompleteStorageIsRefusedAndKept(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
	node := f.Nodes[0]
	tenant, err := f.connect(node).Tenant(f.ctx, "tenant")
	require.NoError(t, err)
	value := make([]byte, 512) // Pebble keeps it in a blob file.
	_, _ = rand.Read(value)
	_, err = tenant.Put(f.ctx, []byte("blob"), value)
	require.NoError(t, err)
	require.NoError(t, node.Stop())

	for _, damage := range []struct {
		patterns []string
		expected string
	}{
		{[]string{"engine/marker.manifest.*"}, "lacks its empty file marker.manifest.*"},
		{[]string{"engine/marker.*"}, "lacks its empty file marker.manifest.*"},
		{[]string{"engine/marker.format-version.*"}, "verify the storage engine"},
		{[]string{"engine/*.blob"}, ".blob: no such file"},
		{[]string{"log/MANIFEST", "log/*.segment"}, "MANIFEST is missing"},
	} {
		dataFiles, removed := listFiles(t, node.DataDirectory, "engine/*.sst", "engine/*.blob"), listFiles(t, node.DataDirectory, damage.patterns...)
		removedDirectory := t.TempDir()
		for _, path := range removed {
			require.NoError(t, os.Rename(path, filepath.Join(removedDirectory, filepath.Base(path))))
		}
		f.requireRefusal(damage.expected, node.Command[1:]...)
		for _, path := range removed {
			require.NoError(t, os.Rename(filepath.Join(removedDirectory, filepath.Base(path)), path))
		}
		for _, path := range dataFiles {
			require.FileExists(t, path, "after a start without %v", damage.patterns)
		}
	}
	require.NoError(t, node.Restart())
	f.checkAndWrite(node)
}

func TestSoleVoterRefusesOlderDisk(t *testing.T) {
	for name, nodeCount := range map[string]int{"standalone": 1, "two nodes": 2} {
		t.Run(name, func(t *testing.T) {
			f := startConfiguredFixture(t, localcluster.Config{NodeCount: 1})
			if nodeCount > 1 {
				clustertest.AddSecondNode(t, f.Cluster)
			}
			node, oldCopy, currentCopy := f.Nodes[0], filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "current")
			require.NoError(t, node.CopyData(oldCopy))
			oldKeys := slices.Clone(f.keys)
			require.NoError(t, node.Restart())
			f.checkAndWrite(node)
			require.NoError(t, node.CopyData(currentCopy))

			require.NoError(t, node.RestoreData(oldCopy))
			f.requireRefusal("holds the only voter of a shard", node.Command[1:]...)
			output, err := f.runCommand(node.Command[1:]...)
			require.Error(t, err, "the second start on the old copy")
			require.NoError(t, node.RestoreData(currentCopy))
			require.NoError(t, node.Restart())
			f.checkAndWrite(node)

			require.NoError(t, node.RestoreData(oldCopy))
			require.NoError(t, os.Remove(regexp.MustCompile(`delete (\S+\.v1)`).FindStringSubmatch(output)[1]))
			require.NoError(t, node.Restart())
			f.keys = oldKeys
			f.checkAndWrite(node)
		})
	}
}
