package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxScanSteps ends a page at the next user key, however few items it has (G6).
	maxScanSteps = 2 * MaxPageItems
	// stepsBeforeSeek is how many versions of a key a scan steps over before it seeks.
	stepsBeforeSeek = 4
)

// ScanOptions select a page of a scan.
type ScanOptions struct {
	// Since, if not 0, selects each value written in (Since, At], and a tombstone for each key that had
	// a value at Since and has none at At. The result is exact only if the watermark is at or below it.
	Since, At hlc.Timestamp
	Limit     int
	IsReverse bool
	// IsKeysOnly omits the values, and reads no blob file.
	IsKeysOnly bool
	// WithAllDeletes also selects the tombstones in (Since, At] of keys without a value at Since. It excludes IsReverse.
	WithAllDeletes bool
	// Checksums, unless nil, gets the page's checksums added. It excludes IsReverse.
	Checksums *ScanChecksums
	// Watermark is at or above that of every sweep in the Reader's view. Cached checksums below it are of no use.
	Watermark hlc.Timestamp
}

// ScanPage returns one page of what span, which must lie within one tenant, shows at options.At. resumeUserKey is the start
// of the remaining span, or in reverse its exclusive end, and nil if none remains. A page may be empty without being
// the last. It may omit a key whose deletion at or below options.At was committed after NewReader.
func (r *Reader) ScanPage(span keyspace.Span, options ScanOptions) (items []*wire.Item, resumeUserKey []byte, err error) {
	r.isForeground = IsShortScan(options.Limit)
	switch {
	case options.IsReverse:
		return r.scanReverse(span, options)
	case options.Since != 0 || options.Checksums != nil:
		return r.scanChanges(span, options)
	default:
		return r.scanValues(span, options)
	}
}

// Scan is ScanPage for the values in ascending order.
func (r *Reader) Scan(span keyspace.Span, at hlc.Timestamp, limit int) (items []*wire.Item, resumeUserKey []byte, err error) {
	return r.ScanPage(span, ScanOptions{At: at, Limit: limit})
}

// newItem copies the user key of prefix, and value, into one allocation.
func newItem(prefix []byte, timestamp hlc.Timestamp, value []byte) *wire.Item {
	buffer := appendUserKey(make([]byte, 0, len(prefix)-userKeyOffset+len(value)), prefix)
	keyBytes := len(buffer)
	buffer = append(buffer, value...)
	return &wire.Item{Key: buffer[:keyBytes:keyBytes], Value: buffer[keyBytes:], Timestamp: uint64(timestamp)}
}

func (r *Reader) scanValues(span keyspace.Span, options ScanOptions) (items []*wire.Item, resumeUserKey []byte, err error) {
	result := newPage(options.Limit)
	resumePrefix, err := r.visitValues(span, options.At, &result, options.IsKeysOnly, func(prefix []byte, entry suffix, stored []byte) error {
		return r.addItem(&result, newItem(prefix, entry.timestamp, stored), entry)
	})
	if err != nil {
		return nil, nil, err
	}
	if resumePrefix != nil {
		resumeUserKey = appendUserKey(nil, resumePrefix)
	}
	return result.items, resumeUserKey, nil
}

// Checksum hashes the tenants, keys, timestamps, expiries and values that span shows at timestamp at.
// The checksums of adjacent spans add up to that of their union.
func (r *Reader) Checksum(span keyspace.Span, at hlc.Timestamp) (checksum, itemCount uint64, err error) {
	digest := xxhash.New()
	var header []byte
	addValue := func(header, value []byte) {
		digest.Reset()
		_, _ = digest.Write(header) // A Digest never fails.
		_, _ = digest.Write(value)
		checksum += digest.Sum64()
		itemCount++
	}
	_, err = r.visitValues(span, at, nil, false, func(prefix []byte, entry suffix, stored []byte) error {
		header = binary.BigEndian.AppendUint64(append(header[:0], prefix...), uint64(entry.timestamp))
		if entry.expiresAt != 0 {
			header = binary.BigEndian.AppendUint64(header, uint64(entry.expiresAt))
		}
		if entry.separatedBytes > 0 {
			header := bytes.Clone(header)
			return r.deferRead(stored, func(value []byte) { addValue(header, value) })
		}
		addValue(header, stored)
		return nil
	})
	return checksum, itemCount, err
}

