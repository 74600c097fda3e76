package placement

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// ShardLoad is the last measurement of a shard.
type ShardLoad struct {
	Rate      float64
	SizeBytes uint64
	HasSize   bool
	// IsEstimate is set from a split or a merge until the next measurement.
	IsEstimate bool
	// The keys are nil unless the leader has found one.
	SizeSplitKey, LoadSplitKey keyspace.Key
	// Parts is that of wire.ShardLoad. The planner sees it only while one of the shard's nodes is busy.
	Parts []*wire.LoadPart
}

func sumParts(parts []*wire.LoadPart) (sampleCount float64, sizeBytes uint64) {
	for _, part := range parts {
		sampleCount, sizeBytes = sampleCount+float64(part.SampleCount), sizeBytes+part.SizeBytes
	}
	return sampleCount, sizeBytes
}

// DivideAt estimates the halves of a split. They keep their parts, so they can split again or move before they are measured.
func (l *ShardLoad) DivideAt(key keyspace.Key) (left, right ShardLoad) {
	index := slices.IndexFunc(l.Parts, func(part *wire.LoadPart) bool { return bytes.Equal(part.StartKey, key) })
	totalCount, _ := sumParts(l.Parts)
	if index < 0 || totalCount == 0 {
		half := ShardLoad{Rate: l.Rate / 2, SizeBytes: l.SizeBytes / 2, IsEstimate: true}
		return half, half
	}
	estimateLoad := func(parts []*wire.LoadPart) ShardLoad {
		sampleCount, sizeBytes := sumParts(parts)
		return ShardLoad{Rate: l.Rate * sampleCount / totalCount, SizeBytes: sizeBytes, IsEstimate: true, Parts: parts}
	}
	return estimateLoad(l.Parts[:index]), estimateLoad(l.Parts[index:])
}

// findMiddleKey returns the bound of parts that divides the requests best, or nil if none leaves reporting.MinSplitShare on each side.
func (l *ShardLoad) findMiddleKey() (best keyspace.Key) {
	totalCount, _ := sumParts(l.Parts)
	leftCount, bestCount := 0.0, reporting.MinSplitShare*totalCount
	for _, part := range l.Parts {
		if count := min(leftCount, totalCount-leftCount); count > bestCount {
			best, bestCount = part.StartKey, count
		}
		leftCount += float64(part.SampleCount)
	}
	return best
}

// findColdEndKey returns the key that cuts off a first or last part with few requests, a third of the size and over minBytes, or nil.
func (l *ShardLoad) findColdEndKey(minBytes uint64) keyspace.Key {
	totalCount, totalBytes := sumParts(l.Parts)
	isCold := func(part *wire.LoadPart) bool {
		return part.SizeBytes > max(totalBytes/3, minBytes) && float64(part.SampleCount) < reporting.MinSplitShare*totalCount
	}
	switch last := len(l.Parts) - 1; {
	case last > 0 && isCold(l.Parts[0]):
		return l.Parts[1].StartKey
	case last > 0 && isCold(l.Parts[last]):
		return l.Parts[last].StartKey
	default:
		return nil
	}
}
