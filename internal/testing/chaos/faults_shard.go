package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxAddedShardCount bounds the growth of the shard count when merges fail or are not selected.
	maxAddedShardCount = 64
	// mergeTimeout bounds the wait for the outcome of a merge that has started. A shard waits up to 10 s for its flushes.
	mergeTimeout = 15 * time.Second
	// maxFastMergeDuration bounds the merges that Result.FastMergeCount counts.
	maxFastMergeDuration = 3 * time.Second
	splitScanSize        = 512
)

// An aborted merge leaves its nodes flushed, so one that follows at once needs less time.
var mergeFault = newShardFault("merge", mergeTimeout, (*cluster).mergeShards)

// newShardFault returns a fault that draws again after a refusal, for up to retryPeriod.
// Some node is faulty for most of a run, and the shards that need it rightly refuse.
func newShardFault(name string, retryPeriod time.Duration, change func(*cluster, context.Context, *event) error) fault {
	return fault{name, func(c *cluster, ctx context.Context, e *event) bool {
		start := time.Now()
		err := change(c, ctx, e)
		for err != nil && time.Since(start) < retryPeriod && sleep(ctx, pollInterval) {
			err = change(c, ctx, e)
		}
		if err != nil {
			c.recorder.logf(name, "no effect: %v", err)
		}
		return err == nil
	}}
}

// listRoutes returns the cached shards in key order, the catalog first. They may be stale, and the responses correct them.
// A refresh would give another fault the time to intervene.
func (c *cluster) listRoutes() []*wire.Route { return c.operator.Directory().Routes }

// waitForRoute returns the route of the shard that holds key, once it satisfies isExpected.
func (c *cluster) waitForRoute(ctx context.Context, key keyspace.Key, isExpected func(*wire.Route) bool) (route *wire.Route, err error) {
	err = localcluster.PollUntilNil(ctx, func(ctx context.Context) (err error) {
		if route, err = c.operator.Locate(ctx, key); err == nil && !isExpected(route) {
			return fmt.Errorf("shard %d has not changed as expected, and its leader is node ID %d", route.Shard.ShardId, route.LeaderNodeId)
		}
		return err
	})
	return route, err
}

func (c *cluster) transferLeader(ctx context.Context, e *event) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	routes := c.listRoutes()
	if len(routes) == 0 {
		return errors.New("no node has listed the shards")
	}
	route := routes[e.IntN(len(routes))]
	followers := slices.DeleteFunc(slices.Clone(route.Shard.Replicas), func(replica *wire.Replica) bool { return replica.NodeId == route.LeaderNodeId })
	if len(followers) == 0 {
		return errors.New("the shard has no follower")
	}
	key, target := route.Shard.Span().Start, followers[e.IntN(len(followers))].NodeId
	request := localcluster.MakeRequest(wire.Operation_OPERATION_TRANSFER_LEADER, key)
	request.AddNodeId = target
	response := c.operator.Do(ctx, request)
	if err := response.Err(); err != nil {
		return err
	}
	if route = response.Route; route.LeaderNodeId == target {
		return fmt.Errorf("node ID %d already leads shard %d", target, route.Shard.ShardId)
	}
	c.recorder.logf(e.name, "shard %d from node ID %d to %d", route.Shard.ShardId, route.LeaderNodeId, target)
	_, err := c.waitForRoute(ctx, key, func(route *wire.Route) bool { return route.LeaderNodeId == target })
	return err
}

