package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// timestampProperty is the interval of the timestamps of the versions in each block, index block and table.
//
// It depends only on the stored key, so Pebble's deletion of a version, and a pointer that replaces it, pass the same
// filters as the version. A filtered iterator is therefore exact within its interval. Outside it, the iterator omits
// some versions and shows some swept ones. Pebble reads all of a memtable, and of a table that lacks the property.
const timestampProperty = "driftproof.timestamps"

// makeInterval returns (since, until] in the half-open form of Pebble, which would otherwise overflow at hlc.Max.
func makeInterval(since, until hlc.Timestamp) sstable.BlockInterval {
	return sstable.BlockInterval{Lower: uint64(since), Upper: uint64(until)}
}

type timestampMapper struct{}

func (timestampMapper) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if key.UserKey[0] != tagVersion {
		return sstable.BlockInterval{}, nil
	}
	timestamp := decodeTimestamp(key.UserKey)
	return makeInterval(timestamp-1, timestamp), nil
}

func (timestampMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newTimestampCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(timestampProperty, timestampMapper{}, nil)
}

// newTimestampFilter skips the blocks and tables that have no version in (since, until].
func newTimestampFilter(since, until hlc.Timestamp) pebble.BlockPropertyFilter {
	interval := makeInterval(since, until)
	return sstable.NewBlockIntervalFilter(timestampProperty, interval.Lower, interval.Upper, nil)
}
