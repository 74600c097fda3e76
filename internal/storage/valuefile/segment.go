package valuefile

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A segment consists of sectors, each of which starts with a header. Offsets count only the remaining bytes.
const (
	SectorBytes        = 512
	SectorHeaderBytes  = 16
	SectorPayloadBytes = SectorBytes - SectorHeaderBytes
)

// Segment is a file of the Raft log. It is linked into the Store with its first pointer, and held until Close.
type Segment struct {
	store *Store
	path  string
	size  int64
	// recoveredBytes is the payload that an earlier process has written. That may have linked the file under another name.
	recoveredBytes int64

	isLinked atomic.Bool

	mutex sync.Mutex
	// link is nil until the first pointer. No pointer is made once isClosed is set.
	link     *file
	isClosed bool
}

// Location is the start of durable bytes in a segment. Segment is nil if there is none.
type Location struct {
	Segment *Segment
	Offset  int64
}

// LocatePart returns the location of part, given that data is at l. There is none unless part is data[i:j], without a capacity limit.
func (l Location) LocatePart(data, part []byte) Location {
	offset := cap(data) - cap(part)
	if len(part) == 0 || offset < 0 || offset+len(part) > len(data) || &data[offset] != &part[0] {
		return Location{}
	}
	return Location{l.Segment, l.Offset + int64(offset)}
}

// IsRecovered reports whether an earlier process wrote the bytes at l.
func (l Location) IsRecovered() bool { return l.Segment != nil && l.Offset < l.Segment.recoveredBytes }

// CountCandidate counts a logged value that could get a pointer, and returns the share of such values in the recent segments.
func (s *Store) CountCandidate(length int) float64 {
	s.candidateBytes.Add(int64(length))
	return float64(s.candidatePercent.Load()) / 100
}

// NewSegment offers the log's next file, whose size is final.
func (s *Store) NewSegment(path string, size int64) *Segment {
	const windowLength = 4 // of the moving average, in segments
	lastPercent := 100 * s.candidateBytes.Swap(0) / size
	s.candidatePercent.Store(((windowLength-1)*s.candidatePercent.Load() + lastPercent + windowLength/2) / windowLength)
	return &Segment{store: s, path: path, size: size}
}

// NewRecoveredSegment offers a file of the log in which an earlier process has written usedBytes. It gets a link of its own,
// because an earlier link may be a separate and shorter file, as in a copy of the directory.
func (s *Store) NewRecoveredSegment(path string, size, usedBytes int64) *Segment {
	return &Segment{store: s, path: path, size: size, recoveredBytes: usedBytes / SectorBytes * SectorPayloadBytes}
}

// IsLinked reports whether the Store has the file. s may be nil.
func (s *Segment) IsLinked() bool { return s != nil && s.isLinked.Load() }

// Close must precede the removal of the segment's path. If it reports that the file is linked, the log must not overwrite it.
// isRecyclable says that the log could overwrite the file, and has no read of it in progress.
func (s *Segment) Close(isRecyclable bool) (isLinked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// safeguard: value-in-open-segment
	s.isClosed = true
	// safeguard: value-in-recovered-segment
	mayHaveEarlierLink := s.recoveredBytes > 0 && s.store.hasEarlierLinks
	if s.link != nil {
		s.link.isRecyclable.Store(isRecyclable && s.recoveredBytes == 0)
		s.link.holdCount.Add(-1)
	}
	// safeguard: value-in-linked-segment
	return s.link != nil || mayHaveEarlierLink
}

// MakePointer returns a pointer to value, a copy of which is at location, and holds its file. It reports false if the segment is
// closed or cannot be linked, as on a file system without hard links. Config.FS is responsible for reporting a device error.
func (r *FileReferences) MakePointer(location Location, value []byte) (Pointer, bool) {
	link := r.holdSegment(location.Segment)
	if link == nil {
		return Pointer{}, false
	}
	return link.makePointer(location.Offset, value), true
}

func (r *FileReferences) holdSegment(s *Segment) *file {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	if s.link == nil {
		link := s.store.newHeldFile(true)
		s.isClosed = s.store.config.FS.Link(s.path, s.store.getPath(link)) != nil
		if s.isClosed {
			return nil
		}
		link.size, s.link = s.size, link
		s.store.addFile(link)
		s.isLinked.Store(true)
	}
	if !slices.Contains(r.files, s.link) {
		s.link.holdCount.Add(1)
		r.files = append(r.files, s.link)
	}
	return s.link
}
