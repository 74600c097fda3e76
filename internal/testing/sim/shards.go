package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// firstForcedShardID is where the IDs of forced splits start. They count down, away from any that the controller allocates.
const firstForcedShardID = 999_999

// ListRoutes returns, in key order, each shard that has a serving leader, as the leader of the highest term sees it.
func (c *Cluster) ListRoutes() (routes []*wire.Route) {
	for _, node := range c.Nodes {
		for _, replica := range node.ListReplicas() {
			switch index := slices.IndexFunc(routes, func(other *wire.Route) bool { return other.Shard.ShardId == replica.Route.Shard.ShardId }); {
			case !replica.IsServing:
			case index < 0:
				routes = append(routes, replica.Route)
			case replica.Route.Term > routes[index].Term:
				routes[index] = replica.Route
			}
		}
	}
	slices.SortStableFunc(routes, func(a, b *wire.Route) int { return bytes.Compare(a.Shard.StartKey, b.Shard.StartKey) })
	return routes
}

// findRoute returns the matching route with the highest generation, or nil.
func (c *Cluster) findRoute(matches func(*wire.Descriptor) bool) (found *wire.Route) {
	for _, route := range c.ListRoutes() {
		if matches(route.Shard) && route.Shard.Generation >= found.GetShard().GetGeneration() {
			found = route
		}
	}
	return found
}

// Locate waits until the shard that holds key has a serving leader, and returns both.
func (c *Cluster) Locate(tenant keyspace.TenantID, key string) (descriptor *wire.Descriptor, leader *Node) {
	var route *wire.Route
	c.WaitUntil("the key's shard has a serving leader", func() bool {
		route = c.findRoute(func(descriptor *wire.Descriptor) bool { return descriptor.Span().Contains(tenant, []byte(key)) })
		return route != nil
	})
	return route.Shard, c.FindNode(keyspace.NodeID(route.LeaderNodeId))
}

// changeShard sends request to the shard at key, conditional on descriptor's generation.
func (c *Client) changeShard(descriptor *wire.Descriptor, key keyspace.Key, request *wire.Request) error {
	request.TenantId, request.Key, request.Generation = uint64(key.Tenant()), key.UserKey(), descriptor.Generation
	err := c.Do(request).Err()
	c.cluster.Logf("%s at %s (add %d, remove %d, other shard %d) of %s; error: %v", request.Operation, describeKey(key),
		request.AddNodeId, request.RemoveNodeId, request.OtherShardId, describeDescriptor(descriptor), err)
	return err
}

// TransferLeader starts a leadership transfer to the voter on target.
func (c *Client) TransferLeader(descriptor *wire.Descriptor, target keyspace.NodeID) error {
	return c.changeShard(descriptor, descriptor.StartKey, &wire.Request{Operation: wire.Operation_OPERATION_TRANSFER_LEADER, AddNodeId: uint64(target)})
}

// ChangeReplicas starts a membership change. Either ID may be 0.
func (c *Client) ChangeReplicas(descriptor *wire.Descriptor, added, removed keyspace.NodeID) error {
	for _, node := range []keyspace.NodeID{added, removed} {
		c.cluster.monitor.scriptedChanges[shardNode{descriptor.ID(), node}] = true
	}
	return c.changeShard(descriptor, descriptor.StartKey,
		&wire.Request{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, AddNodeId: uint64(added), RemoveNodeId: uint64(removed)})
}

// Split splits the shard at key.
func (c *Client) Split(descriptor *wire.Descriptor, key keyspace.Key) error {
	id := firstForcedShardID - c.cluster.forcedSplitCount
	c.cluster.forcedSplitCount++
	return c.changeShard(descriptor, key, &wire.Request{Operation: wire.Operation_OPERATION_SPLIT, OtherShardId: id})
}

// Merge starts to merge right into left.
func (c *Client) Merge(left, right *wire.Descriptor) error {
	return c.changeShard(left, left.StartKey, &wire.Request{Operation: wire.Operation_OPERATION_MERGE, OtherShardId: right.ShardId})
}

// MustChange calls change with the descriptor of key's shard until isDone accepts it.
func (c *Client) MustChange(tenant keyspace.TenantID, key string, isDone func(*wire.Descriptor) bool, change func(*wire.Descriptor) error) {
	c.cluster.waitForSuccess("the shard changes", func() error {
		descriptor, _ := c.cluster.Locate(tenant, key)
		if isDone(descriptor) {
			return nil
		}
		return cmp.Or(change(descriptor), errors.New("the change has started"))
	})
}

// MustSplit returns once a shard starts at key.
func (c *Client) MustSplit(tenant keyspace.TenantID, key string) {
	boundary := keyspace.MakeKey(tenant, []byte(key))
	c.MustChange(tenant, key, func(current *wire.Descriptor) bool { return bytes.Equal(current.StartKey, boundary) },
		func(current *wire.Descriptor) error { return c.Split(current, boundary) })
}

// MustMerge returns once the neighbours that hold leftKey and rightKey are one shard.
func (c *Client) MustMerge(tenant keyspace.TenantID, leftKey, rightKey string) {
	isMerged := func(left *wire.Descriptor) bool { return left.Span().Contains(tenant, []byte(rightKey)) }
	c.MustChange(tenant, leftKey, isMerged, func(left *wire.Descriptor) error {
		right, _ := c.cluster.Locate(tenant, rightKey)
		return c.Merge(left, right)
	})
}

// MustLead returns once node leads the shard that holds key.
func (c *Client) MustLead(tenant keyspace.TenantID, key string, node *Node) {
	c.MustChange(tenant, key, func(*wire.Descriptor) bool {
		_, leader := c.cluster.Locate(tenant, key)
		return leader == node
	}, func(current *wire.Descriptor) error { return c.TransferLeader(current, node.id) })
}
