package mvcc

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// reverseScan meets the versions of each key oldest first. Like versionCursor it pauses at swept versions, and it
// ignores them: a sweep removes no version that a permitted read could see, and a tombstone only with all older ones (G3).
type reverseScan struct {
	*versionCursor
	ScanOptions
	reader *Reader

	// newest is the current key's version at At. With Since, the cursor has a filter, so it is exact only above Since.
	newest suffix
	// value is that of newest. It is backed by the two fields below it, or by the reader's iterator.
	value       pebble.LazyValue
	valueBuffer []byte
	fetcher     pebble.LazyFetcher
}

func (r *Reader) scanReverse(span keyspace.Span, options ScanOptions) (items []*wire.Item, resumeUserKey []byte, err error) {
	if r.err != nil || span.IsEmpty() {
		return nil, nil, r.err
	}
	keys, s := makeSpanRange(tagVersion, span), &reverseScan{ScanOptions: options, reader: r}
	var filters []pebble.BlockPropertyFilter
	if options.Since != 0 {
		filters = append(filters, newTimestampFilter(options.Since, options.At))
	}
	if s.versionCursor, err = openVersionCursor(r.iterator, keys, math.MaxUint8, filters...); err != nil {
		return nil, nil, r.engine.fail(err)
	}
	defer func() { err = r.engine.fail(errors.Join(err, r.completeReads(), s.iterator.Close())) }()
	result := newPage(options.Limit)
	var prefix []byte
	for s.seekBelow(keys.end); s.isPositioned(); {
		r.paceScan(s.versionCursor)
		if prefix != nil && (s.stepCount > maxScanSteps || result.isFull()) {
			return result.items, appendUserKey(nil, prefix), nil
		}
		prefix = append(prefix[:0], getPrefix(s.key)...)
		if err := s.passKey(prefix); err != nil {
			return nil, nil, err
		}
		isDeleted := s.newest.kind != kindValue
		if s.newest.timestamp <= s.Since || (isDeleted && !s.hadValue(prefix)) {
			if err := r.getError(); err != nil {
				return nil, nil, err
			}
			continue
		}
		var value []byte
		if !isDeleted && !s.IsKeysOnly {
			if value, err = s.fetchValue(); err != nil {
				return nil, nil, err
			}
		}
		item := newItem(prefix, s.newest.timestamp, value)
		item.Deleted = isDeleted
		if err := r.addItem(&result, item, s.newest); err != nil {
			return nil, nil, err
		}
	}
	return result.items, nil, s.iterator.Error()
}

func (s *reverseScan) fetchValue() ([]byte, error) {
	defer s.reader.admitValue(s.value.Len())()
	value, _, err := s.value.Value(nil)
	return value, err
}

func (s *reverseScan) seekBelow(key []byte) {
	s.state = s.iterator.SeekLTWithLimit(key, s.lowerLimit())
}

func (s *reverseScan) lowerLimit() []byte {
	s.limit[0] = 0
	return s.limit
}

// passKey moves from the oldest version of the key with prefix to the preceding key, and sets newest and value.
func (s *reverseScan) passKey(prefix []byte) error {
	s.newest = suffix{}
	for stepCount := 0; s.isPositioned() && bytes.HasPrefix(s.key, prefix); stepCount++ {
		if stepCount > stepsBeforeSeek {
			s.seekBelow(prefix)
			return s.seekNewest(prefix)
		}
		if entry := decodeSuffix(s.key); s.state == pebble.IterValid && entry.timestamp <= s.At {
			s.newest = entry
			if value := s.iterator.LazyValue(); !s.IsKeysOnly {
				s.value, s.valueBuffer = value.Clone(s.valueBuffer[:0], &s.fetcher)
			}
		}
		s.state = s.iterator.PrevWithLimit(s.lowerLimit())
	}
	return s.iterator.Error()
}

// seekNewest replaces the steps over a key with many versions.
func (s *reverseScan) seekNewest(prefix []byte) error {
	r := s.reader
	if s.newest = (suffix{}); r.seek(append(r.key[:0], prefix...), s.At) {
		s.newest, s.value = decodeSuffix(r.iterator.Key()), r.iterator.LazyValue()
	}
	return r.getError()
}

// hadValue reports whether the key with prefix had a value at Since.
func (s *reverseScan) hadValue(prefix []byte) bool {
	r := s.reader
	return s.Since != 0 && r.seek(append(r.key[:0], prefix...), s.Since) && decodeSuffix(r.iterator.Key()).kind == kindValue
}
