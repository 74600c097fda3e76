package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The lineages are stored apart from the shard's state, because every batch rewrites that.
func makeLineagesKey(shard keyspace.ShardID) []byte {
	return makeMetadataKey(tagLineages, uint64(shard))
}

// PutLineages replaces the lineages of shard. It does nothing for nil, which a shard has only before its first lineage.
func (b *Batch) PutLineages(shard keyspace.ShardID, lineages *wire.Lineages) {
	if lineages != nil {
		b.putMessage(makeLineagesKey(shard), lineages)
	}
}

func readLineages(iterator *pebble.Iterator, shard keyspace.ShardID) (lineages *wire.Lineages, err error) {
	err = visitRange(iterator, makeShardRange(tagLineages, shard), func(_, value []byte) error {
		lineages = new(wire.Lineages)
		return lineages.UnmarshalVT(value)
	})
	return lineages, err
}

func (i *Import) stageLineages(lineages *wire.Lineages) error {
	if lineages == nil {
		return nil
	}
	if err := i.tables.startRange(makeShardRange(tagLineages, i.shard.ID())); err != nil {
		return err
	}
	return i.stageMessage(makeLineagesKey(i.shard.ID()), lineages)
}
