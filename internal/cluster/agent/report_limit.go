package agent

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxReportListBytes bounds each list of descriptors in a report. Later reports have the rest.
	maxReportListBytes = 4 << 20
	// maxRelayedReportBytes keeps a full batch within half of a message. A larger report goes directly to the controller.
	maxRelayedReportBytes = wire.MaxMessageBytes / 2 / reporting.MaxBatchSize
)

// limitReportList divides items, which are in shard ID order. The selection starts at
// *nextID and wraps around. It sets *nextID to the first omitted shard, or to 0.
func limitReportList[Item interface{ SizeVT() int }](items []Item, nextID *keyspace.ShardID, getID func(Item) keyspace.ShardID) (selected, omitted []Item) {
	if start := slices.IndexFunc(items, func(item Item) bool { return getID(item) >= *nextID }); start > 0 {
		items = slices.Concat(items[start:], items[:start])
	}
	byteCount := 0
	for index, item := range items {
		if byteCount += item.SizeVT(); byteCount > maxReportListBytes {
			*nextID = getID(item)
			return items[:index], items[index:]
		}
	}
	*nextID = 0
	return items, nil
}