// splitShard splits at a live key of a tenant that is drawn by its share of the writes.
func (c *cluster) splitShard(ctx context.Context, e *event) error {
	reading, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if len(c.listRoutes()) > c.config.ShardCount+maxAddedShardCount {
		return errors.New("there are too many shards")
	}
	tenant, err := c.client.Tenant(reading, drawBusyTenant(e.Rand))
	if err != nil {
		return err
	}
	span := keyspace.TenantSpan(tenant.Info().ID)
	parts := c.operator.SplitByShard(reading, span)
	scan := localcluster.MakeRequest(wire.Operation_OPERATION_SCAN, parts[e.IntN(len(parts))].Start)
	scan.Limit = splitScanSize
	page := c.operator.Do(reading, scan)
	if len(page.Items) == 0 {
		return cmp.Or(page.Err(), errors.New("the scan has returned no key"))
	}
	key := page.Items[e.IntN(len(page.Items))].Key
	// The split has the default timeout of its own, because the reads take most of theirs on a saturated cluster.
	if err := c.operator.Split(ctx, keyspace.MakeKey(tenant.Info().ID, key)); err != nil {
		return err
	}
	c.recorder.logf(e.name, "shard %d at key %q of tenant %d", scan.ShardId, key, tenant.Info().ID)
	return nil
}

// mergeShards merges two neighbors that are on the same nodes, while there are over half of the initial shards.
func (c *cluster) mergeShards(ctx context.Context, e *event) error {
	starting, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	routes := c.listRoutes()
	if len(routes)-1 <= c.config.ShardCount/2 {
		return cmp.Or(c.operator.Refresh(starting), errors.New("there are too few shards"))
	}
	for _, index := range e.Perm(len(routes) - 1) {
		left, right := routes[index].Shard, routes[index+1].Shard
		if left.ID() == keyspace.CatalogShard || !bytes.Equal(left.EndKey, right.StartKey) ||
			bytes.Equal(left.EndKey, c.retainedSpan.Start) || bytes.Equal(left.EndKey, c.retainedSpan.End) ||
			slices.ContainsFunc(left.Replicas, func(replica *wire.Replica) bool { return right.FindByNode(replica.Node()) == nil }) {
			continue
		}
		request := localcluster.MakeRequest(wire.Operation_OPERATION_MERGE, left.StartKey)
		request.Generation, request.OtherShardId = left.Generation, right.ShardId
		if err := c.operator.Do(starting, request).Err(); err != nil {
			_ = c.operator.Refresh(starting) // After an error the cached routes serve.
			return err
		}
		c.recorder.logf(e.name, "shard %d into %d", right.ShardId, left.ShardId)
		return c.waitForMerge(ctx, left, right)
	}
	return cmp.Or(c.operator.Refresh(starting), errors.New("no two neighbors are on the same nodes"))
}

// waitForMerge returns nil once left has absorbed right. An abort raises the generation of right.
func (c *cluster) waitForMerge(ctx context.Context, left, right *wire.Descriptor) error {
	ctx, cancel := context.WithTimeout(ctx, mergeTimeout)
	defer cancel()
	startedAt := time.Now()
	route, err := c.waitForRoute(ctx, right.StartKey, func(route *wire.Route) bool {
		return route.Shard.ShardId != right.ShardId || route.Shard.Generation > right.Generation
	})
	if err == nil && route.Shard.ShardId != left.ShardId {
		return fmt.Errorf("shard %d has aborted the merge", right.ShardId)
	}
	if err == nil && time.Since(startedAt) <= maxFastMergeDuration {
		c.fastMergeCount.Add(1)
	}
	return err
}

// completeOneMerge repeats the merge on the recovered cluster, if a run with all faults has completed none.
// A merge needs every replica (S2), and the other faults can overlap all of its attempts.
func (c *cluster) completeOneMerge(ctx context.Context) {
	const maxAttemptCount = 5
	count := c.recorder.getFaultCount(mergeFault.name)
	if len(c.config.Faults) > 0 || count.AttemptCount == 0 || count.AttemptCount > maxIneffectiveAttempts || count.EffectCount > 0 {
		return
	}
	e := &event{fault: mergeFault, Rand: rand.New(rand.NewPCG(c.config.Seed, 0))}
	for range maxAttemptCount {
		hasMerged := e.inject(c, ctx, e)
		if c.recorder.countFault(e.name, hasMerged); hasMerged || !sleep(ctx, time.Second) {
			return
		}
	}
}
