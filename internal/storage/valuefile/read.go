package valuefile

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// handle is an open file.
type handle struct {
	vfs.File
	// referenceCount is 1 for file.handle plus 1 for each read in progress. The file is closed at 0.
	referenceCount atomic.Int32
}

func (h *handle) release() error {
	if h == nil || h.referenceCount.Add(-1) > 0 {
		return nil
	}
	return h.Close()
}

// Read returns the verified value in a new buffer. The pointer must come from a pinned view.
func (s *Store) Read(pointer Pointer) ([]byte, error) {
	payload, err := s.ReadExtent(pointer.GetExtent(), nil)
	if err != nil {
		return nil, err
	}
	return s.ExtractValue(pointer.GetExtent(), payload, pointer)
}

// CheckBounds returns an error if the pointer's file is missing or too short. It does no I/O.
func (s *Store) CheckBounds(pointer Pointer) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source, err := s.findFile(pointer.File)
	if err != nil {
		return err
	}
	if _, end := source.computeRange(pointer.GetExtent()); end > source.size {
		return fmt.Errorf("%w: %s has %d bytes, expected at least %d", ErrCorrupt, s.getPath(source), source.size, end)
	}
	return nil
}

// findFile requires s.mutex.
func (s *Store) findFile(id ID) (*file, error) {
	if found := s.files[id]; found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("%w: file %012d is missing from %s", ErrCorrupt, id, s.config.Directory)
}

// removeSectorHeaders compacts data, which was read from fileOffset and neither starts nor ends within a header.
func removeSectorHeaders(data []byte, fileOffset int64) []byte {
	payload := data[:min(SectorBytes-int(fileOffset%SectorBytes), len(data))]
	for sector := range slices.Chunk(data[len(payload):], SectorBytes) {
		payload = append(payload, sector[SectorHeaderBytes:]...)
	}
	return payload
}

// computeRange returns the file offsets of extent.
func (f *file) computeRange(extent Extent) (start, end int64) {
	start, end = extent.Offset, extent.Offset+extent.Length
	if f.isLinked {
		start += (start/SectorPayloadBytes + 1) * SectorHeaderBytes
		end += ((end-1)/SectorPayloadBytes + 1) * SectorHeaderBytes
	}
	return start, end
}

// withFile calls use with the extent's open file and its range there.
func (s *Store) withFile(extent Extent, use func(source *file, opened vfs.File, start, end int64) error) error {
	source, opened, err := s.openFile(extent.File)
	if err == nil {
		start, end := source.computeRange(extent)
		err = use(source, opened.File, start, end)
	}
	return errors.Join(err, opened.release())
}

// openFile returns a handle that the caller releases, even after an error.
func (s *Store) openFile(id ID) (*file, *handle, error) {
	s.mutex.Lock()
	source, err := s.findFile(id)
	if err == nil && source.handle != nil {
		defer s.mutex.Unlock()
		source.handle.referenceCount.Add(1)
		return source, source.handle, nil
	}
	s.mutex.Unlock()
	if err != nil {
		return nil, nil, err
	}
	opened := new(handle)
	if opened.File, err = s.config.FS.Open(s.getPath(source), vfs.RandomReadsOption); err != nil {
		return nil, nil, err
	}
	opened.referenceCount.Store(2)
	return source, opened, s.cacheHandle(source, opened).release()
}

// cacheHandle returns the handle that opened evicts, or nil.
func (s *Store) cacheHandle(source *file, opened *handle) (evicted *handle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	evicted, source.handle = source.handle, opened
	if evicted != nil {
		return evicted
	}
	if s.opened = append(s.opened, source); len(s.opened) > s.config.MaxOpenFiles {
		evicted, s.opened[0].handle = s.opened[0].handle, nil
		s.opened = s.opened[1:]
	}
	return evicted
}

func (s *Store) closeFile(closed *file) error {
	s.mutex.Lock()
	opened := closed.handle
	closed.handle, s.opened = nil, slices.DeleteFunc(s.opened, func(other *file) bool { return other == closed })
	s.mutex.Unlock()
	return opened.release()
}
