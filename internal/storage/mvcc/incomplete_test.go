package mvcc

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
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
	require.ErrorContains(t, err, "is truncated")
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
	require.ErrorContains(t, err, "is missing")
}

func TestOpenChecksPointersWithoutACurrentInventory(t *testing.T) {
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	require.NoError(t, f.Flush())
	inventoryPath := f.fs.PathJoin(testDirectory, "VALUE_FILES")
	outdated := f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.markIdle()
	require.Positive(t, f.cleanValues())
	isCurrent, err := f.valueFiles.MatchesInventory()
	require.NoError(t, err)
	require.True(t, isCurrent, "a start after a cycle of the cleaner would scan all keys")
	f.restart()

	// An earlier build creates no inventory, and deletes files without updating it.
	for name, replaceInventory := range map[string]func(vfs.FS) error{
		"missing":  func(image vfs.FS) error { return image.Remove(inventoryPath) },
		"outdated": func(image vfs.FS) error { return vfs.CopyAcrossFS(outdated, inventoryPath, image, inventoryPath) },
	} {
		for _, isTruncated := range []bool{false, true} {
			options := f.config
			options.FS = f.fs.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, replaceInventory(options.FS))
			if isTruncated {
				paths := f.listValueFiles()
				file, err := options.FS.Create(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".vpack") })], vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			engine, err := OpenExisting(testDirectory, options)
			if isTruncated {
				require.ErrorContains(t, err, "has 0 bytes", name)
			} else {
				require.NoError(t, err, name)
				require.NoError(t, engine.Close())
			}
		}
	}
}

func TestOpenAcceptsAPowerLossAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, eagerOptions), rand.New(rand.NewPCG(1, 2))
	f.writeSparseFiles()
	require.NoError(t, f.Flush())
	var mutex sync.Mutex
	var images []*vfs.MemFS
	options := f.config
	source := f.fs.CrashClone(vfs.CrashCloneCfg{})
	options.FS = errorfs.Wrap(source, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				images = append(images, source.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	}))
	// Opening switches to a new manifest, and the cleaner adds and deletes value files.
	engine, err := OpenExisting(testDirectory, options)
	require.NoError(t, err)
	retiredCount, err := engine.CleanValues(t.Context(), makeCleanerHost(0))
	require.NoError(t, err)
	require.Positive(t, retiredCount)
	require.NoError(t, engine.Close())
	for index, image := range images {
		options.FS = image
		engine, err := OpenExisting(testDirectory, options)
		require.NoError(t, err, "image %d", index)
		require.NoError(t, engine.Close())
	}
}
