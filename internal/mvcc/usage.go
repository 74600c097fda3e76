package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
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

// MeasureNewest is MeasurePage for the newest versions, with a page that ends at the first key after maxSteps versions.
// It never waits for the pacer, so a shard's worker may call it.
func (r *Reader) MeasureNewest(span keyspace.Span, maxSteps int) (usage Usage, resumeUserKey []byte, err error) {
	if r.err != nil || span.IsEmpty() {
		return Usage{}, nil, r.err
	}
	cursor, err := newVersionCursor(r.iterator, makeSpanRange(tagVersion, span))
	if err != nil {
		return Usage{}, nil, r.engine.fail(err)
	}
	defer func() { err = r.engine.fail(errors.Join(err, cursor.iterator.Close())) }()
	var userKey []byte
	for ; cursor.isPositioned(); cursor.advanceTo(r.key) {
		prefix, isFirstKey := getPrefix(cursor.key), userKey == nil
		userKey = appendUserKey(userKey[:0], prefix)
		if cursor.stepCount > maxSteps && !isFirstKey {
			return usage, userKey, nil
		}
		// A key whose newest version is swept is absent.
		if cursor.state == pebble.IterValid && decodeSuffix(cursor.key).kind == kindValue {
			usage.KeyCount++
			usage.KeyBytes += uint64(len(userKey))
			usage.ValueBytes += uint64(getValueLength(cursor.iterator))
		}
		r.key = appendPrefixEnd(r.key[:0], prefix)
	}
	return usage, nil, cursor.iterator.Error()
}

// FindFirstTenant returns the first tenant that has a version in span, even a swept one.
func (e *Engine) FindFirstTenant(span keyspace.Span) (tenant keyspace.TenantID, isFound bool, err error) {
	if span.IsEmpty() {
		return 0, false, nil
	}
	keys := makeSpanRange(tagVersion, span)
	err = e.withIterator(keys.makeIteratorOptions(), func(iterator *pebble.Iterator) error {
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