// visitValues calls visit with each value or pointer that span shows at timestamp at, until bounded is full or
// maxScanSteps stops it. If bounded is nil, it reads every key. It returns the prefix of the key at which it stopped, or nil at the end of span.
func (r *Reader) visitValues(span keyspace.Span, at hlc.Timestamp, bounded *page, isKeysOnly bool,
	visit func(prefix []byte, entry suffix, stored []byte) error,
) (resumePrefix []byte, err error) {
	if r.err != nil || span.IsEmpty() {
		return nil, r.err
	}
	keys := makeSpanRange(tagVersion, span)
	cursor, err := newVersionCursor(r.iterator, keys)
	if err != nil {
		return nil, r.engine.fail(err)
	}
	defer func() { err = r.engine.fail(errors.Join(err, r.completeReads(), cursor.iterator.Close())) }()
	if bounded != nil {
		r.skipDeletedKeys(cursor, keys, at)
	}
	var prefix, target []byte
	for absentCount := 0; cursor.isPositioned(); absentCount++ {
		r.paceScan(cursor)
		prefix = append(prefix[:0], getPrefix(cursor.key)...)
		if bounded != nil && cursor.stepCount > maxScanSteps {
			return prefix, nil
		}
		if bounded != nil && absentCount > absentKeysBeforeSkip {
			r.skipDeletedKeys(cursor, keyRange{prefix, keys.end}, at)
			absentCount = 0
			continue
		}
		target = appendSeekSuffix(append(target[:0], prefix...), at)
		cursor.advanceTo(target)
		// A swept version at or below at means that the key is absent, since all older ones are swept too.
		if cursor.state == pebble.IterValid && bytes.HasPrefix(cursor.key, prefix) {
			if entry := decodeSuffix(cursor.key); entry.kind == kindValue {
				if bounded != nil && bounded.isFull() {
					return prefix, nil
				}
				value, err := r.fetchScannedValue(cursor, isKeysOnly)
				if err == nil {
					err = visit(prefix, entry, value)
				}
				if err != nil {
					return nil, err
				}
				absentCount = 0
			}
		}
		target = appendPrefixEnd(target[:0], prefix)
		cursor.advanceTo(target)
	}
	return nil, cursor.iterator.Error()
}

// versionCursor stops at every version, including the swept ones that no compaction has dropped yet.
// A plain Pebble iterator would pass any number of those within one call. Pebble shows each of them to
// SkipPoint, which lowers the limit of the call in progress, so that it pauses before the following key.
type versionCursor struct {
	iterator *pebble.Iterator
	// state is IterValid at a stored version, and IterAtLimit at a swept one.
	state     pebble.IterValidityState
	key       []byte
	limit     []byte
	stepCount int
}

func newVersionCursor(view *pebble.Iterator, keys keyRange, filters ...pebble.BlockPropertyFilter) (*versionCursor, error) {
	c, err := openVersionCursor(view, keys, 0, filters...)
	if err == nil {
		c.state = c.iterator.SeekGEWithLimit(keys.start, c.raiseLimit())
	}
	return c, err
}

// openVersionCursor returns a cursor without a position. A limit that starts with pausingLimit pauses it in its direction.
func openVersionCursor(view *pebble.Iterator, keys keyRange, pausingLimit byte, filters ...pebble.BlockPropertyFilter) (*versionCursor, error) {
	c := &versionCursor{limit: makeMetadataKey(0)}
	options := keys.makeIteratorOptions()
	options.PointKeyFilters = filters
	options.SkipPoint = func(key []byte) bool {
		c.key = append(c.key[:0], key...)
		c.limit[0] = pausingLimit
		c.stepCount++
		return false
	}
	var err error
	c.iterator, err = view.Clone(pebble.CloneOptions{IterOptions: options})
	return c, err
}

func (r *Reader) fetchScannedValue(cursor *versionCursor, isKeysOnly bool) ([]byte, error) {
	if isKeysOnly {
		r.omittedValueBytes += uint64(getValueLength(cursor.iterator))
		return nil, nil
	}
	return r.fetchValue(cursor.iterator)
}

func (c *versionCursor) raiseLimit() []byte {
	c.limit[0] = math.MaxUint8
	return c.limit
}

func (c *versionCursor) isPositioned() bool { return c.state != pebble.IterExhausted }

// advanceTo moves forward to the first version at or above target.
func (c *versionCursor) advanceTo(target []byte) {
	for attempt := 0; c.isPositioned() && bytes.Compare(c.key, target) < 0; attempt++ {
		if attempt < stepsBeforeSeek {
			c.state = c.iterator.NextWithLimit(c.raiseLimit())
		} else {
			c.state = c.iterator.SeekGEWithLimit(target, c.raiseLimit())
		}
	}
}
