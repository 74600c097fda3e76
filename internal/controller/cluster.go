package controller

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// nodeTimeout is the silence after which a node is not live.
const nodeTimeout = 3 * time.Second

// cluster is one controller's knowledge of nodes and shards: the catalog's records plus the reports
// since it took over. It does no I/O. Its nodes, routes and descriptors are immutable once stored.
type cluster struct {
	id        string
	epoch     uint64
	startedAt time.Time
	// tickInterval is the interval between advances of the safe point, and between reports.
	tickInterval time.Duration

	mutex sync.Mutex
	// nodes is in ID order.
	nodes     []*nodeEntry
	nodesByID map[keyspace.NodeID]*nodeEntry
	// nodeCount excludes retired nodes.
	nodeCount int
	// claims holds the disk token that was last active at each address.
	claims map[string]addressClaim
	// shards starts with the catalog.
	shards     []*shardEntry
	shardsByID map[keyspace.ShardID]*shardEntry
	// replicaCounts agrees with the descriptors in shards.
	replicaCounts map[keyspace.NodeID]int
	nodeChanges   changeLog[keyspace.NodeID]
	routeChanges  changeLog[keyspace.ShardID]
	// descriptorChanges lists what the catalog has yet to store.
	descriptorChanges changeLog[keyspace.ShardID]
	reportCount       uint64
	// busyUntil is the end of the period of frequent reports and planning that follows a start or a repair.
	busyUntil time.Time
	// safePoint is committed, or nil.
	safePoint *wire.SafePoint
}

type nodeEntry struct {
	node      *wire.Node
	isRetired bool
	// report is the last accepted one, without its lists, or nil. reportNumber is its cluster.reportCount.
	report       *wire.NodeReport
	reportNumber uint64
	reportedAt   time.Time
	// silentFor and healthyFor grow by planning intervals, so a pause of this process adds nothing.
	silentFor, healthyFor time.Duration
}

func (n *nodeEntry) isLive(now time.Time) bool {
	return n != nil && !n.isRetired && n.report != nil && now.Sub(n.reportedAt) < nodeTimeout
}

type shardEntry struct {
	route *wire.Route
	// reportNumber is that of the last report in which the leader served the shard.
	reportNumber uint64
	// pending is the last action, until its effect is seen or pendingUntil has passed.
	pending      action
	pendingUntil time.Time
}

type addressClaim struct {
	diskToken string
	activeAt  time.Time
}

func newCluster(id string, epoch uint64, tickInterval time.Duration, now time.Time, nodes []*wire.NodeRecord, descriptors []*wire.Descriptor) *cluster {
	c := &cluster{
		id: id, epoch: epoch, startedAt: now, tickInterval: tickInterval, busyUntil: now.Add(busyPeriod),
		nodesByID: map[keyspace.NodeID]*nodeEntry{}, claims: map[string]addressClaim{},
		shardsByID: map[keyspace.ShardID]*shardEntry{}, replicaCounts: map[keyspace.NodeID]int{},
	}
	for _, stored := range nodes {
		c.mergeNode(stored, now)
	}
	for _, descriptor := range descriptors {
		c.mergeRoute(&wire.Route{Shard: descriptor})
	}
	c.descriptorChanges = changeLog[keyspace.ShardID]{}
	return c
}

// mergeNode learns a committed record. Retirement is permanent, so the order of calls does not matter.
func (c *cluster) mergeNode(stored *wire.NodeRecord, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := keyspace.NodeID(stored.Node.Id)
	entry := c.nodesByID[id]
	if entry == nil {
		entry = &nodeEntry{}
		index, _ := slices.BinarySearchFunc(c.nodes, stored.Node.Id, func(other *nodeEntry, id uint64) int { return cmp.Compare(other.node.Id, id) })
		c.nodes, c.nodesByID[id] = slices.Insert(c.nodes, index, entry), entry
		c.nodeCount++
	}
	if entry.node == nil || stored.Node.StartCount > entry.node.StartCount {
		entry.node = stored.Node
		c.nodeChanges.record(id)
	}
	if stored.Retired {
		c.retireNode(entry)
	}
	c.retireNode(c.nodesByID[keyspace.NodeID(stored.ReplacedNodeId)])
	if !entry.isRetired {
		c.claims[entry.node.Address] = addressClaim{diskToken: entry.node.DiskToken, activeAt: now}
	}
}

