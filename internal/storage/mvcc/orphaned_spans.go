package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/wire"
)

// PutOrphanedSpans replaces the record of the spans whose data belongs to no shard.
func (b *Batch) PutOrphanedSpans(orphanedSpans []*wire.ReplicaProgress) {
	b.putMessage(makeMetadataKey(tagOrphanedSpans), &wire.OrphanedSpans{Spans: orphanedSpans})
}

// LoadOrphanedSpans returns the argument of the last PutOrphanedSpans.
func (l shardLoader) LoadOrphanedSpans() ([]*wire.ReplicaProgress, error) {
	record := &wire.OrphanedSpans{}
	err := l.database.withIterator(nil, func(iterator *pebble.Iterator) error {
		return visitRange(iterator, makeTagRange(tagOrphanedSpans), func(_, value []byte) error { return record.UnmarshalVT(value) })
	})
	return record.Spans, err
}
