package controller

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// shardList is in key order and starts with the catalog. Its spans do not overlap, and may leave gaps.
type shardList []*shardEntry

// findOverlapping returns the bounds of the shards that overlap span.
func (l shardList) findOverlapping(span keyspace.Span) (start, end int) {
	start, _ = slices.BinarySearchFunc(l, span.Start, func(shard *shardEntry, key keyspace.Key) int {
		return bytes.Compare(shard.route.Shard.StartKey, key)
	})
	if start > 0 && l[start-1].getSpan().Overlaps(span) {
		start--
	}
	for end = start; end < len(l) && l[end].getSpan().Overlaps(span); {
		end++
	}
	return start, end
}

// findShard returns the shard that holds key, or nil in a gap.
func (l shardList) findShard(key keyspace.Key) *shardEntry {
	if start, end := l.findOverlapping(keyspace.Span{Start: key, End: append(slices.Clip(key), 0)}); start < end {
		return l[start]
	}
	return nil
}

// countGaps counts the parts of the key space that no known shard holds.
func (l shardList) countGaps() (count int) {
	next := keyspace.FullSpan().Start
	for _, shard := range l {
		if !bytes.Equal(next, shard.route.Shard.StartKey) {
			count++
		}
		next = shard.route.Shard.EndKey
	}
	if len(next) > 0 {
		count++
	}
	return count
}

// hasGapAfter reports whether no known shard starts at the end of the shard at index.
func (l shardList) hasGapAfter(index int) bool {
	var next keyspace.Key
	if index+1 < len(l) {
		next = l[index+1].route.Shard.StartKey
	}
	return !bytes.Equal(l[index].route.Shard.EndKey, next)
}
