package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// IsGroupOversized reports whether the key group at start exceeds keyspace.MaxGroupBytes. It fetches no value.
func (r *Reader) IsGroupOversized(start keyspace.Key) (bool, error) {
	if r.err != nil {
		return false, r.err
	}
	iterator, err := r.iterator.Clone(pebble.CloneOptions{IterOptions: makeSpanRange(tagVersion, keyspace.GroupSpan(start)).makeIteratorOptions()})
	if err != nil {
		return false, r.engine.fail(err)
	}
	var userKey []byte
	byteCount := 0
	for isValid := iterator.First(); isValid && byteCount <= keyspace.MaxGroupBytes; isValid = iterator.NextPrefix() {
		r.engine.options.Pace(0)
		if key := iterator.Key(); decodeSuffix(key).kind == kindValue {
			userKey = appendUserKey(userKey[:0], getPrefix(key))
			byteCount += keyspace.GroupKeyOverheadBytes + len(userKey) + getValueLength(iterator)
		}
	}
	return byteCount > keyspace.MaxGroupBytes, r.engine.fail(iterator.Close())
}

// getValueLength returns the length of the current version's value without fetching it.
func getValueLength(iterator *pebble.Iterator) int {
	value := iterator.LazyValue()
	return value.Len()
}
