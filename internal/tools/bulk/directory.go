package bulk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Backups and exports hold the tenants' data, so only their owner can read them.
const (
	DirectoryMode = 0o700
	FileMode      = 0o600
)

// lockName is a regular file, because a shared file system keeps the lock of a directory within one host.
// It is never removed, since a run that has just opened it would then lock another file than the next one.
const lockName = ".lock"

// LockedDirectory is an open directory that no other run writes to.
type LockedDirectory struct {
	*os.File
	lock *os.File
}

// Close also releases the lock.
func (d *LockedDirectory) Close() error { return errors.Join(d.File.Close(), d.lock.Close()) }

// LockDirectory creates the directory if needed, and holds an exclusive lock on it until the result is closed.
func LockDirectory(path string) (*LockedDirectory, error) {
	if err := createDirectory(filepath.Clean(path)); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(path, lockName), os.O_RDWR|os.O_CREATE, FileMode)
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	locked := &LockedDirectory{File: directory, lock: lock}
	// The previous release, which can still run during an upgrade, locks only the directory.
	for _, file := range []*os.File{lock, directory} {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			return nil, errors.Join(fmt.Errorf("cannot lock %s, which another backup or export may be writing to: %w", path, err), locked.Close())
		}
	}
	return locked, nil
}

// createDirectory is a durable os.MkdirAll. It opens only the parents of the directories that it creates, since others may be unreadable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, DirectoryMode); err != nil {
		return err
	}
	if err := SyncPath(parent); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	// An unreadable parent cannot be synced. On ext4, XFS and Btrfs, the sync of a new directory commits its entry too.
	return SyncPath(path)
}

// SyncPath makes a file's content, or a directory's entries, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
