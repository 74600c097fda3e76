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

// reshaper changes the shards of a run of RunReshapeSeed.
type reshaper struct {
	*administrator
	// leader, acknowledging and lagging have the replicas of the shard that the faults concern.
	leader, acknowledging, lagging *Node
}

// RunReshapeSeed runs a random cluster and workload through the sequence of faults that endangers splits and merges:
// one node lags, another crashes during a change, some snapshots arrive, and a disk is lost. The independent faults
// of RunSeed reach that sequence in fewer than one of 100,000 seeds. trace may be nil.
func RunReshapeSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 2))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.SegmentBytes = drawElement(random, 3, 3, 4, 5, 5), 1, 16<<10
	config.FlushInterval = drawElement(random, 200*time.Millisecond, time.Hour)
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.keyCount, s.end = 20, s.now+time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		r := newReshaper(s)
		r.changeShardsUnderFaults()
		r.loseDiskDuringCatchUp()
	})
}

func newReshaper(s *swarm) *reshaper {
	return &reshaper{administrator: &administrator{
		swarm: s, client: s.NewClient(), maxInterval: drawElement[time.Duration](s.random, 10, 300, 1000) * time.Millisecond,
	}}
}

func (r *reshaper) changeShardsUnderFaults() {
	// A merge needs every replica, so the partition must follow its start.
	isMerged := r.drawBool(0.3)
	if isMerged {
		r.forceChanges(1+r.random.IntN(3), r.splitShard)
	}
	r.assignRoles()
	if isMerged {
		r.interruptChange(r.mergeShards, 2, func() {
			r.sleepUpTo(20 * (r.config.NetworkLatency + r.config.SyncLatency))
			r.Partition(r.lagging)
		})
	}
	r.Partition(r.lagging)
	r.forceChanges(drawElement(r.random, 0, 1, 1, 1, 3), r.splitShard, r.splitShard, r.splitShard, r.splitShard, r.replaceFollower, r.transferLeader)
	crash := func() {
		r.counts["crash at a descriptor change"]++
		r.cutPower(r.acknowledging)
	}
	if len(r.Nodes) > 3 && r.drawBool(0.6) {
		r.interruptChange(r.replaceFollower, 4, crash)
	} else {
		r.interruptChange(r.splitShard, 1, crash)
	}
	r.Sleep(drawElement(r.random, 0, time.Second, truncationDelay, truncationDelay))
}

func (r *reshaper) loseDiskDuringCatchUp() {
	r.HealNetwork()
	for _, node := range r.Nodes {
		r.dropRandomSnapshots(node)
	}
	if r.drawBool(0.3) {
		r.acknowledging.Start()
	}
	if r.drawBool(0.3) {
		r.cutPowerDuringEngineCall()
	}
	r.Sleep(r.drawDuration(0, maxFaultDuration))
	if r.drawBool(0.3) {
		r.cutPower(drawElement(r.random, r.Nodes...))
	}
	drawElement(r.random, r.leader, r.leader, r.leader, r.drawNode()).WipeDisk()
	r.sleepUpTo(2 * time.Second)
}

func (r *reshaper) assignRoles() {
	var descriptor *wire.Descriptor
	descriptor, r.leader = r.Locate(r.tenants[0].ID, r.drawKey())
	followers := r.listFollowers(descriptor, r.leader)
	index := r.random.IntN(len(followers))
	r.acknowledging, r.lagging = followers[index], followers[(index+1)%len(followers)]
	r.Logf("%s leads, %s acknowledges and %s lags", r.leader, r.acknowledging, r.lagging)
}

func (c *Cluster) listFollowers(descriptor *wire.Descriptor, leader *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node == leader || descriptor.FindByNode(node.id) == nil })
}

func (c *Cluster) listNonMembers(descriptor *wire.Descriptor) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return descriptor.FindByNode(node.id) != nil })
}

// replaceFollower moves a replica of any shard but the catalog.
func (r *reshaper) replaceFollower() {
	routes := slices.DeleteFunc(r.ListRoutes(), func(route *wire.Route) bool {
		return route.Shard.ID() == keyspace.CatalogShard || len(route.Shard.Replicas) == len(r.Nodes)
	})
	if len(routes) > 0 {
		descriptor := drawElement(r.random, routes...).Shard
		r.replaceReplica(descriptor, drawElement(r.random, r.listNonMembers(descriptor)...).id,
			drawElement(r.random, r.acknowledging, r.acknowledging, r.lagging).id)
	}
}

func (r *reshaper) forceChanges(count int, changes ...func()) {
	for range count {
		r.prepare()
		drawElement(r.random, changes...)()
	}
}

// interruptChange requests change, and calls fault right after the first replica has applied one of
// the next stepCount descriptors. It returns without a fault if those do not appear within 2 s.
func (r *reshaper) interruptChange(change func(), stepCount int, fault func()) {
	r.prepare()
	target := r.sumGenerations() + 1 + r.random.Uint64N(uint64(stepCount))
	r.Go(change)
	for deadline := r.now + 2*time.Second; r.now < deadline; r.Sleep(max(r.config.NetworkLatency/4, 200*time.Microsecond)) {
		if r.sumGenerations() >= target {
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
