package raftlog

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// recovery reads the segments in order (S6).
//
// Frames have consecutive sequences, and one is written only after the previous
// one is durable. So the first frame that is not intact is a torn tail only if
// no sector of a later frame exists, the manifest does not list it as synced,
// and at least one of its sectors was never written. Otherwise it is corruption.
type recovery struct {
	replay
	nextSequence Sequence
	nextPosition position
	lastFrameEnd string // where the last intact frame ends, for error messages

	fileData        []byte // of the segment that was read last
	lastFrameOffset int64  // in fileData
	payload         []byte
}

// load fills l from its directory. On return, everything that it found is durable.
func (l *Log) load(logger *slog.Logger) error {
	numbers, err := l.openDirectory()
	if err != nil {
		return err
	}
	contents, err := readManifest(l.manifestFile)
	if err != nil {
		return err
	}
	r := recovery{
		replay:       replay{groups: map[GroupID]*replayedGroup{}},
		nextSequence: contents.FirstSequence,
		lastFrameEnd: "the start of " + formatSegmentName(contents.FirstSegment),
	}
	for number := contents.FirstSegment; number <= contents.ActiveSegment; number++ {
		if _, exists := slices.BinarySearch(numbers, number); !exists {
			return newCorruptionError("%s is missing", formatSegmentName(number))
		}
		next, err := l.openSegment(number)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, next)
		if err := r.readSegment(next); err != nil {
			return err
		}
		l.size.Add(next.fileBytes)
	}
	if r.nextSequence <= contents.SyncedSequence {
		return r.newDamagedFrameError()
	}
	for _, number := range numbers {
		if number > contents.ActiveSegment {
			if err := l.checkSpare(number, r.nextSequence); err != nil {
				return err
			}
		}
	}
	l.syncedSequence.Store(uint64(r.nextSequence - 1))
	l.syncedPosition.Store(int64(r.nextPosition))
	l.pending = frame{sequence: r.nextSequence, start: r.nextPosition, end: r.nextPosition}
	if err := r.install(l); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		if err := r.repairTail(l.segments[len(l.segments)-1], contents.ActiveBytes, logger); err != nil {
			return err
		}
	}
	// The manifest may be only in the page cache. It must be durable before the files outside it go.
	if err := l.saveManifest(l.segments); err != nil {
		return err
	}
	for _, number := range numbers {
		if number < contents.FirstSegment || number > contents.ActiveSegment {
			if err := l.fs.Remove(l.getSegmentPath(number)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDirectory(l.fs, l.directory)
}

// checkSpare refuses a file beyond the manifest that starts with a new frame. The manifest lists a segment before its first write.
func (l *Log) checkSpare(number uint64, nextSequence Sequence) error {
	file, err := l.fs.Open(l.getSegmentPath(number))
	if err != nil {
		return err
	}
	sector, err := io.ReadAll(io.LimitReader(file, sectorBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if header, _ := parseSector(sector, 0); header.sequence >= nextSequence {
		return newCorruptionError("%s is outdated: it omits %s, which holds write %d", manifestName, formatSegmentName(number), header.sequence)
	}
	return nil
}

// openDirectory locks the directory, opens the manifest, and returns the numbers of the segment files in order.
func (l *Log) openDirectory() (numbers []uint64, err error) {
	if err := errors.Join(durable.CreateDirectory(l.fs, l.directory), durable.SyncDirectory(l.fs, l.fs.PathDir(l.directory))); err != nil {
		return nil, err
	}
	lock, err := l.fs.Lock(l.fs.PathJoin(l.directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	l.directoryLock = lock
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	path := l.fs.PathJoin(l.directory, manifestName)
	if !slices.Contains(names, manifestName) {
		if len(numbers) > 0 {
			return nil, newCorruptionError("%s is missing", manifestName)
		}
		if err := createManifest(l.fs, path); err != nil {
			return nil, err
		}
	}
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	l.manifestFile = file
	return numbers, nil
}

func (r *recovery) newDamagedFrameError() error {
	return newCorruptionError("synced write %d, after %s, is damaged or missing", r.nextSequence, r.lastFrameEnd)
}

// readSegment replays the intact frames at the start of source that continue the log.
func (r *recovery) readSegment(source *segment) error {
	info, err := source.file.Stat()
	if err != nil {
		return err
	}
	source.fileBytes, source.start, source.firstSequence = info.Size(), r.nextPosition, r.nextSequence
	r.fileData, r.lastFrameOffset = slices.Grow(r.fileData[:0], int(source.fileBytes))[:source.fileBytes], 0
	if source.fileBytes > 0 {
		if _, err := source.file.ReadAt(r.fileData, 0); err != nil {
			return err
		}
	}
	name := formatSegmentName(source.number)
	for sectors := r.findFrame(0); sectors != nil; sectors = r.findFrame(source.usedBytes) {
		r.payload = appendPayload(r.payload[:0], sectors)
		if err := parseRecords(r.payload, r.nextPosition, r.applyRecord); err != nil {
			return newCorruptionError("%s at offset %d: %v", name, source.usedBytes, err)
		}
		r.lastFrameOffset = source.usedBytes
		r.nextSequence++
		r.nextPosition += position(len(r.payload))
		source.usedBytes += int64(len(sectors))
	}
	source.allocatedBytes = source.usedBytes
	if source.usedBytes > 0 {
		r.lastFrameEnd = fmt.Sprintf("offset %d of %s", source.usedBytes, name)
	}
	return nil
}

// findFrame returns the frame nextSequence if it is intact at start, and otherwise nil.
func (r *recovery) findFrame(start int64) []byte {
	first, _ := parseSector(r.fileData[start:], start)
	end := start + first.countFrameBytes()
	if first.sequence != r.nextSequence || end == start || end > int64(len(r.fileData)) {
		return nil
	}
	for offset := start + sectorBytes; offset < end; offset += sectorBytes {
		if header, _ := parseSector(r.fileData[offset:], offset); header != first {
			return nil
		}
	}
	return r.fileData[start:end]
}

// measureTornFrame returns the size of the partly written frame at start, which is 0 if there is none.
func (r *recovery) measureTornFrame(start int64) (frameBytes int64, err error) {
	firstUnwritten := int64(len(r.fileData))
	for offset := start; offset < int64(len(r.fileData)); offset += sectorBytes {
		switch header, isValid := parseSector(r.fileData[offset:], offset); {
		case !isValid:
		case header.sequence < r.nextSequence:
			firstUnwritten = min(firstUnwritten, offset)
		case header.sequence == r.nextSequence:
			frameBytes = header.countFrameBytes()
		default:
			return 0, r.newDamagedFrameError()
		}
	}
	if end := start + frameBytes; frameBytes > 0 && (firstUnwritten >= end || end > int64(len(r.fileData))) {
		return 0, r.newDamagedFrameError()
	}
	return frameBytes, nil
}

// repairTail erases a torn frame, whose sectors could otherwise combine with
// those of the next frame of the same sequence. It also writes the last intact
// frame again: after a failed fdatasync, Linux keeps pages that are not on disk
// but are marked clean, so another fdatasync alone would not make them durable.
func (r *recovery) repairTail(active *segment, expectedBytes int64, logger *slog.Logger) error {
	name := formatSegmentName(active.number)
	if active.fileBytes < expectedBytes {
		return newCorruptionError("%s has %d bytes, expected %d", name, active.fileBytes, expectedBytes)
	}
	tornBytes, err := r.measureTornFrame(active.usedBytes)
	if err != nil {
		return err
	}
	if tornBytes > 0 {
		logger.Info("dropping the Raft log's last write, which a crash interrupted", "file", name, "offset", active.usedBytes, "bytes", tornBytes)
	}
	end := active.usedBytes + tornBytes
	clear(r.fileData[active.usedBytes:end])
	return writeDurably(active.file, r.fileData[r.lastFrameOffset:end], r.lastFrameOffset)
}
