package controller

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// nodeTimeout is the silence after which a node is not live, in a cluster of up to 250 nodes.
const nodeTimeout = 3 * reporting.SteadyInterval

func computeNodeTimeout(reportInterval time.Duration) time.Duration {
	return max(nodeTimeout, 3*reportInterval)
}

// cluster is one controller's knowledge of nodes and shards: the catalog's records plus the reports
// since it took over. It does no I/O. Its nodes, routes and descriptors are immutable once stored.
type cluster struct {
	id          string
	startedAt   time.Time
	policy      placement.Policy
	repairDelay time.Duration
	// tickInterval is the interval between advances of the safe point, and between reports.
	tickInterval time.Duration

	mutex sync.Mutex
	// nodes is in ID order.
	nodes     []*nodeEntry
	nodesByID map[keyspace.NodeID]*nodeEntry
	// nodeCount excludes retired nodes.
	nodeCount int
	// claims holds the disk token that was last active at each address.
	claims     map[string]addressClaim
	shards     shardList
	shardsByID map[keyspace.ShardID]*shardEntry
	// replicaCounts agrees with the descriptors in shards.
	replicaCounts map[keyspace.NodeID]int
	// unassignedBytes is the part of each tenant's stored bytes that shards had before their spans changed, and that none has reported since.
	unassignedBytes map[uint64]uint64
	// descriptorChanges lists what the catalog has yet to store.
	descriptorChanges changeLog[keyspace.ShardID]
	feed              directoryFeed
	// hasChanged is set if a shard has changed since the last planning pass.
	hasChanged bool
	// meanRate is the rate for each live node at that pass.
	meanRate float64
	// busyUntil is the end of the period of frequent reports and planning.
	busyUntil time.Time
	// safePoint is committed, or nil.
	safePoint *wire.SafePoint
	// lossState is nil except in a StatusPoll.
	lossState *lossState
}

type nodeEntry struct {
	node *wire.Node
	// The next four fields are those of the wire.NodeRecord with the highest version.
	isRetired, isDisplaced, isLost bool
	mode                           wire.NodeMode
	version                        uint64
	// isInactive puts the node in wire.AbsentNodes.
	isInactive bool
	// inactivitySequence is that of the directoryFeed's node changes after the last change of isInactive.
	inactivitySequence uint64
	// report is the last accepted one, without its lists, or nil.
	report    *wire.NodeReport
	liveUntil time.Time
	// servedTerms holds the term of each shard that the node served as of report.
	servedTerms map[keyspace.ShardID]uint64
	mergedAt    time.Time
	// returnedAt is the end of the last silence of at least half the repair delay.
	returnedAt time.Time
	// silentFor, healthyFor and fullFor grow by planning intervals, so a pause of this process adds nothing.
	silentFor, healthyFor, fullFor time.Duration
	// utilization is the average of placement.EstimateUtilization over utilizationPeriod, or 0 for a node that is not live.
	utilization placement.Utilization
	capacity    placement.CapacityMeter
	slowness    placement.SlownessMeter
	gain        placement.GainMeter
	// isFilling is set from the time that the node is empty, dead or leaving until it has its share of the replicas.
	isFilling bool
	// lacksRepairTarget is that of the last pass's placement.NodeView.
	lacksRepairTarget bool
	// copyStalledAt is the last time that a learner on the node was past its deadline.
	copyStalledAt time.Time
}

func (n *nodeEntry) isLive(now time.Time) bool {
	return n != nil && !n.isRetired && n.report != nil && now.Before(n.liveUntil)
}

type addressClaim struct {
	diskToken string
	activeAt  time.Time
}

// storedState is what a controller loads from the catalog.
type storedState struct {
	clusterID   string
	epoch       uint64
	nodes       []*wire.NodeRecord
	descriptors []catalog.StoredDescriptor
	silences    *wire.NodeSilences
}

