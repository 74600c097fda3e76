package datadir

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// A ballast is a file without content whose allocated blocks provide space on a volume that has none left.
const (
	// A start writes the identity and the engine's manifest before it can delete obsolete files.
	ballastName = "BALLAST"
	// A running node needs space above the last floor for its compactions. It has a ballast of its own, since another program may take what it frees.
	runningBallastName  = "BALLAST.running"
	ballastSegmentCount = 2
)

func getBallastBytes(usage diskspace.Usage) uint64 {
	return ballastSegmentCount * usage.GetSegmentBytes()
}

// AdjustBallast deletes both ballasts if less than the size of one is free, and allocates them if the disk is not full. It may run beside any other method.
func (d *Directory) AdjustBallast() error {
	usage, err := diskspace.ReadUsage(d.fileSystem, d.path)
	if err != nil {
		return err
	}
	for _, name := range []string{ballastName, runningBallastName} {
		err = errors.Join(err, d.releaseBallast(name, usage), d.allocateBallast(name))
	}
	return err
}

// ReleaseRunningBallast deletes the ballast of a running node if usage has less than its size free. It may run beside any other method.
func (d *Directory) ReleaseRunningBallast(usage diskspace.Usage) error {
	return d.releaseBallast(runningBallastName, usage)
}

func (d *Directory) releaseBallast(name string, usage diskspace.Usage) error {
	if usage.AvailableBytes < getBallastBytes(usage) {
		if err := d.fileSystem.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// allocateBallast reads the free space again, since both ballasts together could make a small volume full.
func (d *Directory) allocateBallast(name string) error {
	usage, err := diskspace.ReadUsage(d.fileSystem, d.path)
	if byteCount := getBallastBytes(usage); byteCount > 0 && usage.GetFreeBytes(diskspace.Optional) > 0 {
		// A node works without a ballast, as on a file system that cannot preallocate.
		if file, err := d.fileSystem.OpenReadWrite(d.getPath(name), vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, int64(byteCount))
			return file.Close()
		}
	}
	return err
}
