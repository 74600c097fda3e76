package catalogtest

import (
	"encoding/binary"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// MakeNodes returns zoneSizes[0] nodes of zone "a", then those of zone "b", and so on.
func MakeNodes(zoneSizes ...int) (nodes []*wire.Node) {
	for zone, size := range zoneSizes {
		for range size {
			name := fmt.Sprint("node-", len(nodes)+1)
			nodes = append(nodes, &wire.Node{Address: name, DiskToken: name, Zone: string(rune('a' + zone)), StartCount: 1})
		}
	}
	return nodes
}

// MergeDescriptors returns the descriptor of left after it has absorbed right.
func MergeDescriptors(left, right *wire.Descriptor) *wire.Descriptor {
	merged := left.CloneVT()
	merged.EndKey, merged.Generation = right.EndKey, max(left.Generation, right.Generation)+1
	return merged
}

// MakeRoutesWithLongBounds returns routes whose descriptors together exceed wire.MaxMessageBytes.
func MakeRoutesWithLongBounds() (routes []*wire.Route) {
	makeBound := func(index uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, keyspace.MaxKeyBytes-8), index)
	}
	for index := range uint64(8400) {
		routes = append(routes, &wire.Route{Shard: &wire.Descriptor{ShardId: index + 2, StartKey: makeBound(index), EndKey: makeBound(index + 1)}})
	}
	return routes
}
