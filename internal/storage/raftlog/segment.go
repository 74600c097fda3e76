package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

const (
	segmentSuffix = ".segment"
	// prewriteBytes is how many zeros follow a frame that reaches unallocated
	// blocks. The syncs that then overwrite them change no file metadata.
	prewriteBytes = 256 << 10
	// maxPrewritingFrameBytes is the largest frame that zeros follow. After a larger
	// one they would serve too few syncs to repay writing the blocks twice.
	maxPrewritingFrameBytes = prewriteBytes / 4
	// maxLinkedPrewritingFrameBytes replaces it while the engine keeps the segments. While the data grows, every
	// segment is new, and only up to this size are the zeros fewer bytes than the metadata that they save.
	maxLinkedPrewritingFrameBytes = 2 * blockBytes
)

// segment is a file of consecutive frames. The file has its final size before
// the manifest names it, so a truncated file cannot pass for a shorter log.
type segment struct {
	number        uint64
	file          vfs.File
	fileBytes     int64
	start         position           // of the file's first payload byte
	firstSequence Sequence           // every sector with a lower sequence is stale
	values        *valuefile.Segment // nil without Options.ValueFiles

	// Only the caller of Sync and Truncate uses these.
	earlierLink    valuefile.FileReferences // the value file that an earlier process has linked to this segment
	usedBytes      int64                    // the end of the last frame; usedBytes <= allocatedBytes
	allocatedBytes int64                    // the file has no hole below; allocatedBytes <= fileBytes

	// isDurable is set once the name and the size of a spare are synced.
	isDurable atomic.Bool
	// referenceCount is 1 for the log plus 1 for each read in progress. The file is closed at 0.
	referenceCount atomic.Int32
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, segmentSuffix) }

func parseSegmentName(name string) (number uint64, isSegment bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
	return number, err == nil && name == formatSegmentName(number)
}

// findSegment returns the index of the last of segments that starts at or before target.
func findSegment(segments []*segment, target position) int {
	return sort.Search(len(segments), func(index int) bool { return segments[index].start > target }) - 1
}

func (s *segment) releaseReference() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	return s.file.Close()
}

// writeFrame appends a padded frame that fits, with one write and one sync. Zeros may follow it
// unless it or the segment's mean frame exceeds maxFrameBytes, because the next frames will be like those.
func (s *segment) writeFrame(padded *frame, maxFrameBytes int64) error {
	padded.seal(s.usedBytes)
	frameEnd := s.usedBytes + int64(len(padded.data))
	meanFrameBytes := frameEnd / int64(padded.sequence-s.firstSequence+1)
	if frameEnd > s.allocatedBytes && max(int64(len(padded.data)), meanFrameBytes) <= maxFrameBytes {
		s.allocatedBytes = min(frameEnd+prewriteBytes, s.fileBytes)
		padded.data = append(padded.data, make([]byte, s.allocatedBytes-frameEnd)...)
	}
	if err := writeDurably(s.file, padded.data, s.usedBytes); err != nil {
		return err
	}
	s.usedBytes, s.allocatedBytes = frameEnd, max(s.allocatedBytes, frameEnd)
	return nil
}

// readPayload returns the verified bytes in [start, end).
func (s *segment) readPayload(start, end position) ([]byte, error) {
	firstSector := int64(start-s.start) / sectorPayloadBytes
	endSector := (int64(end-s.start) + sectorPayloadBytes - 1) / sectorPayloadBytes
	data := make([]byte, (endSector-firstSector)*sectorBytes)
	if _, err := s.file.ReadAt(data, firstSector*sectorBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for sector := firstSector; sector < endSector; sector++ {
		header, isValid := parseSector(data[(sector-firstSector)*sectorBytes:], sector*sectorBytes)
		if !isValid || header.sequence < s.firstSequence {
			return nil, newCorruptionError("damaged sector in %s at offset %d", formatSegmentName(s.number), sector*sectorBytes)
		}
	}
	return appendPayload(data[:0], data)[(start-s.start)%sectorPayloadBytes:][:end-start], nil
}

// SetSegmentDivisor divides Options.SegmentBytes by divisor, for the active segment too. It must not overlap Sync.
// While divisor > 1, Truncate ignores keepBytes and keeps one closed segment, so the log shrinks to three small files. See retainNewestEntries.
func (l *Log) SetSegmentDivisor(divisor int64) {
	l.segmentBytes = roundUp(l.maxSegmentBytes/divisor, blockBytes)
}

func (l *Log) getCapacityBytes(active *segment) int64 { return min(active.fileBytes, l.segmentBytes) }

func (l *Log) getSegmentPath(number uint64) string {
	return l.fs.PathJoin(l.directory, formatSegmentName(number))
}

func (l *Log) openSegment(number uint64) (*segment, error) {
	file, err := l.fs.OpenReadWrite(l.getSegmentPath(number), l.getWriteCategory())
	if err != nil {
		return nil, err
	}
	opened := &segment{number: number, file: file}
	opened.referenceCount.Store(1)
	return opened, nil
}

// switchSegment makes a segment with space for first the active one. After
// PrepareSpare and SyncSpares, that costs one sync of the manifest and no directory change.
func (l *Log) switchSegment(first *frame) error {
	if err := l.provideSpare(); err != nil {
		return err
	}
	next := l.spares[0]
	isTooSmall := next.fileBytes < int64(len(first.data))
	if isTooSmall {
		if err := l.resizeSegment(next, int64(len(first.data))); err != nil {
			return err
		}
	}
	if isTooSmall || !next.isDurable.Load() {
		if err := errors.Join(next.file.SyncData(), durable.SyncDirectory(l.fs, l.directory)); err != nil {
			return err
		}
	}
	next.start, next.firstSequence = first.start, first.sequence
	l.offerValues(next)
	l.spares, l.truncateCount = l.spares[1:], 0
	l.mutex.Lock()
	l.unsyncedSpares = slices.DeleteFunc(l.unsyncedSpares, func(spare *segment) bool { return spare == next })
	l.segments = append(l.segments, next)
	l.mutex.Unlock()
	return l.saveManifest(l.segments)
}

// dropSegments takes the oldest count segments out of the log, then recycles or deletes their files.
func (l *Log) dropSegments(count int) error {
	if err := l.saveManifest(l.segments[count:]); err != nil {
		return err
	}
	for range count {
		dropped := l.segments[0]
		l.mutex.Lock()
		l.segments = l.segments[1:]
		l.mutex.Unlock()
		dispose := l.recycleSegment
		isRecyclable := dropped.referenceCount.Load() == 1 && dropped.fileBytes == l.segmentBytes
		if l.closeValues(dropped, isRecyclable) || !isRecyclable || len(l.spares) == maxSpareCount {
			dispose = l.deleteSegment // The engine or a read in progress keeps the unlinked file.
		}
		if err := dispose(dropped); err != nil {
			return err
		}
	}
	return nil // Open deletes a dropped segment that a crash brings back.
}

func (l *Log) deleteSegment(dropped *segment) error {
	l.size.Add(-dropped.fileBytes)
	return errors.Join(dropped.releaseReference(), l.fs.Remove(l.getSegmentPath(dropped.number)))
}
