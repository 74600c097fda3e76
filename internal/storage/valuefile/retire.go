package valuefile

import (
	"errors"
	"maps"
	"slices"
)

// Epoch counts the calls of Retire.
type Epoch uint64

// Pin keeps files readable for one view of the engine. Store.mutex guards its fields.
type Pin struct {
	// If coversAll is set, the pin keeps every file that was not retired at epoch. Otherwise it keeps only files.
	coversAll bool
	epoch     Epoch
	files     []*file
}

// Pin keeps every file that is not retired yet readable until Unpin. It must precede the opening of a view of the engine.
func (s *Store) Pin() Pin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinCounts[s.epoch]++
	return Pin{coversAll: true, epoch: s.epoch}
}

// NarrowPin limits pin to ids, which must include every file that its view may read.
// It does nothing after Unpin or an earlier NarrowPin, or if one of the files is unknown.
func (s *Store) NarrowPin(pin *Pin, ids map[ID]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var files []*file
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		files = append(files, s.files[id])
	}
	if !pin.coversAll || slices.Contains(files, nil) {
		return
	}
	s.releasePin(pin)
	pin.files = files
	for _, f := range files {
		f.narrowedPinCount++
	}
}

// Unpin takes the result of Pin.
func (s *Store) Unpin(pin *Pin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releasePin(pin)
}

// releasePin requires s.mutex.
func (s *Store) releasePin(pin *Pin) {
	if pin.coversAll {
		s.pinCounts[pin.epoch]--
		if s.pinCounts[pin.epoch] == 0 {
			delete(s.pinCounts, pin.epoch)
		}
	}
	for _, f := range pin.files {
		f.narrowedPinCount--
	}
	*pin = Pin{}
}

// Retire takes sealed files to which neither the engine's current state nor its durable one has a pointer.
func (s *Store) Retire(ids []ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epoch++
	for _, id := range ids {
		s.files[id].retiredEpoch = s.epoch
		s.retired = append(s.retired, s.files[id])
	}
}

// FreeRetired frees the retired files that no view has pinned, and returns the size of the others.
// It keeps up to keepBytes of free files for the log, and deletes the others.
func (s *Store) FreeRetired(keepBytes int64) (pinnedBytes int64, err error) {
	s.mutex.Lock()
	oldestPin := s.epoch
	for epoch := range s.pinCounts {
		// safeguard: cleaner-waits-for-readers
		oldestPin = min(oldestPin, epoch)
	}
	var freed, deleted []*file
	s.retired = slices.DeleteFunc(s.retired, func(f *file) bool {
		// safeguard: cleaner-waits-for-exports
		isFree := f.retiredEpoch <= oldestPin && f.narrowedPinCount == 0
		if isFree {
			freed = append(freed, f)
			delete(s.files, f.id)
		}
		return isFree
	})
	pinnedBytes = sumSizes(s.retired)
	s.free = slices.DeleteFunc(append(s.free, freed...), func(f *file) bool {
		if f.isRecyclable.Load() && f.size <= keepBytes {
			keepBytes -= f.size
			return false
		}
		deleted = append(deleted, f)
		return true
	})
	s.mutex.Unlock()
	for _, f := range freed {
		err = errors.Join(err, s.closeFile(f))
	}
	for _, f := range deleted {
		err = errors.Join(err, s.deleteFile(f))
	}
	return pinnedBytes, err
}

// CountEmptiedBytes returns the size of the retired and the free files.
func (s *Store) CountEmptiedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return sumSizes(s.retired) + sumSizes(s.free)
}

func sumSizes(files []*file) (byteCount int64) {
	for _, f := range files {
		byteCount += f.size
	}
	return byteCount
}

func (s *Store) deleteFile(deleted *file) error {
	s.size.Add(-deleted.size)
	return s.config.FS.Remove(s.getPath(deleted))
}

// Recycle moves a free file of the given size to path, and reports whether there was one. The file
// holds only frames that this process's log has written. The caller syncs path's directory.
func (s *Store) Recycle(path string, size int64) (bool, error) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.free, func(f *file) bool { return f.size == size })
	if index < 0 {
		s.mutex.Unlock()
		return false, nil
	}
	recycled := s.free[index]
	s.free = slices.Delete(s.free, index, index+1)
	s.mutex.Unlock()
	s.size.Add(-size)
	return true, s.config.FS.Rename(s.getPath(recycled), path)
}
