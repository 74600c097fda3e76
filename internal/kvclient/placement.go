package kvclient

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// SetNodeMode sets a node's mode, unless mode is nil, and returns its progress toward that mode.
func (s *Session) SetNodeMode(ctx context.Context, node keyspace.NodeID, mode *wire.NodeMode) (*wire.NodeProgress, error) {
	send := s.changeCatalog
	if mode == nil {
		send = s.db.router.Control
	}
	response, err := send(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_SetNodeMode{SetNodeMode: &wire.SetNodeModeRequest{NodeId: uint64(node), Mode: mode}},
	})
	return response.GetNodeProgress(), err
}

// ListShards returns the controller's routes in key order, the catalog's first, and the load of each.
func (s *Session) ListShards(ctx context.Context) ([]*wire.Route, []*wire.ShardLoad, error) {
	response, err := s.db.router.ListShards(ctx)
	return response.GetDirectory().GetRoutes(), response.GetShardLoads(), err
}

// SplitShard makes key, which may be empty, the first key of a shard, and returns that shard's ID.
func (t *Tenant) SplitShard(ctx context.Context, key []byte) (keyspace.ShardID, error) {
	router := t.session.db.router
	ctx, cancel := router.WithDefaultTimeout(ctx)
	defer cancel()
	tenant, err := t.resolveID(ctx)
	if err != nil {
		return 0, err
	}
	response, err := router.Control(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_SplitShard{SplitShard: &wire.SplitShardRequest{TenantId: uint64(tenant), Key: key}},
	})
	if err != nil {
		return 0, err
	}
	return response.Directory.Routes[0].Shard.ID(), nil
}

// StartUpgrade makes version the required cluster version.
func (s *Session) StartUpgrade(ctx context.Context, version uint32) error {
	_, err := s.db.router.Control(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_Upgrade{Upgrade: &wire.UpgradeRequest{Version: version}}})
	return err
}
