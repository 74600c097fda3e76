package kvclient

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Watermark bounds the timestamps that a tenant can be read at.
type Watermark struct {
	// Watermark is the minimum over the tenant's shards. Reads below it are refused, except at an exact snapshot.
	Watermark hlc.Timestamp
	// SafePoint is at or above Watermark. Reads at or above it are permitted.
	SafePoint hlc.Timestamp
}

// Watermark asks every shard of the tenant, then the catalog.
func (t *Tenant) Watermark(ctx context.Context) (Watermark, error) {
	router := t.session.db.router
	ctx, cancel := router.WithDefaultTimeout(ctx)
	defer cancel()
	tenant, err := t.resolveID(ctx)
	if err != nil {
		return Watermark{}, err
	}
	watermark := hlc.Max
	err = router.VisitShards(ctx, keyspace.TenantSpan(tenant), &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP},
		func(response *wire.Response) { watermark = min(watermark, hlc.Timestamp(response.Watermark)) })
	if err != nil {
		return Watermark{}, err
	}
	response, err := t.session.callController(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_GetSafePoint{GetSafePoint: &wire.GetSafePointRequest{TenantId: uint64(tenant)}},
	})
	if err != nil {
		return Watermark{}, err
	}
	return Watermark{Watermark: watermark, SafePoint: hlc.Timestamp(response.SafePoint)}, nil
}

// Location is the shard that holds a key. Nodes are given by address.
type Location struct {
	ShardID  keyspace.ShardID
	Leader   string
	Replicas []string
}

// Locate returns the location of key as its shard's leader reports it.
func (t *Tenant) Locate(ctx context.Context, key []byte) (Location, error) {
	if err := wire.ValidateKeyValue(key, nil); err != nil {
		return Location{}, err
	}
	router := t.session.db.router
	ctx, cancel := router.WithDefaultTimeout(ctx)
	defer cancel()
	response, tenant := t.read(ctx, key, ReadOptions{}, func(ctx context.Context, view readView) *wire.Response {
		return t.probeKey(ctx, view, key)
	})
	if response.Code == wire.Code_CODE_OK {
		response = t.session.db.sendRequest(ctx, readView{tenant: tenant}.newRequest(wire.Operation_OPERATION_READ_TIMESTAMP, key))
	}
	if err := response.Err(); err != nil {
		return Location{}, err
	}
	shard := response.GetRoute().GetShard()
	location := Location{ShardID: keyspace.ShardID(shard.GetShardId())}
	for _, replica := range shard.GetReplicas() {
		address, isKnown := router.FindAddress(replica.Node())
		for ; !isKnown; address, isKnown = router.FindAddress(replica.Node()) {
			if err := router.RefreshNodes(ctx); err != nil {
				return Location{}, err
			}
		}
		location.Replicas = append(location.Replicas, address)
		if replica.NodeId == response.Route.LeaderNodeId {
			location.Leader = address
		}
	}
	return location, nil
}
