package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// truncationDelay is long enough for a node with 16 KiB segments and frequent flushes to truncate its log past any entry.
const truncationDelay = 8 * time.Second

// splitMergeDriver changes the shards of a run of RunSplitMergeSeed.
type splitMergeDriver struct {
	*administrator
	// leader, acknowledging and lagging have the replicas of the shard that the faults concern.
	leader, acknowledging, lagging *Node
}

// RunSplitMergeSeed runs a random cluster and workload through the sequence of faults that endangers splits and merges:
// one node lags, another crashes during a change, some snapshots arrive, and a disk is lost. The independent faults
// of RunSeed reach that sequence in fewer than one of 100,000 seeds. trace may be nil.
func RunSplitMergeSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 2))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.SegmentBytes = drawElement(random, 3, 3, 4, 5, 5), 1, 16<<10
	config.FlushInterval = drawElement(random, 200*time.Millisecond, time.Hour)
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.keyCount, s.end = 20, s.now+time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		r := newSplitMergeDriver(s)
		r.changeShardsUnderFaults()
		r.loseDiskDuringCatchUp()
	})
}

func newSplitMergeDriver(s *swarm) *splitMergeDriver {
	return &splitMergeDriver{administrator: &administrator{
		swarm: s, client: s.NewClient(), maxInterval: drawElement[time.Duration](s.random, 10, 300, 1000) * time.Millisecond,
	}}
}

func (d *splitMergeDriver) changeShardsUnderFaults() {
	// A merge needs every replica, so the partition must follow its start.
	isMerged := d.drawBool(0.3)
	if isMerged {
		d.forceChanges(1+d.random.IntN(3), d.splitShard)
	}
	d.assignRoles()
	if isMerged {
		d.interruptChange(d.mergeShards, 2, func() {
			d.sleepUpTo(20 * (d.config.NetworkLatency + d.config.SyncLatency))
			d.Partition(d.lagging)
		})
	}
	d.Partition(d.lagging)
	d.forceChanges(drawElement(d.random, 0, 1, 1, 1, 3), d.splitShard, d.splitShard, d.splitShard, d.splitShard, d.replaceFollower, d.transferLeader)
	crash := func() {
		d.counts["crash at a descriptor change"]++
		d.cutPower(d.acknowledging)
	}
	if len(d.Nodes) > 3 && d.drawBool(0.6) {
		d.interruptChange(d.replaceFollower, 4, crash)
	} else {
		d.interruptChange(d.splitShard, 1, crash)
	}
	d.Sleep(drawElement(d.random, 0, time.Second, truncationDelay, truncationDelay))
}

func (d *splitMergeDriver) loseDiskDuringCatchUp() {
	d.HealNetwork()
	for _, node := range d.Nodes {
		d.dropRandomSnapshots(node)
	}
	if d.drawBool(0.3) {
		d.acknowledging.Start()
	}
	if d.drawBool(0.3) {
		d.cutPowerDuringEngineCall()
	}
	d.Sleep(d.drawDuration(0, maxFaultDuration))
	if d.drawBool(0.3) {
		d.cutPower(drawElement(d.random, d.Nodes...))
	}
	drawElement(d.random, d.leader, d.leader, d.leader, d.drawNode()).WipeDisk()
	d.sleepUpTo(2 * time.Second)
}

func (d *splitMergeDriver) assignRoles() {
	var descriptor *wire.Descriptor
	descriptor, d.leader = d.Locate(d.tenants[0].ID, d.drawKey())
	followers := d.listFollowers(descriptor, d.leader)
	index := d.random.IntN(len(followers))
	d.acknowledging, d.lagging = followers[index], followers[(index+1)%len(followers)]
	d.Logf("%s leads, %s acknowledges and %s lags", d.leader, d.acknowledging, d.lagging)
}

func (c *Cluster) listFollowers(descriptor *wire.Descriptor, leader *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node == leader || descriptor.FindByNode(node.id) == nil })
}

func (c *Cluster) listNonMembers(descriptor *wire.Descriptor) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return descriptor.FindByNode(node.id) != nil })
}

// replaceFollower moves a replica of any shard but the catalog.
func (d *splitMergeDriver) replaceFollower() {
	routes := slices.DeleteFunc(d.ListRoutes(), func(route *wire.Route) bool {
		return route.Shard.ID() == keyspace.CatalogShard || len(route.Shard.Replicas) == len(d.Nodes)
	})
	if len(routes) > 0 {
		descriptor := drawElement(d.random, routes...).Shard
		d.replaceReplica(descriptor, drawElement(d.random, d.listNonMembers(descriptor)...).id,
			drawElement(d.random, d.acknowledging, d.acknowledging, d.lagging).id)
	}
}

func (d *splitMergeDriver) forceChanges(count int, changes ...func()) {
	for range count {
		d.prepare()
		drawElement(d.random, changes...)()
	}
}

// interruptChange requests change, and calls fault right after the first replica has applied one of
// the next stepCount descriptors. It returns without a fault if those do not appear within 2 s.
func (d *splitMergeDriver) interruptChange(change func(), stepCount int, fault func()) {
	d.prepare()
	target := d.sumGenerations() + 1 + d.random.Uint64N(uint64(stepCount))
	d.Go(change)
	for deadline := d.now + 2*time.Second; d.now < deadline; d.Sleep(max(d.config.NetworkLatency/4, 200*time.Microsecond)) {
		if d.sumGenerations() >= target {
			fault()
			return
		}
	}
}

// sumGenerations adds up the highest generation that any open replica of each shard has.
func (c *Cluster) sumGenerations() (sum uint64) {
	generations := map[keyspace.ShardID]uint64{}
	for _, node := range c.Nodes {
		for _, replica := range node.ListReplicas() {
			descriptor := replica.Route.Shard
			generations[descriptor.ID()] = max(generations[descriptor.ID()], descriptor.Generation)
		}
	}
	for _, generation := range generations {
		sum += generation
	}
	return sum
}

// dropRandomSnapshots keeps the snapshots of a random half of the shards from node, until Heal.
func (c *Cluster) dropRandomSnapshots(node *Node) {
	shardMask := c.random.Uint64()
	node.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return shardMask>>(descriptor.ShardId%64)&1 == 1 }
}
