package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// expiryProperty is timestampProperty for expiries. Pebble stores nothing for a block without any.
// It includes those of tombstones, so a search that meets an expired version has met its tombstone before.
const expiryProperty = "driftproof.expiries"

type expiryMapper struct{ timestampMapper }

func (expiryMapper) MapPointKey(key pebble.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if expiresAt := decodeExpiry(key.UserKey); expiresAt != 0 {
		return makeInterval(expiresAt-1, expiresAt), nil
	}
	return sstable.BlockInterval{}, nil
}

func newExpiryCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(expiryProperty, expiryMapper{}, nil)
}

// Expiry identifies a version that is due for deletion at ExpiresAt.
type Expiry struct {
	Key                keyspace.Key
	Version, ExpiresAt hlc.Timestamp
}

// ListExpiries returns one page of the keys in span, which may cover several tenants, whose newest version is a value with an expiry in (since, until].
// It reads only the memtables, and the blocks whose expiries overlap that interval. resumeKey is the start of the remaining span, or nil.
func (r *Reader) ListExpiries(span keyspace.Span, since, until hlc.Timestamp, maxKeyBytes int) (expiries []Expiry, resumeKey keyspace.Key, err error) {
	if r.err != nil || span.IsEmpty() || until <= since {
		return nil, nil, r.err
	}
	r.isForeground = false
	interval := makeInterval(since, until)
	cursor, err := newVersionCursor(r.iterator, makeSpanRange(tagVersion, span), sstable.NewBlockIntervalFilter(expiryProperty, interval.Lower, interval.Upper, nil))
	if err != nil {
		return nil, nil, r.engine.fail(err)
	}
	var target []byte
	for cursor.isPositioned() && r.getError() == nil {
		r.paceScan(cursor)
		prefix, entry := getPrefix(cursor.key), decodeSuffix(cursor.key)
		if cursor.stepCount > maxScanSteps || maxKeyBytes <= 0 {
			resumeKey = decodeKey(prefix)
			break
		}
		// The filter may have hidden a newer version.
		if cursor.state == pebble.IterValid && entry.kind == kindValue && since < entry.expiresAt && entry.expiresAt <= until &&
			r.seek(append(r.key[:0], prefix...), hlc.Max) && decodeTimestamp(r.iterator.Key()) == entry.timestamp {
			expiries, maxKeyBytes = append(expiries, Expiry{decodeKey(prefix), entry.timestamp, entry.expiresAt}), maxKeyBytes-len(prefix)
		}
		target = appendPrefixEnd(target[:0], prefix)
		cursor.advanceTo(target)
	}
	return expiries, resumeKey, r.engine.fail(errors.Join(r.getError(), cursor.iterator.Close()))
}

// decodeKey returns the tenant and the user key of a version's prefix.
func decodeKey(prefix []byte) keyspace.Key {
	return appendUserKey(append(make([]byte, 0, len(prefix)), prefix[1:userKeyOffset]...), prefix)
}
