package transfer

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func (f *fixture) exportChanges(directory string) (changes bulk.Changes) {
	require.NoError(f.t, json.Unmarshal([]byte(f.requireSuccess("", "export-changes", directory, "-t", "acme", "-o", "json")), &changes))
	return changes
}

// requireEachKeyOnce checks that the files in directory have the keys from 1 to keyCount.
func requireEachKeyOnce(t *testing.T, directory string, keyCount int) {
	paths, err := filepath.Glob(filepath.Join(directory, "changes-since-*"))
	require.NoError(t, err)
	var changes strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		changes.Write(content)
	}
	for key := 1; key <= keyCount; key++ {
		require.Equal(t, 1, strings.Count(changes.String(), fmt.Sprintf(`"key":"%d"`, key)), "key %d", key)
	}
}

func TestExportChangesSurvivesAFailureOfEachFile(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant, keyCount := f.createTenant("acme"), 0
	putNextKey := func() {
		keyCount++
		f.put(tenant, strconv.Itoa(keyCount), "billed")
	}
	var last bulk.Changes
	// A directory of each name fails one step, first of a full export and then of incremental ones.
	for _, pattern := range []string{".yesterday.json.partial", ".changes-since-T.jsonl.partial", "changes-since-T.jsonl", ".yesterday.json.partial"} {
		obstacle := filepath.Join(directory, strings.Replace(pattern, "T", last.Timestamp.String(), 1))
		require.NoError(t, os.Mkdir(obstacle, 0o700))
		putNextKey()
		f.requireFailure("", "export-changes", directory, "-t", "acme")
		require.NoError(t, os.Remove(obstacle))
		putNextKey()
		changes := f.exportChanges(directory)
		require.Equal(t, last.Timestamp, changes.Since)
		require.EqualValues(t, 2, changes.RecordCount)
		requireEachKeyOnce(t, directory, keyCount)
		snapshots := f.listSnapshots()
		require.Len(t, snapshots, 1, pattern)
		require.Equal(t, changes.Timestamp, snapshots[0].Timestamp)
		last = changes
	}

	lock, err := bulk.LockDirectory(directory)
	require.NoError(t, err)
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), "cannot lock")
	require.NoError(t, lock.Close())
	f.deleteTenant(tenant)
	f.createTenant("acme")
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), "start again with a full export")
}

func TestExportChangesContinuesADirectoryOfTheEarlierScript(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant := f.createTenant("acme", "1", "billed")
	var state map[string]any
	require.NoError(t, json.Unmarshal([]byte(f.requireSuccess("", "snapshot", "create", "-t", "acme", "--exact", "-o", "json")), &state))
	exported, log, err := f.runCommand("", "export", "-t", "acme", "--at", state["timestamp"].(string))
	require.NoError(t, err)
	state["checksum"], state["previous"] = regexp.MustCompile(`with checksum (\w+)`).FindStringSubmatch(log)[1], map[string]string{"id": "", "timestamp": ""}
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "yesterday.json"), encoded, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "changes-since-0.jsonl"), []byte(exported), 0o600))

	f.put(tenant, "2", "billed")
	require.EqualValues(t, 1, f.exportChanges(directory).RecordCount)
	requireEachKeyOnce(t, directory, 2)
	require.Len(t, f.listSnapshots(), 1)
}

func TestExportChangesDetectsARollback(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
	tenant := f.createTenant("acme", "key", "first")
	rollBack := f.copyDataDirectories()
	f.put(tenant, "key", "second")
	changes := f.exportChanges(directory)
	rollBack()
	f.requireSuccess("", "snapshot", "create", "-t", "acme", "--exact")
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), "start again with a full export")
	require.NoFileExists(t, filepath.Join(directory, fmt.Sprintf("changes-since-%d.jsonl", changes.Timestamp)))
}

func TestExportChangesRefusesAStateOlderThanItsFiles(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant, statePath := f.createTenant("acme", "1", "billed"), filepath.Join(directory, "yesterday.json")
	f.exportChanges(directory)
	firstState, err := os.ReadFile(statePath)
	require.NoError(t, err)
	var last bulk.Changes
	for _, key := range []string{"2", "3"} {
		f.put(tenant, key, "billed")
		last = f.exportChanges(directory)
	}
	require.NoError(t, os.WriteFile(statePath, firstState, 0o600))
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), last.Path)
	require.NoError(t, os.Remove(statePath))
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), "start again with a full export")
	requireEachKeyOnce(t, directory, 3)
}

func TestExportChangesReplacesOnlyTheFileOfAFailedRun(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant, statePath := f.createTenant("acme", "1", "billed"), filepath.Join(directory, "yesterday.json")
	// A directory of this name fails the run after it has marked the state.
	obstacle := filepath.Join(directory, ".changes-since-0.jsonl.partial")
	require.NoError(t, os.Mkdir(obstacle, 0o700))
	f.requireFailure("", "export-changes", directory, "-t", "acme")
	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "changes-since-0.jsonl"), []byte("of the failed run"), 0o600))
	require.EqualValues(t, 1, f.exportChanges(directory).RecordCount)

	f.delete(tenant, "1")
	require.NoError(t, os.Remove(statePath))
	require.Contains(t, f.requireFailure("", "export-changes", directory, "-t", "acme"), "start again with a full export")
	requireEachKeyOnce(t, directory, 1)
}
