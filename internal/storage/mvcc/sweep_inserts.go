package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// minInsertRun keys in a row without garbage suggest a bulk load. The number doubles after each wrong guess.
const minInsertRun = 8

// insertRun passes keys that are adjacent in storage and have one value each, for a tenth of the cost of seeks.
// It only saves the seeks that would delete nothing.
type insertRun struct {
	view *pebble.Iterator
	keys keyRange
	// cursor is nil until the first guess.
	cursor *versionCursor
	// length counts the latest keys without garbage. The cursor is used while length >= minLength.
	length, minLength int
}

// recordKey takes the outcome of a key's seek.
func (r *insertRun) recordKey(hadGarbage bool) {
	if r.length++; hadGarbage {
		r.length = 0
	}
}

// skipKey reports whether seekKey finds a value without an older version. It may miss that. The seek keys must ascend.
func (r *insertRun) skipKey(seekKey []byte) (isSkipped bool, err error) {
	if r.length < r.minLength || !r.keys.contains(seekKey) {
		return false, nil
	}
	if r.cursor == nil {
		if r.cursor, err = openVersionCursor(r.view, r.keys, 0); err != nil {
			return false, err
		}
	}
	c, prefix := r.cursor, getPrefix(seekKey)
	if r.length == r.minLength {
		c.state = c.iterator.SeekGEWithLimit(seekKey, c.raiseLimit())
	}
	if c.state == pebble.IterValid && bytes.Equal(getPrefix(c.key), prefix) && decodeSuffix(c.key).kind == kindValue {
		c.state = c.iterator.NextWithLimit(c.raiseLimit())
		isSkipped = !c.isPositioned() || !bytes.Equal(getPrefix(c.key), prefix)
	}
	switch {
	case isSkipped:
		r.length++
	case r.length < 2*r.minLength:
		r.length, r.minLength = 0, 2*r.minLength
	default:
		r.length = 0
	}
	return isSkipped, c.iterator.Error()
}

func (r *insertRun) close() error {
	if r.cursor == nil {
		return nil
	}
	return r.cursor.iterator.Close()
}
