package kvclient

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// checkConcurrency bounds the shards being hashed at once. Each hash reads a whole replica.
	checkConcurrency = 8
	checkRetryDelay  = 50 * time.Millisecond
)

// ReplicaChecksum is the hash of what one replica shows. Checksum and ItemCount are 0 if Err is set.
type ReplicaChecksum struct {
	NodeID              uint64
	Address             string
	Checksum, ItemCount uint64
	Err                 error
}

// ShardCheck compares the voters of one shard at one timestamp.
type ShardCheck struct {
	ShardID   uint64
	Timestamp hlc.Timestamp
	// Replicas starts with the leader.
	Replicas []ReplicaChecksum
	// Err is why the replicas could not be compared at all.
	Err error
}

// HasMismatch reports whether two replicas that were hashed show different data.
func (c ShardCheck) HasMismatch() bool {
	first := slices.IndexFunc(c.Replicas, func(replica ReplicaChecksum) bool { return replica.Err == nil })
	return c.Err == nil && slices.ContainsFunc(c.Replicas, func(replica ReplicaChecksum) bool {
		return replica.Err == nil && (replica.Checksum != c.Replicas[first].Checksum || replica.ItemCount != c.Replicas[first].ItemCount)
	})
}

// IsComplete reports whether every voter was hashed.
func (c ShardCheck) IsComplete() bool {
	return c.Err == nil && len(c.Replicas) > 0 &&
		!slices.ContainsFunc(c.Replicas, func(replica ReplicaChecksum) bool { return replica.Err != nil })
}

// CheckReplicas compares the replicas of every shard, the catalog included, in key order.
// timeout applies to each shard. An error means that the shards could not be listed.
func (s *Session) CheckReplicas(ctx context.Context, timeout time.Duration) ([]ShardCheck, error) {
	listCtx, cancel := s.db.runtime.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := s.db.router.ListShards(listCtx)
	if err != nil {
		return nil, err
	}
	s.db.router.Learn(response.GetDirectory())
	routes := slices.SortedFunc(slices.Values(response.GetDirectory().GetRoutes()), func(a, b *wire.Route) int {
		return bytes.Compare(a.Shard.StartKey, b.Shard.StartKey)
	})
	if len(routes) == 0 {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the catalog lists no shard")
	}
	checker := replicaChecker{db: s.db, timeout: timeout}
	checker.pingNodes(ctx, routes)
	checks := make([][]ShardCheck, len(routes))
	task.RunParallel(s.db.runtime, len(routes), checkConcurrency, func(index int) {
		checks[index] = checker.checkSpan(ctx, routes[index].Shard)
	})
	return slices.Concat(checks...), nil
}

type replicaChecker struct {
	db      *DB
	timeout time.Duration
	// pingErrors lets a node that is down cost one timeout, not one for each of its replicas.
	pingErrors map[keyspace.NodeID]error
}

