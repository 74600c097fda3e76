package mvcc

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
)

func TestOpenRefusesATruncatedManifest(t *testing.T) {
	memory := vfs.NewMem()
	options := Options{FS: memory, MemoryBytes: 4 << 20, ManualFlush: true, Logger: slog.New(slog.DiscardHandler)}
	engine, err := Open("engine", options)
	require.NoError(t, err)
	require.NoError(t, engine.Flush())
	description, err := pebble.Peek("engine", memory)
	require.NoError(t, err)
	prefix, err := memory.UnsafeGetFileDataBuffer(description.ManifestFilename)
	require.NoError(t, err)
	require.NoError(t, engine.db.Set(makeMetadataKey(tagFormat), []byte{formatVersion}, pebble.NoSync))
	require.NoError(t, engine.Close())
	file, err := memory.Create(description.ManifestFilename, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(prefix)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	if engine, err = OpenExisting("engine", options); err == nil {
		require.NoError(t, engine.Close())
	}
	require.Error(knownissue.ExpectFailure(t), err)
}

func TestOpenRefusesAMissingValueFile(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	require.NoError(t, f.Flush())
	options := f.config
	options.FS = f.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, options.FS.Remove(f.listValueFiles()[0]))
	engine, err := OpenExisting(testDirectory, options)
	if err == nil {
		require.NoError(t, engine.Close())
	}
	require.Error(knownissue.ExpectFailure(t), err)
}
