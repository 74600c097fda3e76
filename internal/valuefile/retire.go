package valuefile

import (
	"errors"
	"slices"
)

// Epoch counts the calls of Retire.
type Epoch uint64

// Pin keeps every file that is not retired yet readable until Unpin. It must precede the opening of a view of the engine.
func (s *Store) Pin() Epoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinCounts[s.epoch]++
	return s.epoch
}

// Unpin takes the result of Pin.
func (s *Store) Unpin(epoch Epoch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinCounts[epoch]--
	if s.pinCounts[epoch] == 0 {
		delete(s.pinCounts, epoch)
	}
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
		oldestPin = min(oldestPin, epoch)
	}
	var freed, deleted []*file
	for ; len(s.retired) > 0 && s.retired[0].retiredEpoch <= oldestPin; s.retired = s.retired[1:] {
		freed = append(freed, s.retired[0])
		delete(s.files, s.retired[0].id)
	}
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
