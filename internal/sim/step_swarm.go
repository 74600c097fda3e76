package sim

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// stepInterrupter changes the shards of a run of RunStepSeed.
type stepInterrupter struct {
	*administrator
	// knownShards holds every descriptor that a change has started from, including those of shards that no longer exist.
	knownShards []*wire.Descriptor
}

// RunStepSeed runs a random cluster and workload through a series of merges and replacements. One node fails right after it has
// applied a step of each, and the shards change again before it returns. Requests may name obsolete shards. trace may be nil.
func RunStepSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 3))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.SegmentBytes = drawElement(random, 3, 3, 3, 4, 5), 1, 16<<10
	config.FlushInterval = drawElement(random, 200*time.Millisecond, time.Hour)
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.keyCount, s.end = 6, s.now+time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		i := &stepInterrupter{administrator: &administrator{
			swarm: s, client: s.NewClient(), maxInterval: drawElement[time.Duration](s.random, 10, 100, 500) * time.Millisecond,
		}}
		for range 3 {
			i.runRound()
		}
	})
}

func (i *stepInterrupter) runRound() {
	i.forceChanges(1+i.random.IntN(3), i.splitShard)
	i.Sleep(500 * time.Millisecond)
	for _, route := range i.ListRoutes() {
		i.knownShards = append(i.knownShards, route.Shard)
	}
	node := i.runUntilStep(i.mergeShards, drawElement(i.random, i.mergeShards, i.moveReplica, i.transferLeader, i.deleteTenant))
	i.Logf("%s is interrupted", node)
	i.interruptNode(node)
	i.Sleep(drawElement(i.random, 0, time.Second, time.Second))
	i.forceChanges(i.random.IntN(4), i.splitAtKnownBoundary, i.splitAtKnownBoundary, i.splitShard, i.moveReplica, i.mergeShards, i.deleteTenant)
	i.Sleep(drawElement(i.random, 0, time.Second, truncationDelay))
	i.HealNetwork()
	if i.drawBool(0.5) {
		i.dropRandomSnapshots(node)
	}
	node.Start()
	if i.drawBool(0.3) {
		i.cutPowerAfterNextFlush(node)
	}
	i.forceChanges(i.random.IntN(6), func() { i.transferLeaderships(node) }, i.mergeKnownShards, i.splitAtKnownBoundary)
	if i.drawBool(0.3) {
		i.wipeDisk()
	}
	i.Heal()
	i.Sleep(time.Second)
}

// replicaStep is how far a replica has come in its merges and membership changes.
type replicaStep struct {
	generation uint64
	isMerging  bool
}

func (n *Node) listSteps() map[keyspace.ShardID]replicaStep {
	steps := map[keyspace.ShardID]replicaStep{}
	for _, replica := range n.ListReplicas() {
		steps[replica.Route.Shard.ID()] = replicaStep{replica.Route.Shard.Generation, replica.IsMerging}
	}
	return steps
}

// runUntilStep starts changes together, and returns a random node once it has applied some of their steps, or after 2 s.
func (i *stepInterrupter) runUntilStep(changes ...func()) *Node {
	node := i.drawNode()
	for _, change := range changes {
		i.Go(change)
	}
	steps, remainingCount := node.listSteps(), 1+i.random.IntN(4)
	for deadline := i.now + 2*time.Second; i.now < deadline && remainingCount > 0; {
		i.Sleep(max(i.config.NetworkLatency/4, 200*time.Microsecond))
		if current := node.listSteps(); !maps.Equal(current, steps) {
			steps, remainingCount = current, remainingCount-1
		}
	}
	if remainingCount == 0 {
		i.counts["fault at a step"]++
	}
	// A seal changes no status.
	i.Sleep(drawElement(i.random, 0, i.drawDuration(0, 60*time.Millisecond+6*(i.config.NetworkLatency+i.config.SyncLatency))))
	return node
}

func (i *stepInterrupter) interruptNode(node *Node) {
	switch choice := i.random.IntN(8); {
	case choice < 3:
		i.Partition(node)
	case choice < 6:
		i.cutPower(node)
	case choice == 6 && i.isRepaired():
		node.WipeDisk()
	default:
		for _, other := range i.Nodes {
			if i.cutPower(other); other != node {
				other.Start()
			}
		}
	}
}

func (i *stepInterrupter) cutPowerAfterNextFlush(node *Node) {
	for deadline := i.now + time.Second; !node.IsOpen() && i.now < deadline; {
		i.Sleep(time.Millisecond)
	}
	node.CutPowerAfterFlush(i.drawLossRate())
	i.sleepUpTo(2 * time.Second)
	node.Start()
}

func (i *stepInterrupter) deleteTenant() { i.client.clone().DeleteTenant(i.drawTenant()) }

func (i *stepInterrupter) transferLeaderships(target *Node) {
	for _, route := range i.ListRoutes() {
		_ = i.client.TransferLeader(route.Shard, target.id)
	}
}

func (i *stepInterrupter) splitAtKnownBoundary() {
	for _, route := range i.ListRoutes() {
		for _, known := range i.knownShards {
			start := known.Span().Start
			if route.Shard.Span().Contains(start.Tenant(), start.UserKey()) && !bytes.Equal(route.Shard.StartKey, start) {
				_ = i.client.Split(route.Shard, start)
				return
			}
		}
	}
}

// mergeKnownShards asks each shard to merge with its oldest known right neighbour.
func (i *stepInterrupter) mergeKnownShards() {
	for _, route := range i.ListRoutes() {
		if index := slices.IndexFunc(i.knownShards, func(known *wire.Descriptor) bool { return bytes.Equal(known.StartKey, route.Shard.EndKey) }); index >= 0 {
			_ = i.client.Merge(route.Shard, i.knownShards[index])
		}
	}
}
