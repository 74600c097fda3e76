package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// Usage holds the totals of the items of a scan.
type Usage struct{ KeyCount, KeyBytes, ValueBytes uint64 }

// MeasurePage returns the totals of one page of Scan, and reads no value.
func (r *Reader) MeasurePage(span keyspace.Span, at hlc.Timestamp) (usage Usage, resumeUserKey []byte, err error) {
	r.omittedValueBytes = 0
	items, resumeUserKey, err := r.scanValues(span, ScanOptions{At: at, Limit: MaxPageItems, IsKeysOnly: true})
	usage.KeyCount, usage.ValueBytes = uint64(len(items)), r.omittedValueBytes
	for _, item := range items {
		usage.KeyBytes += uint64(len(item.Key))
	}
	return usage, resumeUserKey, err
}

// FindFirstTenant returns the first tenant that has a version in span, even a swept one.
func (i spanInspector) FindFirstTenant(span keyspace.Span) (tenant keyspace.TenantID, isFound bool, err error) {
	if span.IsEmpty() {
		return 0, false, nil
	}
	keys := makeSpanRange(tagVersion, span)
	err = i.database.withIterator(keys.makeIteratorOptions(), func(iterator *pebble.Iterator) error {
		cursor, err := newVersionCursor(iterator, keys)
		if err != nil {
			return err
		}
		if isFound = cursor.isPositioned(); isFound {
			tenant = keyspace.Key(cursor.key[1:userKeyOffset]).Tenant()
		}
		return cursor.iterator.Close()
	})
	return tenant, isFound, err
}
