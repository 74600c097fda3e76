package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/internal/tools/bulk"
)

// destination is a locked directory that is receiving a backup.
type destination struct {
	path string
	lock *bulk.LockedDirectory
	// entries are the complete backups, oldest first.
	entries []entry
	// subdirectory is relative to path. It belongs to this run until isCommitted.
	subdirectory string
	// pendingName is a file that exists from the start of the run until it becomes the manifest.
	pendingName string
	isCommitted bool
}

// openDestination creates or locks the directory, and removes what an interrupted run left in it.
func openDestination(path string) (*destination, error) {
	lock, err := bulk.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	d := &destination{path: path, lock: lock}
	if err := d.prepare(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

func (d *destination) prepare() (err error) {
	if d.entries, err = readManifest(d.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := d.lock.Readdirnames(0)
	if err != nil {
		return err
	}
	d.subdirectory = fmt.Sprintf("%06d", len(d.entries)+1)
	d.pendingName = d.subdirectory + ".pending"
	// The pending file proves that the subdirectory is an interrupted run's, and not the user's or a lost manifest's.
	if slices.Contains(names, d.pendingName) {
		if err := os.RemoveAll(filepath.Join(d.path, d.subdirectory)); err != nil {
			return err
		}
	} else if slices.Contains(names, d.subdirectory) {
		return fmt.Errorf("%s exists, but no %s lists it; move it away or choose another directory",
			filepath.Join(d.path, d.subdirectory), manifestName)
	}
	if err := os.WriteFile(filepath.Join(d.path, d.pendingName), nil, bulk.FileMode); err != nil {
		return err
	}
	return os.Mkdir(filepath.Join(d.path, d.subdirectory), bulk.DirectoryMode)
}

// commit adds backup, whose files are durable, to the manifest.
func (d *destination) commit(backup entry) error {
	err := errors.Join(bulk.SyncPath(filepath.Join(d.path, d.subdirectory)), writeManifest(filepath.Join(d.path, d.pendingName), append(d.entries, backup)),
		d.lock.Sync())
	if err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(d.path, d.pendingName), filepath.Join(d.path, manifestName)); err != nil {
		return err
	}
	d.isCommitted = true
	return d.lock.Sync()
}

// close removes an uncommitted backup and unlocks the directory.
func (d *destination) close() (err error) {
	if !d.isCommitted {
		if err = os.RemoveAll(filepath.Join(d.path, d.subdirectory)); err == nil {
			err = os.Remove(filepath.Join(d.path, d.pendingName))
		}
	}
	return errors.Join(err, d.lock.Close())
}
