package mvcc

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// ScanChecksums identify the values that a page's key range shows at a scan's two timestamps, changed or not. Each is
// a sum over those values of the hash of the stored key: tenant, user key, timestamp and request ID. It therefore
// needs no value, and does not depend on page or shard boundaries. Backups store it, so a change of the hash needs
// a new checksumVersion in package backup.
type ScanChecksums struct{ Since, At uint64 }

// hashVersionKey hashes the key that the version has on a replica where its value is not separated.
func hashVersionKey(key []byte) uint64 {
	if entry := decodeSuffix(key); entry.separatedBytes > 0 {
		entry.separatedBytes = 0
		key = entry.appendTo(bytes.Clone(key)[:splitKey(key)])
	}
	return xxhash.Sum64(key)
}

func (r *Reader) scanChanges(span keyspace.Span, options ScanOptions) (items []*wire.Item, resumeUserKey []byte, err error) {
	since, at, checksums := options.Since, options.At, options.Checksums
	if r.err != nil || span.IsEmpty() {
		return nil, nil, r.err
	}
	cursor, err := newVersionCursor(r.iterator, makeSpanRange(tagVersion, span))
	if err != nil {
		return nil, nil, r.engine.fail(err)
	}
	defer func() { err = r.engine.fail(errors.Join(err, r.completeReads(), cursor.iterator.Close())) }()
	var prefix, target []byte
	// findVersion returns the zero suffix if the key has no stored version at or below timestamp.
	findVersion := func(timestamp hlc.Timestamp) suffix {
		target = appendSeekSuffix(append(target[:0], prefix...), timestamp)
		cursor.advanceTo(target)
		if cursor.state != pebble.IterValid || !bytes.HasPrefix(cursor.key, prefix) {
			return suffix{}
		}
		return decodeSuffix(cursor.key)
	}
	result := newPage(options.Limit)
	for cursor.isPositioned() {
		r.paceScan(cursor)
		prefix = append(prefix[:0], getPrefix(cursor.key)...)
		if cursor.stepCount > maxScanSteps || result.isFull() {
			return result.items, appendUserKey(nil, prefix), nil
		}
		newest := findVersion(at)
		if checksums != nil && newest.kind == kindValue {
			checksums.At += hashVersionKey(cursor.key)
		}
		switch {
		case newest.timestamp <= since:
		case newest.kind == kindValue:
			var value []byte
			if value, err = r.fetchScannedValue(cursor, options.IsKeysOnly); err == nil {
				err = r.addItem(&result, newItem(prefix, newest.timestamp, value), newest)
			}
		case (options.WithAllDeletes && since != 0) || findVersion(since).kind == kindValue:
			err = r.addItem(&result, &wire.Item{Key: appendUserKey(nil, prefix), Deleted: true, Timestamp: uint64(newest.timestamp)}, newest)
		}
		if err != nil {
			return nil, nil, err
		}
		if checksums != nil && since != 0 && findVersion(since).kind == kindValue {
			checksums.Since += hashVersionKey(cursor.key)
		}
		target = appendPrefixEnd(target[:0], prefix)
		cursor.advanceTo(target)
	}
	return result.items, nil, cursor.iterator.Error()
}
