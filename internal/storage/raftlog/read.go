package raftlog

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxReadGapBytes is the largest distance between two entries that one system call reads together.
const maxReadGapBytes = 4 << 10

// fileRead is one system call's worth of consecutive entries. It holds a reference to segment.
type fileRead struct {
	segment    *segment
	firstIndex uint64
	slots      []slot
}

// Entries implements the method of raft.Storage: the entries in [low, high), at
// least one, and as many more as fit in maxSize bytes. The caller owns the
// slice but must not modify the entries. Any error other than raft.ErrCompacted
// and raft.ErrUnavailable also fails the log.
func (g *Group) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	g.mutex.Lock()
	entries, reads, err := g.planRead(low, high, maxSize)
	g.mutex.Unlock()
	if len(reads) == 0 {
		return entries, err
	}
	for _, read := range reads {
		if err == nil {
			err = read.decodeEntries(entries[read.firstIndex-low:])
		}
		err = errors.Join(err, read.segment.releaseReference())
	}
	if err != nil {
		err = g.log.recordError(fmt.Errorf("read entries of group %v: %w", g.id, err))
		if g.log.abort != nil {
			g.log.abort(err)
		}
		return nil, err
	}
	return entries, nil
}

// MeasureSuffix returns the size of the entries after index, or limit if that is less. It is 0 if the log lacks the first of them. It does no I/O.
func (g *Group) MeasureSuffix(index uint64, limit int64) (byteCount int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for ; index >= g.truncatedIndex && index < g.getLastIndex() && byteCount < limit; index++ {
		byteCount += g.getSlot(index + 1).size
	}
	return min(byteCount, limit)
}

// planRead returns the result of Entries with nil for each entry that is not
// cached, and the reads that fill those in. It requires g.mutex.
func (g *Group) planRead(low, high, maxSize uint64) ([]*raftpb.Entry, []fileRead, error) {
	switch {
	case low <= g.truncatedIndex:
		return nil, nil, raft.ErrCompacted
	case high > g.getLastIndex()+1:
		return nil, nil, raft.ErrUnavailable
	}
	end, totalSize := low, uint64(0)
	for ; end < high; end++ {
		if totalSize += uint64(g.getSlot(end).size); totalSize > maxSize && end > low {
			break
		}
	}
	entries := make([]*raftpb.Entry, end-low)
	firstCached := g.getFirstCachedIndex()
	if low >= firstCached {
		copy(entries, g.cache[min(low-firstCached, uint64(len(g.cache))):])
		return entries, nil, nil
	}
	fileEnd := min(end, firstCached)
	copy(entries[fileEnd-low:], g.cache)
	reads, err := g.log.planFileReads(low, g.slots[low-g.truncatedIndex-1:fileEnd-g.truncatedIndex-1])
	if err != nil {
		return nil, nil, err
	}
	return entries, reads, nil
}

func (l *Log) planFileReads(firstIndex uint64, slots []slot) ([]fileRead, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return nil, ErrClosed
	}
	var reads []fileRead
	for offset, next := range slots {
		source := l.segments[findSegment(l.segments, next.position)]
		if offset == 0 || source != reads[len(reads)-1].segment || !isNear(slots[offset-1], next) {
			source.referenceCount.Add(1)
			reads = append(reads, fileRead{segment: source, firstIndex: firstIndex + uint64(offset)})
		}
		last := &reads[len(reads)-1]
		last.slots = append(last.slots, next)
	}
	return reads, nil
}

func isNear(previous, next slot) bool {
	gap := next.position - previous.getEnd()
	return gap >= 0 && gap <= maxReadGapBytes
}

// decodeEntries reads the entries into the start of destination.
func (r fileRead) decodeEntries(destination []*raftpb.Entry) error {
	start := r.slots[0].position
	payload, err := r.segment.readPayload(start, r.slots[len(r.slots)-1].getEnd())
	if err != nil {
		return err
	}
	for offset, expected := range r.slots {
		entry, index := &raftpb.Entry{}, r.firstIndex+uint64(offset)
		err := proto.Unmarshal(payload[expected.position-start:expected.getEnd()-start], entry)
		if err != nil || entry.GetIndex() != index || entry.GetTerm() != expected.term {
			return newCorruptionError("%s does not hold entry %d of term %d", formatSegmentName(r.segment.number), index, expected.term)
		}
		destination[offset] = entry
	}
	return nil
}