func newCluster(config Config, stored storedState, now time.Time) *cluster {
	c := &cluster{
		id: stored.clusterID, feed: newDirectoryFeed(stored.epoch), policy: config.Policy, repairDelay: config.RepairDelay,
		tickInterval: min(max(config.GCInterval, reporting.MinInterval), reporting.SteadyInterval),
		startedAt:    now, busyUntil: now.Add(busyPeriod),
		nodesByID: map[keyspace.NodeID]*nodeEntry{}, claims: map[string]addressClaim{},
		shardsByID: map[keyspace.ShardID]*shardEntry{}, replicaCounts: map[keyspace.NodeID]int{}, unassignedBytes: map[uint64]uint64{},
	}
	for _, record := range stored.nodes {
		c.mergeNode(record, now)
	}
	for _, silence := range stored.silences.GetSilences() {
		if entry := c.nodesByID[keyspace.NodeID(silence.NodeId)]; entry != nil {
			entry.silentFor = time.Duration(silence.DurationNs)
		}
	}
	for _, id := range stored.silences.GetFillingNodeIds() {
		if entry := c.nodesByID[keyspace.NodeID(id)]; entry != nil {
			entry.isFilling = true
		}
	}
	for _, descriptor := range stored.descriptors {
		c.mergeDescriptor(descriptor.Descriptor, now)
		c.feed.recordLoaded(descriptor.StoredAt)
	}
	for _, entry := range c.nodes {
		c.updateInactivity(entry)
	}
	c.descriptorChanges = changeLog[keyspace.ShardID]{}
	for _, descriptor := range stored.descriptors {
		if c.shardsByID[descriptor.ID()] == nil {
			c.descriptorChanges.record(descriptor.ID())
		}
	}
	return c
}

// mergeNode learns a committed record. The order of calls does not matter.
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
		c.feed.nodeChanges.record(id)
	}
	if stored.Version >= entry.version {
		if entry.mode != stored.Mode {
			c.busyUntil = now.Add(busyPeriod)
			c.feed.nodeChanges.record(id) // That sends wire.AbsentNodes.LeavingNodeIds.
		}
		entry.mode, entry.version = stored.Mode, stored.Version
		c.mergeRetirement(entry, stored)
	}
	if !entry.isRetired {
		c.claims[entry.node.Address] = addressClaim{diskToken: entry.node.DiskToken, activeAt: now}
	}
}

func (c *cluster) mergeRetirement(entry *nodeEntry, stored *wire.NodeRecord) {
	switch {
	case stored.Retired && !entry.isRetired:
		c.nodeCount--
	case !stored.Retired && entry.isRetired:
		c.nodeCount++
	case stored.Displaced == entry.isDisplaced && stored.Lost == entry.isLost:
		return
	}
	entry.isRetired, entry.isDisplaced, entry.isLost = stored.Retired, stored.Displaced, stored.Lost
	c.feed.nodeChanges.record(keyspace.NodeID(entry.node.Id))
}

func (c *cluster) findByToken(diskToken string) *nodeEntry {
	if index := slices.IndexFunc(c.nodes, func(entry *nodeEntry) bool { return entry.node.DiskToken == diskToken }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

// claimAddress refuses a registration that would displace an active node, unless it is a start of a displaced one after both nodes' last.
// Tokens have no order, so only silence distinguishes a wiped disk from a delayed request of the disk before the wipe.
func (c *cluster) claimAddress(node *wire.Node, now time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var claimantStartCount uint64
	if claimant := c.findByToken(c.claims[node.Address].diskToken); claimant != nil {
		claimantStartCount = claimant.node.StartCount
	}
	if entry := c.findByToken(node.DiskToken); entry != nil && (!entry.isDisplaced || node.StartCount > max(entry.node.StartCount, claimantStartCount)) {
		return nil
	}
	timeout := computeNodeTimeout(c.getMinReportInterval())
	if claim, isClaimed := c.claims[node.Address]; isClaimed && claim.diskToken != node.DiskToken && now.Sub(claim.activeAt) < timeout {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
			"a node with another data directory has been active at %s within the last %v", node.Address, timeout)
	}
	c.claims[node.Address] = addressClaim{diskToken: node.DiskToken, activeAt: now}
	return nil
}

// findJoinedID returns the ID of the member that has registered this start of node, or 0.
func (c *cluster) findJoinedID(node *wire.Node) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.findByToken(node.DiskToken); entry != nil && !entry.isRetired && entry.node.StartCount >= node.StartCount {
		return entry.node.Id
	}
	return 0
}

// isRegistered reports whether registering node would leave its record unchanged.
func (c *cluster) isRegistered(node *wire.Node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.nodesByID[keyspace.NodeID(node.Id)]
	return entry != nil && entry.node.DiskToken == node.DiskToken && !entry.isDisplaced &&
		(entry.isRetired || entry.node.StartCount >= node.StartCount)
}

func (c *cluster) setStoredAt(storedAt hlc.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.feed.storedAt = storedAt
}

func (c *cluster) setSafePoint(safePoint *wire.SafePoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.safePoint = safePoint
}
