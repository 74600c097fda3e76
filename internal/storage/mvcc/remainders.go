package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/wire"
)

// PutRemainders replaces the record of the spans whose data belongs to no shard.
func (b *Batch) PutRemainders(remainders []*wire.ReplicaProgress) {
	b.putMessage(makeMetadataKey(tagRemainders), &wire.Remainders{Spans: remainders})
}

// LoadRemainders returns the argument of the last PutRemainders.
func (e *Engine) LoadRemainders() ([]*wire.ReplicaProgress, error) {
	record := &wire.Remainders{}
	err := e.withIterator(nil, func(iterator *pebble.Iterator) error {
		return visitRange(iterator, makeTagRange(tagRemainders), func(_, value []byte) error { return record.UnmarshalVT(value) })
	})
	return record.Spans, err
}
