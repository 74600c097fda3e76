package raftlog

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// relocationRatio is how many bytes Truncate must reclaim for each byte of entries that it copies.
const relocationRatio = 16

// checkpoint is one group's part in a Truncate.
type checkpoint struct {
	group *Group
	limit uint64
	// entries are the first of the group's remaining entries, up to the last one in a dropped segment.
	entries []*raftpb.Entry
	// The entries move from oldSlots to newSlots.
	oldSlots, newSlots []slot
}

// Truncate drops the oldest closed segments while more than keepBytes of closed
// segments exist. A group loses only entries at or below limit(group), which is
// called with no lock held. Hard states, truncation points, metadata and small
// amounts of needed entries are copied forward first, with a Sync, so
// SyncedSequence may rise. blocked reports that a segment stayed because of limit.
func (l *Log) Truncate(limit func(GroupID) uint64, keepBytes int64) (blocked bool, err error) {
	if err := l.recordError(l.deleteIdleSpare()); err != nil {
		return false, err
	}
	excessCount := l.countExcessSegments(keepBytes)
	if excessCount == 0 {
		return false, nil
	}
	var checkpoints []checkpoint
	costs := make([]int64, len(l.segments))
	for _, id := range l.ListGroups() {
		if group := l.findGroup(id); group != nil {
			next := checkpoint{group: group, limit: limit(id)}
			next.addCosts(l.segments, costs)
			checkpoints = append(checkpoints, next)
		}
	}
	dropCount := chooseDropCount(l.segments[:excessCount], costs)
	if dropCount > 0 {
		if l.segmentBytes < l.maxSegmentBytes {
			retainNewestEntries(checkpoints, l.segmentBytes/retainedShareDivisor)
		}
		if err := l.truncateSegments(dropCount, checkpoints); err != nil {
			return false, l.recordError(err)
		}
	}
	return dropCount < excessCount, nil
}

func (l *Log) countExcessSegments(keepBytes int64) int {
	if l.segmentBytes < l.maxSegmentBytes {
		return max(len(l.segments)-2, 0)
	}
	for count := len(l.segments) - 1; count > 0; count-- {
		if keepBytes -= l.segments[count-1].fileBytes; keepBytes < 0 {
			return count
		}
	}
	return 0
}

// chooseDropCount returns the length of the prefix of segments that gains most
// after the cost of copying. An entry that stays needed, as in a shard without a
// quorum, therefore holds back a bounded amount: relocationRatio times its size.
func chooseDropCount(segments []*segment, costs []int64) (dropCount int) {
	var gain, bestGain int64
	for index, candidate := range segments {
		if gain += candidate.fileBytes - relocationRatio*costs[index]; gain >= bestGain {
			dropCount, bestGain = index+1, gain
		}
	}
	return dropCount
}

func (l *Log) truncateSegments(dropCount int, checkpoints []checkpoint) error {
	cutoff := l.segments[dropCount].start
	for index := range checkpoints {
		if err := checkpoints[index].readEntries(cutoff); err != nil {
			return err
		}
		checkpoints[index].bufferRecord(cutoff)
	}
	l.mutex.Lock()
	l.bufferMetadata()
	l.mutex.Unlock()
	if _, err := l.Sync(); err != nil {
		return err
	}
	for index := range checkpoints {
		checkpoints[index].moveSlots()
	}
	return l.dropSegments(dropCount)
}

// addCosts adds each needed entry's size to the cost of the oldest segment whose
// removal would copy it. A checkpoint copies a prefix of the group's log, so
// that is the oldest segment that holds this entry or a later one.
func (c *checkpoint) addCosts(segments []*segment, costs []int64) {
	g := c.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	oldest, firstCached := len(segments)-1, g.getFirstCachedIndex()
	for index := g.getLastIndex(); index > max(c.limit, g.truncatedIndex); index-- {
		needed := g.getSlot(index)
		for needed.position < segments[oldest].start {
			oldest--
		}
		if index < firstCached {
			costs[oldest] += max(needed.size, blockBytes) // It may cost a disk read.
		} else {
			costs[oldest] += needed.size
		}
	}
}

// findCopyRange returns the group's new truncated index and the last index that
// is stored below cutoff. The entries between them must be copied. Concurrent
// mutations can only shorten this range from its end. It requires the group's mutex.
func (c *checkpoint) findCopyRange(cutoff position) (truncatedIndex, lastIndex uint64) {
	g := c.group
	lastIndex = g.getLastIndex()
	for lastIndex > g.truncatedIndex && g.getSlot(lastIndex).position >= cutoff {
		lastIndex--
	}
	return max(min(c.limit, lastIndex), g.truncatedIndex), lastIndex
}

func (c *checkpoint) readEntries(cutoff position) (err error) {
	for {
		c.group.mutex.Lock()
		truncatedIndex, lastIndex := c.findCopyRange(cutoff)
		c.group.mutex.Unlock()
		if truncatedIndex == lastIndex {
			return nil
		}
		c.entries, err = c.group.Entries(truncatedIndex+1, lastIndex+1, math.MaxUint64)
		if !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
			return err
		}
	}
}

func (c *checkpoint) bufferRecord(cutoff position) {
	g := c.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isRemoved {
		return
	}
	truncatedIndex, lastIndex := c.findCopyRange(cutoff)
	g.discardPrefix(truncatedIndex)
	c.entries = c.entries[:lastIndex-truncatedIndex]
	c.oldSlots = append(c.oldSlots, g.slots[:len(c.entries)]...)
	header := recordHeader{kind: kindCheckpoint, index: g.truncatedIndex, term: g.truncatedTerm}
	c.newSlots, _ = g.bufferRecord(header, c.entries, nil, true)
}

// moveSlots points the index at the synced copies of the entries that have not been replaced meanwhile.
func (c *checkpoint) moveSlots() {
	g := c.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for offset := range min(len(c.oldSlots), len(g.slots)) {
		if g.slots[offset] == c.oldSlots[offset] {
			g.slots[offset] = c.newSlots[offset]
		}
	}
}
