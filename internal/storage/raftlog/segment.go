package raftlog

import (
	"errors"
	"fmt"
	"io"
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
	// maxLinkedPrewritingFrameBytes replaces it in a segment that the engine keeps. While the data grows, every
	// segment is new, and only up to this size are the zeros fewer bytes than the metadata that they save.
	maxLinkedPrewritingFrameBytes = 2 * blockBytes
	// maxSpareCount bounds the files that wait to be recycled: over 2 s of writes at 100 MB/s by default.
	maxSpareCount = 16
	// idleTruncateCount calls of Truncate with no segment switch reduce the spares to one.
	idleTruncateCount = 16
)

// segment is a file of consecutive frames. The file has its final size before
// the manifest names it, so a truncated file cannot pass for a shorter log.
type segment struct {
	number        uint64
	file          vfs.File
	fileBytes     int64
	start         position           // of the file's first payload byte
	firstSequence Sequence           // every sector with a lower sequence is stale
	values        *valuefile.Segment // nil without Options.ValueFiles, and in a segment of an earlier process

	// Only the caller of Sync and Truncate uses these.
	earlierLink    valuefile.FileReferences // the value file that an earlier process has linked to this segment
	usedBytes      int64                    // the end of the last frame; usedBytes <= allocatedBytes
	allocatedBytes int64                    // the file has no hole below; allocatedBytes <= fileBytes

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

// writeFrame appends a padded frame that fits, with one write and one sync.
func (s *segment) writeFrame(padded *frame) error {
	padded.seal(s.usedBytes)
	frameEnd := s.usedBytes + int64(len(padded.data))
	maxFrameBytes := maxPrewritingFrameBytes
	if s.values.IsLinked() {
		maxFrameBytes = maxLinkedPrewritingFrameBytes
	}
	if frameEnd > s.allocatedBytes && len(padded.data) <= maxFrameBytes {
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

// getNextSegmentNumber returns the number that follows the segments and the spares.
func (l *Log) getNextSegmentNumber() uint64 {
	if len(l.segments) == 0 {
		return 1
	}
	return l.segments[len(l.segments)-1].number + uint64(len(l.spares)) + 1
}

// resizeSegment extends the file to fileBytes, leaving a hole.
func (l *Log) resizeSegment(target *segment, fileBytes int64) error {
	l.size.Add(fileBytes - target.fileBytes)
	target.fileBytes = fileBytes
	return writeDurably(target.file, make([]byte, blockBytes), fileBytes-blockBytes)
}

// switchSegment makes a segment with space for first the active one. With a
// spare at hand, that costs one sync of the manifest and no directory change.
func (l *Log) switchSegment(first *frame) error {
	if len(l.spares) == 0 {
		if err := l.recycleValueFiles(); err != nil {
			return err
		}
	}
	if len(l.spares) == 0 {
		if err := l.openSpare(0, 0); err != nil {
			return err
		}
	}
	next := l.spares[0]
	if fileBytes := max(l.segmentBytes, int64(len(first.data))); next.fileBytes < fileBytes {
		if err := l.resizeSegment(next, fileBytes); err != nil {
			return err
		}
		if err := durable.SyncDirectory(l.fs, l.directory); err != nil {
			return err
		}
	}
	next.start, next.firstSequence = first.start, first.sequence
	l.offerValues(next)
	l.spares, l.truncateCount = l.spares[1:], 0
	l.mutex.Lock()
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
	return durable.SyncDirectory(l.fs, l.directory)
}

func (l *Log) recycleSegment(dropped *segment) error {
	number := l.getNextSegmentNumber()
	if err := errors.Join(dropped.releaseReference(), l.fs.Rename(l.getSegmentPath(dropped.number), l.getSegmentPath(number))); err != nil {
		return err
	}
	return l.openSpare(dropped.fileBytes, dropped.allocatedBytes)
}

// openSpare opens or creates the file with the next number.
func (l *Log) openSpare(fileBytes, allocatedBytes int64) error {
	spare, err := l.openSegment(l.getNextSegmentNumber())
	if err != nil {
		return err
	}
	spare.fileBytes, spare.allocatedBytes = fileBytes, allocatedBytes
	l.spares = append(l.spares, spare)
	return nil
}

func (l *Log) deleteSegment(dropped *segment) error {
	l.size.Add(-dropped.fileBytes)
	return errors.Join(dropped.releaseReference(), l.fs.Remove(l.getSegmentPath(dropped.number)))
}

// deleteIdleSpare gives back the space of one spare if the write rate no longer needs it.
func (l *Log) deleteIdleSpare() error {
	l.truncateCount++
	if l.truncateCount < idleTruncateCount || len(l.spares) <= 1 {
		return nil
	}
	last := l.spares[len(l.spares)-1]
	l.spares = l.spares[:len(l.spares)-1]
	return l.deleteSegment(last)
}
