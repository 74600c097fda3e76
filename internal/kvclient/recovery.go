package kvclient

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// statusPollDelay is how long a status request waits for the controller alone. It exceeds a failover of the catalog,
// and leaves time for a poll within the default timeout.
const statusPollDelay = 2 * time.Second

// Status returns the controller's view of the cluster.
func (s *Session) Status(ctx context.Context) (*wire.ClusterStatus, error) {
	return s.getStatus(ctx, &wire.GetStatusRequest{})
}

// getStatus returns the controller's status or, while shards wait after a restart and the catalog is unavailable, that of a poll.
func (s *Session) getStatus(ctx context.Context, request *wire.GetStatusRequest) (*wire.ClusterStatus, error) {
	ctx, cancelTimeout := s.db.router.WithDefaultTimeout(ctx)
	defer cancelTimeout()
	ctx, cancel := context.WithCancel(ctx)
	polled, group := &wire.ClusterStatus{}, task.NewGroup(s.db.runtime)
	group.Go(func() {
		for s.db.runtime.Sleep(ctx, statusPollDelay) == nil {
			response := s.db.router.DoOnAnyNode(ctx, &wire.Request{Operation: wire.Operation_OPERATION_SURVEY_STATUS})
			if polled.UnmarshalVT(response.Value) == nil && polled.CatalogUnavailable {
				cancel()
			}
		}
	})
	response, err := s.db.router.Control(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: request}})
	cancel()
	group.Wait()
	if err != nil && polled.CatalogUnavailable {
		return polled, nil
	}
	return response.GetStatus(), err
}

// DeclareNodesLost returns the nodes that have not confirmed the declaration. It needs no catalog.
func (s *Session) DeclareNodesLost(ctx context.Context, nodeIDs []uint64) ([]*wire.Node, error) {
	unconfirmed := &wire.Directory{}
	request := &wire.Request{Operation: wire.Operation_OPERATION_DECLARE_LOST, Value: wire.Marshal(&wire.AbsentNodes{LostNodeIds: nodeIDs})}
	err := s.db.router.DoOnAnyNode(ctx, request).DecodeResult(unconfirmed)
	return unconfirmed.Nodes, err
}

// RebuildShards plans or executes the replacement of the shards that have lost a majority.
func (s *Session) RebuildShards(ctx context.Context, request *wire.RebuildRequest) (*wire.RebuildResult, error) {
	result, request := &wire.RebuildResult{}, request.CloneVT()
	request.CommandId = s.db.runtime.Uint64() | 1
	response := s.db.router.DoOnAnyNode(ctx, &wire.Request{Operation: wire.Operation_OPERATION_REBUILD, Value: wire.Marshal(request)})
	return result, response.DecodeResult(result)
}
