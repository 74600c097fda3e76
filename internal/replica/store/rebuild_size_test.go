package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Orphaned spans stand in for replicas, because the inventory lists both in the same form.
func TestInventoryOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	makeBound := func(index uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, keyspace.MaxKeyBytes-8), index)
	}
	var spans []*wire.ReplicaProgress
	for index := range uint64(8400) {
		shard := &wire.Descriptor{ShardId: testShard + 1 + index, StartKey: makeBound(index), EndKey: makeBound(index + 1)}
		spans = append(spans, &wire.ReplicaProgress{Shard: shard, NodeId: 1, IsOrphaned: true})
	}
	runWithStore(t, func(f *storeFixture) {
		f.store.orphanedSpans.mutex.Lock()
		f.store.orphanedSpans.spans = spans
		f.store.orphanedSpans.mutex.Unlock()
		var inventory *wire.ReplicaInventory
		var err error
		f.runUnlocked(func() { inventory, err = f.store.ListProgress() })
		require.NoError(f, err)
		require.Greater(f, inventory.SizeVT(), wire.MaxMessageBytes)
		var pager wire.ReplicaPager[*wire.ReplicaProgress]
		remaining := inventory.Replicas
		for page := (&wire.ReplicaInventory{NextCursor: &wire.ReplicaCursor{}}); page.NextCursor != nil; remaining = remaining[len(page.Replicas):] {
			page.Replicas, page.NextCursor, err = pager.SelectPage(page.NextCursor, inventory.Replicas, rand.Uint64)
			require.NoError(f, err)
			require.LessOrEqual(f, page.SizeVT(), wire.MaxMessageBytes)
			for index, replica := range page.Replicas {
				require.Equal(f, remaining[index].Shard.ShardId, replica.Shard.ShardId)
			}
		}
		require.Empty(f, remaining)
	})
}
