package rebuild

// A plan has four bounds of up to 4 KiB for each shard. A message that lists all of its shards abbreviates them.

import (
	"crypto/sha256"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// maxVerbatimKeyBytes is the length of the longest key that abbreviateKey does not change.
const maxVerbatimKeyBytes = 64

// abbreviateKey replaces the end of a long key by a digest. The result is then longer than maxVerbatimKeyBytes.
func abbreviateKey(key []byte) []byte {
	if len(key) <= maxVerbatimKeyBytes {
		return key
	}
	digest := sha256.Sum256(key)
	return slices.Concat(key[:maxVerbatimKeyBytes], digest[:])
}

// boundIndex holds bounds by the result of abbreviateKey.
type boundIndex map[string][]byte

func (s *inventoryPoll) indexBounds() boundIndex {
	bounds := boundIndex{}
	for _, replica := range s.replicas {
		for _, key := range [][]byte{replica.Shard.StartKey, replica.Shard.EndKey} {
			bounds[string(abbreviateKey(key))] = key
		}
	}
	return bounds
}

// expandKey reverses abbreviateKey. It fails for a long key that is no longer a bound of any replica.
func (b boundIndex) expandKey(abbreviated []byte) (key []byte, isKnown bool) {
	if len(abbreviated) <= maxVerbatimKeyBytes {
		return abbreviated, true
	}
	key, isKnown = b[string(abbreviated)]
	return key, isKnown
}

// SummarizePlan returns a copy of plan with abbreviated bounds, and without fences and logged descriptors.
func SummarizePlan(plan *wire.RebuildResult) *wire.RebuildResult {
	summary := plan.CloneVT()
	abbreviateBounds := func(shard *wire.Descriptor) {
		shard.StartKey, shard.EndKey = abbreviateKey(shard.StartKey), abbreviateKey(shard.EndKey)
	}
	for _, shard := range summary.GetShards() {
		abbreviateBounds(shard.Shard)
		if shard.Fences = nil; shard.Survivor != nil {
			abbreviateBounds(shard.Survivor.Shard)
			shard.Survivor.LoggedShard = nil
		}
	}
	return summary
}
