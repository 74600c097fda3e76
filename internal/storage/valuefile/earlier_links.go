package valuefile

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
)

// HoldEarlierLinks holds the files that an earlier process has linked to the log's present segments. Emptying such a file would
// free no space. It takes the first sector of each segment, whose sequence number identifies it, and returns the hold for each.
// A file that it misses costs only a needless copy.
func (s *Store) HoldEarlierLinks(firstSectors [][]byte) ([]FileReferences, error) {
	// Segments are linked roughly in their order, so only the newest files can match.
	const candidatesPerSegment = 2
	holds := make([]FileReferences, len(firstSectors))
	for _, candidate := range s.listNewestLinks(candidatesPerSegment * len(firstSectors)) {
		opened, err := s.config.FS.Open(s.getPath(candidate))
		if err != nil {
			return nil, err
		}
		sector, err := ReadFirstSector(opened)
		if err := errors.Join(err, opened.Close()); err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(firstSectors, func(other []byte) bool { return bytes.Equal(other, sector) }); index >= 0 {
			candidate.holdCount.Add(1)
			holds[index].files = append(holds[index].files, candidate)
		}
	}
	return holds, nil
}

// ReadFirstSector pads a shorter file with zeros.
func ReadFirstSector(source io.ReaderAt) ([]byte, error) {
	sector := make([]byte, SectorBytes)
	if _, err := source.ReadAt(sector, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return sector, nil
}

func (s *Store) listNewestLinks(maxCount int) (links []*file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(s.files))) {
		if f := s.files[id]; f.isLinked && len(links) < maxCount {
			links = append(links, f)
		}
	}
	return links
}
