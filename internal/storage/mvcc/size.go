package mvcc

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// spanInspector describes the stored entries of a span, whatever their timestamps.
type spanInspector struct{ database *database }

// EstimateSize returns the approximate size of span's flushed data before compression, garbage included.
func (i spanInspector) EstimateSize(span keyspace.Span) (uint64, error) {
	if span.IsEmpty() {
		return 0, nil
	}
	var totalBytes float64
	for _, keys := range makeDataRanges(span) {
		// EstimateDiskUsage has a data race with the compaction picker in Pebble 2.1.7.
		levels, err := i.database.db.SSTables(pebble.WithKeyRangeFilter(keys.start, keys.end), pebble.WithApproximateSpanBytes(), pebble.WithProperties())
		if err != nil {
			return 0, i.database.fail(err)
		}
		for _, table := range slices.Concat(levels...) {
			// RawValueSize includes the values in blob files.
			rawBytes := table.Properties.RawKeySize + table.Properties.RawValueSize
			// ApproximateSpanBytes includes the table's index, filter and properties only if keys contain the whole table.
			share := min(float64(table.ApproximateSpanBytes)/float64(max(table.Properties.DataSize+table.Properties.ValueBlocksSize, 1)), 1)
			totalBytes += float64(rawBytes)*share + float64(sumSeparatedBytes(table, keys))
		}
	}
	return uint64(max(totalBytes, 0)), nil
}
