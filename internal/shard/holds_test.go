package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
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

func newReplicaWithHolds(t *testing.T, holds []mvcc.Hold) (*Replica, *holdHost) {
	host := &holdHost{batch: openTestEngine(t).NewBatch(), holds: mvcc.MakeHolds(holds)}
	t.Cleanup(func() { require.NoError(t, host.batch.Commit()) })
	state := &wire.ShardState{Shard: &wire.Descriptor{ShardId: 2, StartKey: keyspace.FullSpan().Start}}
	return &Replica{host: host, state: state, view: newView(state, nil)}, host
}

func raiseWatermark(r *Replica, watermark hlc.Timestamp) *wire.HoldChange {
	change := r.planHoldChange(r.view.Span, watermark, 0)
	r.applyWatermark(uint64(watermark), change)
	return change
}

func TestEntryAndStateDoNotGrowWithUnchangedHolds(t *testing.T) {
	const tenantCount, maxBytes = 9000, 64
	var holds []mvcc.Hold
	for tenant := range keyspace.TenantID(tenantCount) {
		holds = append(holds, mvcc.Hold{Tenant: tenant + 1, Timestamp: hlc.Timestamp(tenant + 1)})
	}
	replica, host := newReplicaWithHolds(t, holds)
	raiseWatermark(replica, tenantCount)
	host.holds = host.holds[1:]
	change := raiseWatermark(replica, tenantCount+1)
	require.Equal(t, host.holds, replica.holds)
	require.Less(t, change.SizeVT(), maxBytes)
	require.Less(t, replica.state.SizeVT(), maxBytes)
}

func TestHoldIsNotAddedBelowTheWatermark(t *testing.T) {
	replica, host := newReplicaWithHolds(t, []mvcc.Hold{{Tenant: mvcc.AllTenants, Timestamp: 5}})
	raiseWatermark(replica, 10)
	renewal := mvcc.Hold{Tenant: 1, Timestamp: 5}
	host.holds = mvcc.Holds{renewal, {Tenant: 1, Timestamp: 6}}
	raiseWatermark(replica, 11)
	require.Equal(t, mvcc.Holds{renewal}, replica.holds)
}
