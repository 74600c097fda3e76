package localcluster

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/wire"
)

// firstForcedShardID is above every shard ID that the controller assigns.
const firstForcedShardID = 1 << 40

// Operator sends internal requests straight to shards, bypassing the controller and any session.
// It is safe for concurrent use.
type Operator struct {
	*router.Router
	Pool *batchconn.Pool
}

// NewOperator returns an Operator that connects on first use.
func (c *Cluster) NewOperator() *Operator {
	pool := batchconn.NewPool(batchconn.Config{Dialer: c.GetNodeCredentials().NewDialer()})
	return &Operator{Router: router.New(router.Config{Caller: pool, Runtime: task.System{}, Seeds: c.Endpoints()}), Pool: pool}
}

// Close ends the connections.
func (o *Operator) Close() { o.Pool.Close() }

// MakeRequest returns a request for the shard that holds key. A read asks for the lease, which has more ways to fail than the default.
func MakeRequest(operation wire.Operation, key keyspace.Key) *wire.Request {
	return &wire.Request{Operation: operation, TenantId: uint64(key.Tenant()), Key: key.UserKey(), AllowLease: true}
}

// Locate returns the route of the shard that holds key, as its leader reports it.
func (o *Operator) Locate(ctx context.Context, key keyspace.Key) (*wire.Route, error) {
	response := o.Do(ctx, MakeRequest(wire.Operation_OPERATION_READ_TIMESTAMP, key))
	return response.Route, response.Err()
}

// FindReplicaNodes returns the nodes of the shard that holds key, its leader first.
func (c *Cluster) FindReplicaNodes(ctx context.Context, key keyspace.Key) (nodes []*Node, err error) {
	operator := c.NewOperator()
	defer operator.Close()
	route, err := operator.Locate(ctx, key)
	if err != nil {
		return nil, err
	}
	for _, replica := range route.Shard.Replicas {
		address, _ := operator.FindAddress(replica.Node())
		if node := c.FindNode(address); replica.NodeId == route.LeaderNodeId {
			nodes = slices.Insert(nodes, 0, node)
		} else {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// Split makes key the start of a new shard.
func (o *Operator) Split(ctx context.Context, key keyspace.Key) error {
	request := MakeRequest(wire.Operation_OPERATION_SPLIT, key)
	request.OtherShardId = firstForcedShardID + rand.Uint64N(firstForcedShardID)
	return o.changeShard(ctx, key, request)
}

// StartMerge asks the shard that holds key to absorb its right neighbor. The shards may still abort.
func (o *Operator) StartMerge(ctx context.Context, key keyspace.Key) error {
	left, err := o.Locate(ctx, key)
	if err != nil {
		return err
	}
	if len(left.Shard.EndKey) == 0 {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "shard %d has no right neighbor", left.Shard.ShardId)
	}
	right, err := o.Locate(ctx, left.Shard.EndKey)
	if err != nil {
		return err
	}
	request := MakeRequest(wire.Operation_OPERATION_MERGE, key)
	request.Generation, request.OtherShardId = left.Shard.Generation, right.Shard.ShardId
	return o.Do(ctx, request).Err()
}

// StartTransfer asks the leader of the shard that holds key to transfer leadership to target.
func (o *Operator) StartTransfer(ctx context.Context, key keyspace.Key, target keyspace.NodeID) error {
	request := MakeRequest(wire.Operation_OPERATION_TRANSFER_LEADER, key)
	request.AddNodeId = uint64(target)
	return o.changeShard(ctx, key, request)
}

// StartReplicaChange asks the shard that holds key to add a replica on one node in place of another. Either may be 0.
func (o *Operator) StartReplicaChange(ctx context.Context, key keyspace.Key, added, removed keyspace.NodeID) error {
	request := MakeRequest(wire.Operation_OPERATION_CHANGE_REPLICAS, key)
	request.AddNodeId, request.RemoveNodeId = uint64(added), uint64(removed)
	return o.changeShard(ctx, key, request)
}

// changeShard sends request for the shard's current generation.
func (o *Operator) changeShard(ctx context.Context, key keyspace.Key, request *wire.Request) error {
	route, err := o.Locate(ctx, key)
	if err != nil {
		return err
	}
	request.Generation = route.Shard.Generation
	return o.Do(ctx, request).Err()
}
