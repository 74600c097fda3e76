package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestWatchSavesACursorOnlyAfterItsOutputIsDurable(t *testing.T) {
	directory := t.TempDir()
	output, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)
	f := &watchFlags{cursorFile: &cursorFile{path: filepath.Join(directory, "cursor")}}
	f.output, err = inspectCursorOutput(output)
	require.NoError(t, err)
	for _, cursor := range []string{"first", "second"} {
		require.NoError(t, f.recordCursor(client.Event{Type: client.EventResolved, Cursor: cursor}))
	}
	require.NoError(t, output.Close()) // Its sync now fails.
	require.ErrorIs(t, f.recordCursor(client.Event{Type: client.EventResolved, Cursor: "third"}), os.ErrClosed)
	saved, err := readCursor(f.cursorFile.path)
	require.NoError(t, err)
	require.Equal(t, "second\n", saved)
}
