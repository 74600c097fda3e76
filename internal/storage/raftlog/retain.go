package raftlog

// A log with smaller segments is on a full disk. A peer that is as full can take no Raft snapshot, so it needs the
// entries that it has missed. Such a log therefore copies each group's newest entries forward, within a fixed size.

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// Those entries take at most one segment divided by retainedShareDivisor.
const retainedShareDivisor = 4

// retainNewestEntries lowers the limits of checkpoints by maxBytes in all. The groups that need less than an equal share leave the rest to the others.
func retainNewestEntries(checkpoints []checkpoint, maxBytes int64) {
	// Every remedy for a full disk needs the catalog, which also logs far more than an idle shard. So it may take half first.
	for index := range checkpoints {
		if c := &checkpoints[index]; c.group.id.Shard == keyspace.CatalogShard {
			limit, byteCount := c.findLowerLimit(maxBytes / 2)
			c.limit, maxBytes = limit, maxBytes-byteCount
		}
	}
	sizes := make(map[*Group]int64, len(checkpoints))
	for _, c := range checkpoints {
		_, sizes[c.group] = c.findLowerLimit(maxBytes)
	}
	slices.SortStableFunc(checkpoints, func(a, b checkpoint) int { return cmp.Compare(sizes[a.group], sizes[b.group]) })
	for index := range checkpoints {
		limit, byteCount := checkpoints[index].findLowerLimit(maxBytes / int64(len(checkpoints)-index))
		checkpoints[index].limit, maxBytes = limit, maxBytes-byteCount
	}
}

// findLowerLimit returns the lowest limit that keeps at most maxBytes more than c.limit does, and that size.
func (c *checkpoint) findLowerLimit(maxBytes int64) (limit uint64, byteCount int64) {
	g := c.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for limit = min(c.limit, g.getLastIndex()); limit > g.truncatedIndex && byteCount+g.getSlot(limit).size <= maxBytes; limit-- {
		byteCount += g.getSlot(limit).size
	}
	return limit, byteCount
}
