package datadir

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// baseReserveBytes covers new log segments, the flush of full memtables and concurrent compactions.
	baseReserveBytes = 1 << 30
	maxReserveBytes  = 16 << 30
)

// Space is the state of the volume that holds the data directory.
type Space struct {
	AvailableBytes, TotalBytes uint64
}

// ReadSpace returns the volume's state, or the zero Space if the file system has no capacity to report.
func (d *Directory) ReadSpace() (Space, error) {
	usage, err := d.fileSystem.GetDiskUsage(d.path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return Space{}, nil
	}
	return Space{AvailableBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}, err
}

// ReserveBytes returns the space that puts must leave free: 1% of the volume, between 1 and 16 GiB,
// but no more than a quarter of the volume.
func (s Space) ReserveBytes() uint64 {
	return min(max(s.TotalBytes/100, baseReserveBytes), maxReserveBytes, s.TotalBytes/4)
}

// HeadroomBytes returns the space above the reserve. It is unlimited on a volume that reports no capacity.
func (s Space) HeadroomBytes() uint64 {
	if s.TotalBytes == 0 {
		return math.MaxUint64
	}
	return s.AvailableBytes - min(s.AvailableBytes, s.ReserveBytes())
}

// IsFull reports whether puts must be refused (S6). A volume that wasFull needs an eighth more than
// the reserve, so that the temporary files of a compaction do not toggle the state.
func (s Space) IsFull(wasFull bool) bool {
	threshold := s.ReserveBytes()
	if wasFull {
		threshold += threshold / 8
	}
	return s.AvailableBytes < threshold
}
