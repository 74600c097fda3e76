package raftlog

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// LocateData returns where the log holds entry.Data. The result has no segment unless that entry is durable.
func (g *Group) LocateData(entry *raftpb.Entry) valuefile.Location {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if entry.GetIndex() <= g.truncatedIndex || entry.GetIndex() > g.getLastIndex() {
		return valuefile.Location{}
	}
	stored := g.getSlot(entry.GetIndex())
	// safeguard: value-in-synced-frame
	if stored.term != entry.GetTerm() || stored.getEnd() > position(g.log.syncedPosition.Load()) {
		return valuefile.Location{}
	}
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	source := g.log.segments[findSegment(g.log.segments, stored.position)]
	return valuefile.Location{Segment: source.values, Offset: int64(stored.getEnd()-source.start) - int64(len(entry.Data))}
}

// offerValues lets the engine link a segment whose size is final.
func (l *Log) offerValues(offered *segment) {
	if l.valueFiles != nil {
		offered.values = l.valueFiles.NewSegment(l.getSegmentPath(offered.number), offered.fileBytes)
	}
}

// offerRecoveredValues lets the replay point to the values in the recovered segments, since a second copy may not fit on the disk.
// It also keeps the cleaner from the earlier value files of those segments, until the log drops them.
func (l *Log) offerRecoveredValues() (err error) {
	if l.valueFiles == nil {
		return nil
	}
	firstSectors := make([][]byte, len(l.segments))
	for index, recovered := range l.segments {
		recovered.values = l.valueFiles.NewRecoveredSegment(l.getSegmentPath(recovered.number), recovered.fileBytes, recovered.usedBytes)
		if firstSectors[index], err = valuefile.ReadFirstSector(recovered.file); err != nil {
			return err
		}
	}
	holds, err := l.valueFiles.HoldEarlierLinks(firstSectors)
	for index, hold := range holds {
		l.segments[index].earlierLink = hold
	}
	return err
}

// closeValues ends the offer of a dropped segment, and reports whether the engine may have pointers to it (G7).
func (l *Log) closeValues(dropped *segment, isRecyclable bool) bool {
	dropped.earlierLink.Release()
	return dropped.values != nil && dropped.values.Close(isRecyclable)
}

// isLinkingSegments reports whether the engine keeps one of the last two segments. The active one is linked only after its first frames.
func (l *Log) isLinkingSegments() bool {
	return slices.ContainsFunc(l.segments[max(len(l.segments)-2, 0):], func(s *segment) bool { return s.values.IsLinked() })
}

func (l *Log) getMaxPrewritingFrameBytes() int64 {
	if l.isLinkingSegments() {
		return maxLinkedPrewritingFrameBytes
	}
	return maxPrewritingFrameBytes
}

// getWriteCategory keeps the next segments in the page cache while the engine reads values from the latest ones.
func (l *Log) getWriteCategory() vfs.DiskWriteCategory {
	if l.isLinkingSegments() {
		return "linked-segment"
	}
	return vfs.WriteCategoryUnspecified
}
