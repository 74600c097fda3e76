package raftlog

import (
	"errors"
	"io/fs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// A spare is the file of a later segment: a dropped segment, a value file that the engine has freed, or a new file.
// Only the caller of Sync changes the directory, and it waits for no sync of that unless it needs a spare that is not durable yet.
const (
	// maxSpareCount bounds the files that wait to be recycled: over 2 s of writes at 100 MB/s by default.
	maxSpareCount = 16
	// idleTruncateCount calls of Truncate with no segment switch reduce the spares to one.
	idleTruncateCount = 16
)

// PrepareSpare provides the next segment's file once the active one is half full. It reports whether SyncSpares has work.
func (l *Log) PrepareSpare() (needsSync bool, err error) {
	if err := l.recordError(nil); err != nil {
		return false, err
	}
	if count := len(l.segments); count > 0 && 2*l.segments[count-1].usedBytes >= l.getCapacityBytes(l.segments[count-1]) {
		if err := l.recordError(l.provideSpare()); err != nil {
			return false, err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.unsyncedSpares) > 0, nil
}

// SyncSpares makes the spares durable, so that a segment switch need not. It may overlap any call but Close.
func (l *Log) SyncSpares() error {
	l.mutex.Lock()
	spares := l.unsyncedSpares
	l.unsyncedSpares = nil
	l.mutex.Unlock()
	for _, spare := range spares {
		if err := l.syncSpare(spare); err != nil {
			return l.recordError(err)
		}
	}
	if err := durable.SyncDirectory(l.fs, l.directory); err != nil {
		return l.recordError(err)
	}
	for _, spare := range spares {
		spare.isDurable.Store(true)
	}
	return nil
}

// syncSpare opens the file again. The spare may have become active, and a sync of its own descriptor could consume the error of a frame.
func (l *Log) syncSpare(spare *segment) error {
	file, err := l.fs.Open(l.getSegmentPath(spare.number))
	if errors.Is(err, fs.ErrNotExist) { // Truncate has deleted it.
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

// provideSpare adds a spare if there is none. It prefers a former segment that the engine no longer needs to a new file.
func (l *Log) provideSpare() error {
	if len(l.spares) > 0 {
		return nil
	}
	if l.valueFiles != nil {
		isFound, err := l.valueFiles.Recycle(l.getSegmentPath(l.getNextSegmentNumber()), l.segmentBytes)
		if err != nil {
			return err
		} else if isFound {
			l.size.Add(l.segmentBytes)
			return l.openSpare(l.segmentBytes, l.segmentBytes)
		}
	}
	return l.openSpare(0, 0)
}

func (l *Log) recycleSegment(dropped *segment) error {
	number := l.getNextSegmentNumber()
	if err := errors.Join(dropped.releaseReference(), l.fs.Rename(l.getSegmentPath(dropped.number), l.getSegmentPath(number))); err != nil {
		return err
	}
	return l.openSpare(dropped.fileBytes, dropped.allocatedBytes)
}

// openSpare opens or creates the file with the next number, and gives it the size of a segment.
func (l *Log) openSpare(fileBytes, allocatedBytes int64) error {
	spare, err := l.openSegment(l.getNextSegmentNumber())
	if err != nil {
		return err
	}
	spare.fileBytes, spare.allocatedBytes = fileBytes, allocatedBytes
	l.spares = append(l.spares, spare)
	if fileBytes < l.segmentBytes {
		if err := l.resizeSegment(spare, l.segmentBytes); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsyncedSpares = append(l.unsyncedSpares, spare)
	return nil
}

// getNextSegmentNumber returns the number that follows the segments and the spares.
func (l *Log) getNextSegmentNumber() uint64 {
	if len(l.segments) == 0 {
		return 1
	}
	return l.segments[len(l.segments)-1].number + uint64(len(l.spares)) + 1
}

// resizeSegment extends the file to fileBytes, leaving a hole. It does not sync.
func (l *Log) resizeSegment(target *segment, fileBytes int64) error {
	l.size.Add(fileBytes - target.fileBytes)
	target.fileBytes = fileBytes
	_, err := target.file.WriteAt(make([]byte, blockBytes), fileBytes-blockBytes)
	return err
}

// deleteIdleSpare gives back the space of one spare if the write rate no longer needs it.
func (l *Log) deleteIdleSpare() error {
	if l.truncateCount++; l.truncateCount < idleTruncateCount {
		return nil
	}
	return l.deleteSpares(max(len(l.spares)-1, 1))
}

// DeleteSurplusSpares gives back the space of all spares but one. It must not overlap Sync.
func (l *Log) DeleteSurplusSpares() error { return l.recordError(l.deleteSpares(1)) }

func (l *Log) deleteSpares(keepCount int) error {
	for len(l.spares) > keepCount {
		last := l.spares[len(l.spares)-1]
		l.spares = l.spares[:len(l.spares)-1]
		if err := l.deleteSegment(last); err != nil {
			return err
		}
	}
	return nil
}
