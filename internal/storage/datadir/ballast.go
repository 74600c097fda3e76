package datadir

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// A start writes the identity and the engine's manifest before it can delete obsolete files, and an idle log needs a few
// segments. The ballast is a file without content whose allocated blocks provide that space on a volume that has none left.
const ballastName, ballastSegmentCount = "BALLAST", 2

// AdjustBallast deletes the ballast if less than its size is free, and allocates it if the disk is not full. It may run beside any other method.
func (d *Directory) AdjustBallast() error {
	usage, err := diskspace.ReadUsage(d.fileSystem, d.path)
	byteCount, path := ballastSegmentCount*usage.GetSegmentBytes(), d.getPath(ballastName)
	switch {
	case err != nil:
		return err
	case usage.AvailableBytes < byteCount:
		if err := d.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	case byteCount > 0 && usage.GetFreeBytes(diskspace.Optional) > 0:
		// A node works without a ballast, as on a file system that cannot preallocate.
		if file, err := d.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, int64(byteCount))
			return file.Close()
		}
	}
	return nil
}
