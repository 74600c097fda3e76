package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

type holdHost struct {
	Host
	batch *mvcc.Batch
	holds mvcc.Holds
}

func (h *holdHost) Batch() *mvcc.Batch { return h.batch }

func (h *holdHost) ListHolds(span keyspace.Span) (mvcc.Holds, uint64) {
	return h.holds.SelectSpan(span), 1
}

func newDataWithHolds(t *testing.T, holds []mvcc.Hold) (*shardData, *holdHost) {
	host := &holdHost{batch: openTestEngine(t).NewBatch(), holds: mvcc.MakeHolds(holds)}
	t.Cleanup(func() { require.NoError(t, host.batch.Commit()) })
	state := &wire.ShardState{Shard: &wire.Descriptor{ShardId: 2, StartKey: keyspace.FullSpan().Start}}
	return newShardData(nil, host, mvcc.StoredShard{State: state}), host
}

func raiseWatermark(data *shardData, watermark hlc.Timestamp) *wire.HoldChange {
	change := data.planHoldChange(data.view.Span, watermark, 0)
	data.applyWatermark(uint64(watermark), change)
	return change
}

func TestEntryAndStateDoNotGrowWithUnchangedHolds(t *testing.T) {
	const tenantCount, maxBytes = 9000, 64
	var holds []mvcc.Hold
	for tenant := range keyspace.TenantID(tenantCount) {
		holds = append(holds, mvcc.Hold{Tenant: tenant + 1, Timestamp: hlc.Timestamp(tenant + 1)})
	}
	data, host := newDataWithHolds(t, holds)
	raiseWatermark(data, tenantCount)
	host.holds = host.holds[1:]
	change := raiseWatermark(data, tenantCount+1)
	require.Equal(t, host.holds, data.holds)
	require.Less(t, change.SizeVT(), maxBytes)
	require.Less(t, data.state.SizeVT(), maxBytes)
}

func TestHoldIsNotAddedBelowTheWatermark(t *testing.T) {
	data, host := newDataWithHolds(t, []mvcc.Hold{{Tenant: mvcc.AllTenants, Timestamp: 5}})
	raiseWatermark(data, 10)
	renewal := mvcc.Hold{Tenant: 1, Timestamp: 5}
	host.holds = mvcc.Holds{renewal, {Tenant: 1, Timestamp: 6}}
	raiseWatermark(data, 11)
	require.Equal(t, mvcc.Holds{renewal}, data.holds)
}

// Replicas purge an ID without a lifetime at different moments, so only a checksum that leaves it out is comparable.
func TestChecksumBelowAnEarlyPurgeIsRefused(t *testing.T) {
	data, host := newDataWithHolds(t, nil)
	isRefused := func(data *shardData, timestamp hlc.Timestamp) bool {
		return data.newRead(&Call{Request: &wire.Request{Operation: wire.Operation_OPERATION_CHECKSUM}}, timestamp).isRefused()
	}
	data.applyFence(&wire.Fence{TenantId: 1, Timestamp: 10, CreatedAt: 5, DeletedAt: 11})
	require.False(t, isRefused(data, 9))
	data.applyFence(&wire.Fence{TenantId: 2, Timestamp: 10, CreatedAt: 11, DeletedAt: 11})
	for _, data := range []*shardData{data, newShardData(nil, host, data.CloneStored())} {
		require.True(t, isRefused(data, 9))
		require.False(t, isRefused(data, 10))
	}
}