func (c *cluster) retireNode(entry *nodeEntry) {
	if entry != nil && !entry.isRetired {
		entry.isRetired = true
		c.nodeCount--
	}
}

// admitJoin refuses an unknown disk token while another is active at its address. Tokens have no order,
// so only silence distinguishes a wiped disk from the delayed join of the disk before the wipe.
func (c *cluster) admitJoin(node *wire.Node, now time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(c.nodes, func(entry *nodeEntry) bool { return entry.node.DiskToken == node.DiskToken }) {
		return nil
	}
	if claim, isClaimed := c.claims[node.Address]; isClaimed && claim.diskToken != node.DiskToken && now.Sub(claim.activeAt) < nodeTimeout {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
			"a node with another data directory has been active at %s within the last %v", node.Address, nodeTimeout)
	}
	c.claims[node.Address] = addressClaim{diskToken: node.DiskToken, activeAt: now}
	return nil
}

// isRegistered reports whether the catalog has node, with at least its start count.
func (c *cluster) isRegistered(node *wire.Node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.nodesByID[keyspace.NodeID(node.Id)]
	return entry != nil && entry.node.DiskToken == node.DiskToken && (entry.isRetired || entry.node.StartCount >= node.StartCount)
}

// learnRoute is mergeRoute for a caller that does not hold the mutex.
func (c *cluster) learnRoute(route *wire.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeRoute(route)
}

// mergeRoute keeps the newer descriptor and the newer leader. It returns nil for a route without replicas.
func (c *cluster) mergeRoute(route *wire.Route) *shardEntry {
	if len(route.GetShard().GetReplicas()) == 0 {
		return nil
	}
	id := route.Shard.ID()
	entry := c.shardsByID[id]
	if entry == nil {
		entry = &shardEntry{route: &wire.Route{}}
		c.shards, c.shardsByID[id] = append(c.shards, entry), entry
	}
	known := entry.route
	hasNewerShard := known.Shard == nil || route.Shard.Generation > known.Shard.Generation
	hasNewerLeader := route.LeaderNodeId != 0 && route.Term > known.Term
	if !hasNewerShard && !hasNewerLeader {
		return entry
	}
	entry.route = &wire.Route{Shard: known.Shard, LeaderNodeId: known.LeaderNodeId, Term: known.Term}
	if hasNewerLeader {
		entry.route.LeaderNodeId, entry.route.Term = route.LeaderNodeId, route.Term
	}
	if hasNewerShard {
		for _, replica := range known.Shard.GetReplicas() {
			c.replicaCounts[replica.Node()]--
		}
		for _, replica := range route.Shard.Replicas {
			c.replicaCounts[replica.Node()]++
		}
		entry.route.Shard = route.Shard
		c.descriptorChanges.record(id)
	}
	entry.pendingUntil = time.Time{}
	c.routeChanges.record(id)
	return entry
}

// isServing reports whether the shard is in the last report of its leader, which is live.
func (c *cluster) isServing(shard *shardEntry, now time.Time) bool {
	leader := c.nodesByID[keyspace.NodeID(shard.route.LeaderNodeId)]
	return leader.isLive(now) && leader.reportNumber == shard.reportNumber
}

// listChangedDescriptors returns the descriptors that changed after sequence, and the sequence to continue from.
func (c *cluster) listChangedDescriptors(sequence uint64) ([]*wire.Descriptor, uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ids, next := c.descriptorChanges.listAfter(sequence, len(c.shards))
	descriptors := make([]*wire.Descriptor, len(ids))
	for index, id := range ids {
		descriptors[index] = c.shardsByID[id].route.Shard
	}
	return descriptors, next
}

func (c *cluster) setSafePoint(safePoint *wire.SafePoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.safePoint = safePoint
}
