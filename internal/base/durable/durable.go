// Package durable changes directories so that the change survives a power loss.
package durable

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// CreateDirectory creates path and its missing ancestors. It also tries to sync the parent of each one that exists.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	_, err := fileSystem.Stat(path)
	isMissing, parent := errors.Is(err, fs.ErrNotExist), fileSystem.PathDir(path)
	if err != nil && !isMissing {
		return err
	}
	if parent == path {
		return nil
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if !isMissing {
		// Whoever created path may not have synced it. An unreadable or read-only parent cannot be synced.
		_ = SyncDirectory(fileSystem, parent)
		return nil
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}