func (c *replicaChecker) pingNodes(ctx context.Context, routes []*wire.Route) {
	var nodes []keyspace.NodeID
	for _, route := range routes {
		for _, replica := range route.Shard.Replicas {
			nodes = append(nodes, replica.Node())
		}
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	ctx, cancel := c.db.runtime.WithTimeout(ctx, c.timeout)
	defer cancel()
	errs := make([]error, len(nodes))
	task.RunParallel(c.db.runtime, len(nodes), len(nodes), func(index int) {
		errs[index] = c.db.router.DoOnNode(ctx, nodes[index], &wire.Request{Operation: wire.Operation_OPERATION_PING}).Err()
	})
	c.pingErrors = make(map[keyspace.NodeID]error, len(nodes))
	for index, node := range nodes {
		c.pingErrors[node] = errs[index]
	}
}

// checkSpan checks the shards that now cover the span of listed, which may have split since.
func (c *replicaChecker) checkSpan(ctx context.Context, listed *wire.Descriptor) (checks []ShardCheck) {
	for position := listed.Span().Start; ; {
		check, shard := c.checkShard(ctx, position)
		if shard == nil {
			check.ShardID = listed.ShardId
			return append(checks, check)
		}
		checks, position = append(checks, check), shard.EndKey
		if len(position) == 0 || !listed.Span().Contains(position.Tenant(), position.UserKey()) {
			return checks
		}
	}
}

// checkShard checks the shard that holds position. shard is nil if no leader answered.
func (c *replicaChecker) checkShard(ctx context.Context, position keyspace.Key) (check ShardCheck, shard *wire.Descriptor) {
	ctx, cancel := c.db.runtime.WithTimeout(ctx, c.timeout)
	defer cancel()
	current := c.readTimestamp(ctx, position)
	if err := current.Err(); err != nil {
		return ShardCheck{Err: err}, nil
	}
	for {
		check, isStale := c.hashVoters(ctx, position, current)
		if !isStale && !check.HasMismatch() && check.IsComplete() {
			return check, current.Route.Shard
		}
		next := c.readTimestamp(ctx, position)
		if next.Code == wire.Code_CODE_OK {
			isStale = isStale || hasMoved(current.Route, next.Route)
		}
		if !isStale && (check.HasMismatch() || c.hasUnreachableNode(check)) {
			return check, current.Route.Shard
		}
		if next.Code != wire.Code_CODE_OK || c.db.runtime.Sleep(ctx, checkRetryDelay) != nil {
			if isStale {
				check.Err = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the descriptor or the watermark was still changing after %s", c.timeout)
			}
			return check, current.Route.Shard
		}
		current = next
	}
}

func (c *replicaChecker) hasUnreachableNode(check ShardCheck) bool {
	return slices.ContainsFunc(check.Replicas, func(replica ReplicaChecksum) bool { return c.pingErrors[keyspace.NodeID(replica.NodeID)] != nil })
}

func (c *replicaChecker) readTimestamp(ctx context.Context, position keyspace.Key) *wire.Response {
	return c.db.router.Do(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: uint64(position.Tenant()), Key: position.UserKey(),
	})
}

func hasMoved(expected, actual *wire.Route) bool {
	return expected.GetShard().GetShardId() != actual.GetShard().GetShardId() ||
		expected.GetShard().GetGeneration() != actual.GetShard().GetGeneration()
}

// hashVoters hashes the voters in current's route. isStale means that one of them has another
// descriptor or a watermark above the timestamp, so that the check says nothing.
func (c *replicaChecker) hashVoters(ctx context.Context, position keyspace.Key, current *wire.Response) (check ShardCheck, isStale bool) {
	route := current.Route
	// An entry stamped above current.Timestamp follows all that the leader had applied, its watermark included.
	check = ShardCheck{ShardID: route.Shard.ShardId, Timestamp: hlc.Timestamp(current.Timestamp + 1)}
	nodes := []keyspace.NodeID{keyspace.NodeID(route.LeaderNodeId)}
	for _, replica := range route.Shard.Replicas {
		if replica.IsVoter() && replica.Node() != nodes[0] {
			nodes = append(nodes, replica.Node())
		}
	}
	responses := make([]*wire.Response, len(nodes))
	hashOnNode := func(index int) {
		if err := c.pingErrors[nodes[index]]; err != nil {
			responses[index] = wire.ErrorResponse(err)
			return
		}
		responses[index] = c.db.router.DoOnNode(ctx, nodes[index], &wire.Request{
			Operation: wire.Operation_OPERATION_CHECKSUM, ShardId: check.ShardID,
			TenantId: uint64(position.Tenant()), Key: position.UserKey(), At: uint64(check.Timestamp),
		})
	}
	// The leader goes first, because it commits the entry that the others wait for.
	hashOnNode(0)
	c.db.runParallel(ctx, len(nodes)-1, func(index int) { hashOnNode(index + 1) })
	for index, response := range responses {
		address, _ := c.db.router.FindAddress(nodes[index])
		check.Replicas = append(check.Replicas, ReplicaChecksum{
			NodeID: uint64(nodes[index]), Address: address, Checksum: response.Checksum, ItemCount: response.ItemCount, Err: response.Err(),
		})
		isStale = isStale || response.Code == wire.Code_CODE_BELOW_WATERMARK ||
			(response.Code == wire.Code_CODE_OK && hasMoved(route, response.Route))
	}
	return check, isStale
}
