package controller

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// shardLoad is the last measurement of a shard.
type shardLoad struct {
	rate      float64
	sizeBytes uint64
	hasSize   bool
	// isEstimate is set from a split or a merge until the next measurement.
	isEstimate bool
	// The keys are nil unless the leader has found one.
	sizeSplitKey, loadSplitKey keyspace.Key
	// parts is that of wire.ShardLoad. The planner sees it only while one of the shard's nodes is busy.
	parts []*wire.LoadPart
}

func sumParts(parts []*wire.LoadPart) (sampleCount float64, sizeBytes uint64) {
	for _, part := range parts {
		sampleCount, sizeBytes = sampleCount+float64(part.SampleCount), sizeBytes+part.SizeBytes
	}
	return sampleCount, sizeBytes
}

// divideAt estimates the halves of a split. They keep their parts, so they can split again or move before they are measured.
func (l *shardLoad) divideAt(key keyspace.Key) (left, right shardLoad) {
	index := slices.IndexFunc(l.parts, func(part *wire.LoadPart) bool { return bytes.Equal(part.StartKey, key) })
	totalCount, _ := sumParts(l.parts)
	if index < 0 || totalCount == 0 {
		half := shardLoad{rate: l.rate / 2, sizeBytes: l.sizeBytes / 2, isEstimate: true}
		return half, half
	}
	estimateLoad := func(parts []*wire.LoadPart) shardLoad {
		sampleCount, sizeBytes := sumParts(parts)
		return shardLoad{rate: l.rate * sampleCount / totalCount, sizeBytes: sizeBytes, isEstimate: true, parts: parts}
	}
	return estimateLoad(l.parts[:index]), estimateLoad(l.parts[index:])
}

// findMiddleKey returns the bound of parts that divides the requests best, or nil if none leaves minSplitShare on each side.
func (l *shardLoad) findMiddleKey() (best keyspace.Key) {
	totalCount, _ := sumParts(l.parts)
	leftCount, bestCount := 0.0, minSplitShare*totalCount
	for _, part := range l.parts {
		if count := min(leftCount, totalCount-leftCount); count > bestCount {
			best, bestCount = part.StartKey, count
		}
		leftCount += float64(part.SampleCount)
	}
	return best
}

// findColdEndKey returns the key that cuts off a first or last part with few requests, a third of the size and over minBytes, or nil.
func (l *shardLoad) findColdEndKey(minBytes uint64) keyspace.Key {
	totalCount, totalBytes := sumParts(l.parts)
	isCold := func(part *wire.LoadPart) bool {
		return part.SizeBytes > max(totalBytes/3, minBytes) && float64(part.SampleCount) < minSplitShare*totalCount
	}
	switch last := len(l.parts) - 1; {
	case last > 0 && isCold(l.parts[0]):
		return l.parts[1].StartKey
	case last > 0 && isCold(l.parts[last]):
		return l.parts[last].StartKey
	default:
		return nil
	}
}
