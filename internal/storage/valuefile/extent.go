package valuefile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxExtentGap is one page, which is cheaper to copy than to skip with another system call.
	maxExtentGap = 4 << 10
	// maxExtentBytes keeps the read of several values within a quantum of background work.
	maxExtentBytes = 128 << 10
)

// Extent is a part of one file's payload, which one system call reads.
type Extent struct {
	File           ID
	Offset, Length int64
}

// GetExtent returns the extent that holds only the pointer's value.
func (p Pointer) GetExtent() Extent {
	return Extent{File: p.File, Offset: p.Offset, Length: int64(p.Length)}
}

// Extend adds the value of next if that follows closely, and reports whether it did.
func (e *Extent) Extend(next Pointer) bool {
	gap, length := next.Offset-e.Offset-e.Length, next.Offset+int64(next.Length)-e.Offset
	if next.File != e.File || gap < 0 || gap > maxExtentGap || length > maxExtentBytes {
		return false
	}
	e.Length = length
	return true
}

// Prefetch starts to load extent into the page cache, so that the disk serves several reads at once.
func (s *Store) Prefetch(extent Extent) {
	// ReadExtent reports the errors.
	_ = s.withFile(extent, func(_ *file, opened vfs.File, start, end int64) error { return opened.Prefetch(start, end-start) })
}

// ReadExtent returns unverified bytes for ExtractValue, in buffer if they fit. The extent must come from a pinned view.
func (s *Store) ReadExtent(extent Extent, buffer []byte) (payload []byte, err error) {
	err = s.withFile(extent, func(source *file, opened vfs.File, start, end int64) error {
		payload = slices.Grow(buffer[:0], int(end-start))[:end-start]
		byteCount, err := opened.ReadAt(payload, start)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(payload[byteCount:])
		if source.isLinked {
			payload = removeSectorHeaders(payload, start)
		}
		return nil
	})
	return payload, err
}

// ExtractValue returns the verified part of payload that pointer refers to. payload was read from extent, which includes pointer.
func (s *Store) ExtractValue(extent Extent, payload []byte, pointer Pointer) ([]byte, error) {
	value := slices.Clip(payload[pointer.Offset-extent.Offset:][:pointer.Length])
	if crc32.Checksum(value, crcTable) == pointer.checksum {
		return value, nil
	}
	return nil, s.withFile(pointer.GetExtent(), func(source *file, _ vfs.File, start, _ int64) error {
		return fmt.Errorf("%w: checksum mismatch in %s at offset %d", ErrCorrupt, s.getPath(source), start)
	})
}
