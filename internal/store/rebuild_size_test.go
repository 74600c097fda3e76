package store

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Remainders stand in for replicas, because the inventory lists both in the same form.
func TestInventoryOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	makeBound := func(index uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, keyspace.MaxKeyBytes-8), index)
	}
	var spans []*wire.ReplicaProgress
	for index := range uint64(8400) {
		shard := &wire.Descriptor{ShardId: testShard + 1 + index, StartKey: makeBound(index), EndKey: makeBound(index + 1)}
		spans = append(spans, &wire.ReplicaProgress{Shard: shard, NodeId: 1, IsRemainder: true})
	}
	runWithStore(t, func(f *storeFixture) {
		listPage := func(held []*wire.ReplicaProgress, cursor *wire.ReplicaCursor) (page *wire.ReplicaInventory, err error) {
			f.store.remainders.mutex.Lock()
			f.store.remainders.spans = held
			f.store.remainders.mutex.Unlock()
			f.runUnlocked(func() { page, err = f.store.ListProgress(cursor) })
			return page, err
		}
		unpaged, err := listPage(spans, nil)
		require.NoError(f, err)
		require.Greater(f, unpaged.SizeVT(), wire.MaxMessageBytes)
		remaining := unpaged.Replicas
		for cursor := (&wire.ReplicaCursor{}); cursor != nil; {
			page, err := listPage(spans, cursor)
			require.NoError(f, err)
			require.LessOrEqual(f, page.SizeVT(), wire.MaxMessageBytes)
			for index, replica := range page.Replicas {
				require.Equal(f, remaining[index].Shard.ShardId, replica.Shard.ShardId)
			}
			if remaining, cursor = remaining[len(page.Replicas):], page.NextCursor; cursor != nil {
				_, err = listPage(spans[1:], cursor)
				require.Equal(f, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err), "the page would skip a replica")
			}
		}
		require.Empty(f, remaining)
	})
}
