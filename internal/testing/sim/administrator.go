package sim

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxShardCount bounds the shards that forced splits create.
const maxShardCount = 10

// administrator forces changes of shards, beside those of the controller. It ignores refusals.
type administrator struct {
	*swarm
	client      *Client
	maxInterval time.Duration
}

var allChanges = []action[*administrator]{
	{weight: 2, run: (*administrator).transferLeader},
	{weight: 2, run: (*administrator).moveReplica},
	{weight: 2, run: (*administrator).splitShard},
	{weight: 3, run: (*administrator).mergeShards},
}

func (a *administrator) prepare() {
	a.client.Timeout = time.Second
	a.sleepUpTo(a.maxInterval)
	a.faults.announceChange()
}

func (a *administrator) transferLeader() {
	if routes := a.ListRoutes(); len(routes) > 0 {
		descriptor := drawElement(a.random, routes...).Shard
		_ = a.client.TransferLeader(descriptor, drawElement(a.random, descriptor.Replicas...).Node())
	}
}

func (a *administrator) moveReplica() {
	if routes := a.ListRoutes(); len(routes) > 0 {
		descriptor := drawElement(a.random, routes...).Shard
		a.replaceReplica(descriptor, drawElement(a.random, a.Nodes...).id, drawElement(a.random, descriptor.Replicas...).Node())
	}
}

// replaceReplica never puts a second damaged copy in a shard.
func (a *administrator) replaceReplica(descriptor *wire.Descriptor, added, removed keyspace.NodeID) {
	if node := a.FindNode(added); node != nil && node.lostID != added && node.remountedID != added && descriptor.FindByNode(added) == nil {
		_ = a.client.ChangeReplicas(descriptor, added, removed)
	}
}

// splitShard splits at the start of a tenant or inside it.
func (a *administrator) splitShard() {
	tenant, key := a.drawTenant().ID, []byte(drawElement(a.random, "", a.drawKey(), a.drawKey()))
	if a.groupedTenant.ID != 0 && a.drawBool(0.3) { // The shard must refuse a key inside a group.
		tenant, key = a.groupedTenant.ID, []byte(a.drawGroup()+drawElement(a.random, "", "", "c"))
	}
	route := a.findRoute(func(descriptor *wire.Descriptor) bool { return descriptor.Span().Contains(tenant, key) })
	if route != nil && len(a.ListRoutes()) < maxShardCount {
		_ = a.client.Split(route.Shard, keyspace.MakeKey(tenant, key))
	}
}

func (a *administrator) mergeShards() {
	routes := a.ListRoutes()
	if len(routes) < 3 {
		return
	}
	index := 1 + a.random.IntN(len(routes)-2)
	a.approachMerge(routes[index].Shard, routes[index+1].Shard)
}

// approachMerge merges two neighbours or, if they are on different nodes, moves one replica toward that.
func (a *administrator) approachMerge(left, right *wire.Descriptor) {
	listUnshared := func(own, other *wire.Descriptor) []*wire.Replica {
		return slices.DeleteFunc(slices.Clone(own.Replicas), func(member *wire.Replica) bool { return other.FindByNode(member.Node()) != nil })
	}
	added, removed := listUnshared(left, right), listUnshared(right, left)
	if len(added) == 0 || len(removed) == 0 {
		_ = a.client.Merge(left, right)
		return
	}
	// The controller undoes a move that puts two replicas in one zone.
	target := a.FindNode(added[0].Node())
	sameZoneIndex := slices.IndexFunc(removed, func(member *wire.Replica) bool {
		source := a.FindNode(member.Node())
		return source != nil && target != nil && a.config.getZone(source.index) == a.config.getZone(target.index)
	})
	a.replaceReplica(right, added[0].Node(), removed[max(sameZoneIndex, 0)].Node())
}
