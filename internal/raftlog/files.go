package raftlog

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDirectory creates path and its missing ancestors durably.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	} else {
		// A killed process may have created parent without syncing it. This can fail
		// on a directory that is unreadable or read-only, where it created nothing.
		_ = syncDirectory(fs, fs.PathDir(parent))
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}
