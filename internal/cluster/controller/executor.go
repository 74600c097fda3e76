package controller

import (
	"context"
	"log/slog"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxPassDelay is how late a pass may be and still count the whole time since the last one.
	maxPassDelay = time.Second
	// actionConcurrency bounds the requests of one pass.
	actionConcurrency = 128
)

// runPlacement plans and executes actions until ctx is done.
func (s *termState) runPlacement(ctx context.Context) {
	runtime := s.config.Runtime
	group := task.NewGroup(runtime)
	defer group.Wait()
	for previous := runtime.Now(); ; {
		interval := s.placer.getPlanInterval(runtime.Now())
		if runtime.WaitForTick(ctx, interval) != nil {
			return
		}
		// The limit keeps a pause of this process from counting as the nodes' silence.
		now := runtime.Now()
		elapsed := min(now.Sub(previous), interval+maxPassDelay)
		previous = now
		s.placer.settings.Store(s.limits.getSettings())
		actions := s.placer.planPass(now, elapsed)
		if len(actions) > 0 {
			group.Go(func() { s.executePass(ctx, actions) })
		}
	}
}

// executePass runs beside the later passes, so an overloaded leader can take as long as its action is pending, and delays no other shard.
func (s *termState) executePass(ctx context.Context, actions []placement.Action) {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, pendingTimeout)
	defer cancel()
	task.RunParallel(s.config.Runtime, len(actions), actionConcurrency, func(index int) {
		planned := actions[index]
		isPlacement := planned.Operation == wire.Operation_OPERATION_TRANSFER_LEADER || planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS
		// A failed split or merge is planned again.
		if err := s.executeAction(ctx, planned); err != nil && isPlacement {
			s.cluster.recordRefusal(planned, err, s.config.Runtime.Now())
		}
	})
}

// executeAction only starts the action. The leader completes it.
func (s *termState) executeAction(ctx context.Context, planned placement.Action) (err error) {
	key, level := planned.Descriptor.Span().Start, slog.LevelInfo
	switch planned.Operation {
	case wire.Operation_OPERATION_SPLIT:
		// Each attempt has its own ID, because an earlier one may have committed.
		if planned.Other, err = s.catalog.AllocateShardIDs(ctx, 1); err != nil {
			return err
		}
		key = planned.SplitKey
	case wire.Operation_OPERATION_TRANSFER_LEADER:
		level = slog.LevelDebug
	}
	response := s.config.Router.Do(ctx, &wire.Request{
		Operation: planned.Operation, TenantId: uint64(key.Tenant()), Key: key.UserKey(), Generation: planned.Descriptor.Generation,
		AddNodeId: uint64(planned.Add), RemoveNodeId: uint64(planned.Remove), OtherShardId: uint64(planned.Other), IsOptional: planned.IsOptional,
	})
	s.config.Logger.Log(ctx, level, "sent a placement action", "operation", planned.Operation.String(), "shard_id", planned.Descriptor.ShardId,
		"add_node_id", planned.Add, "remove_node_id", planned.Remove, "other_shard_id", planned.Other,
		"reason", planned.Reason, "code", response.Code.Name(), "message", response.Message)
	now := s.config.Runtime.Now()
	if planned.Operation == wire.Operation_OPERATION_SPLIT && response.Code == wire.Code_CODE_OK &&
		response.Route.GetShard().GetShardId() == planned.Descriptor.ShardId {
		s.cluster.learnSplit(planned, now)
	}
	if planned.Operation != wire.Operation_OPERATION_TRANSFER_LEADER {
		s.cluster.learnRoute(response.Route.CloneVT(), now)
	}
	return response.Err()
}

// splitShard retries until the key starts a shard, and returns that shard's route.
func (s *termState) splitShard(ctx context.Context, request *wire.SplitShardRequest) (*wire.Route, error) {
	if request.TenantId == uint64(keyspace.CatalogTenant) || len(request.Key) > keyspace.MaxKeyBytes {
		return nil, wire.InvalidArgumentf("a split needs a tenant ID of at least 1 and a key of at most %d bytes; got ID %d and %d bytes",
			keyspace.MaxKeyBytes, request.TenantId, len(request.Key))
	}
	tenant := keyspace.TenantID(request.TenantId)
	key := keyspace.MakeKey(tenant, request.Key)
	if err := key.CheckBoundary(); err != nil {
		return nil, wire.InvalidArgumentf("%v", err)
	}
	for s.config.leadsCatalog(s.term) {
		// The leader's own descriptor decides: the directory may lack a recent split or merge.
		response := s.config.Router.Do(ctx, &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: request.TenantId, Key: request.Key})
		route, err := response.Route.CloneVT(), response.Err()
		if err != nil {
			return nil, err
		}
		if s.cluster.learnRoute(route, s.config.Runtime.Now()); route.Shard.Span().Start.Compare(tenant, request.Key) == 0 {
			s.awaitServing(ctx, route.Shard.ID())
			return route, nil
		}
		err = s.executeAction(ctx, placement.Action{Operation: wire.Operation_OPERATION_SPLIT, Descriptor: route.Shard, SplitKey: key, IsRequested: true})
		if err != nil && s.config.Runtime.Sleep(ctx, reporting.BusyInterval) != nil {
			return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "splitting shard %d: %v", route.Shard.ShardId, err)
		}
	}
	// The client repeats the request at the next controller, where a split that has committed changes nothing.
	return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d no longer runs the controller", s.config.Node)
}

// awaitServing waits up to nodeTimeout for the first report of a new shard, so that a later status does not count it as unavailable.
func (s *termState) awaitServing(ctx context.Context, id keyspace.ShardID) {
	runtime := s.config.Runtime
	ctx, cancel := runtime.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	for s.cluster.isUnreported(id, runtime.Now()) {
		if runtime.Sleep(ctx, statusPollInterval) != nil {
			return
		}
	}
}

func (c *cluster) isUnreported(id keyspace.ShardID, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := c.shardsByID[id]
	return shard != nil && !c.isServing(shard, now)
}
