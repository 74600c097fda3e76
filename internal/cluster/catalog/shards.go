package catalog

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// descriptorChunkSize keeps an update below fullTransactionBytes even with keys of the greatest length.
const descriptorChunkSize = 100

// StoredDescriptor is a descriptor with the timestamp at which the catalog stored it.
type StoredDescriptor struct {
	*wire.Descriptor
	StoredAt hlc.Timestamp
}

// LastInitialShard returns the highest shard ID of the bootstrap plan. Splits create the higher ones.
func (c *Catalog) LastInitialShard() keyspace.ShardID { return c.lastInitialShard }

// HighWater returns a timestamp at or above every commit that this handle has seen succeed, and below every later one.
func (c *Catalog) HighWater() hlc.Timestamp { return hlc.Timestamp(c.highWater.Load()) }

// AllocateShardIDs returns the first of count consecutive IDs that no other call returns.
func (c *Catalog) AllocateShardIDs(ctx context.Context, count int) (keyspace.ShardID, error) {
	var first keyspace.ShardID
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		first = keyspace.ShardID(t.root.LastShardId + 1)
		t.root.LastShardId += uint64(count)
		t.isDirty = true
		return nil
	})
	if err != nil {
		return 0, err
	}
	return first, nil
}

// ListDescriptors returns the stored descriptors, in StoredAt order. A shard's own may be newer, and they may overlap or leave gaps.
func (c *Catalog) ListDescriptors(ctx context.Context) ([]StoredDescriptor, error) {
	items, err := c.scanPrefix(ctx, shardPrefix, 0)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(items, func(a, b *wire.Item) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	descriptors, err := decodeItems[wire.Descriptor](items)
	stored := make([]StoredDescriptor, len(descriptors))
	for index, descriptor := range descriptors {
		stored[index] = StoredDescriptor{Descriptor: descriptor, StoredAt: hlc.Timestamp(items[index].Timestamp)}
	}
	return stored, err
}

// PutDescriptors stores each descriptor whose generation is higher than the stored one's, and then deletes those of removed.
func (c *Catalog) PutDescriptors(ctx context.Context, descriptors []*wire.Descriptor, removed []keyspace.ShardID) error {
	for chunk := range slices.Chunk(descriptors, descriptorChunkSize) {
		keys := make([]string, len(chunk))
		for index, descriptor := range chunk {
			keys[index] = makeIDKey(shardPrefix, descriptor.ShardId)
		}
		_, err := c.submit(ctx, 0, func(t *transaction) error {
			for index, descriptor := range chunk {
				if stored, _ := getRecord[wire.Descriptor](t, keys[index]); descriptor.Generation > stored.GetGeneration() {
					t.put(keys[index], descriptor)
				}
			}
			return nil
		}, keys...)
		if err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(removed, descriptorChunkSize) {
		_, err := c.submit(ctx, 0, func(t *transaction) error {
			for _, id := range chunk {
				t.delete(makeIDKey(shardPrefix, uint64(id)))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
