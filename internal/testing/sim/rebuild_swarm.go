package sim

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// RunRebuildSeed destroys two disks of a random cluster during a split, a merge or a change of members, and
// rebuilds its shards while the workload continues (S8). trace may be nil.
func RunRebuildSeed(seed uint64, trace io.Writer) Result {
	return runRebuildSeed(seed, trace, (*splitMergeDriver).loseNodesInTurn, (*splitMergeDriver).loseNodesTogether)
}

// RunMergeRebuildSeed is RunRebuildSeed, and always loses the nodes during a merge.
func RunMergeRebuildSeed(seed uint64, trace io.Writer) Result {
	return runRebuildSeed(seed, trace, (*splitMergeDriver).loseNodesInMerge)
}

func runRebuildSeed(seed uint64, trace io.Writer, losses ...func(*splitMergeDriver) []*Node) Result {
	random := rand.New(rand.NewPCG(seed, 3))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.CommonClockError = drawElement(random, 5, 5, 6, 7), drawElement(random, 1, 1, 2), 0
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.keyCount, s.end = 20, s.now+time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		r := newSplitMergeDriver(s)
		s.monitor.rebuilds.mayRefuseReads = true
		r.forceChanges(r.random.IntN(4), r.splitShard)
		r.assignRoles()
		r.rebuildWithout(drawElement(s.random, losses...)(r))
	})
}

// loseNodesInTurn leaves every acknowledged write in the log of a surviving node, so the rebuild may lose none.
func (d *splitMergeDriver) loseNodesInTurn() (lost []*Node) {
	d.lagging.Kill()
	for key := keyspace.TenantSpan(keyspace.CatalogTenant).End; len(key) > 0; {
		d.waitForSuccess("every shard commits without the first lost node", func() error {
			descriptor, _ := d.Locate(key.Tenant(), string(key.UserKey()))
			err := d.client.probeShard(descriptor)
			if current, _ := d.Locate(key.Tenant(), string(key.UserKey())); err == nil && current.Generation == descriptor.Generation {
				key = descriptor.EndKey
			}
			return err
		})
	}
	d.sleepUpTo(4 * time.Second)
	d.interruptAnyChange()
	d.leader.Kill()
	return []*Node{d.lagging, d.leader}
}

// loseNodesTogether leaves a survivor that has missed anything from one message to several changes.
func (d *splitMergeDriver) loseNodesTogether() (lost []*Node) {
	d.monitor.rebuilds.mayLoseWrites = true
	if d.drawBool(0.5) {
		d.Partition(d.lagging)
		d.forceChanges(d.random.IntN(4), d.splitShard, d.replaceFollower, d.transferLeader)
		d.interruptAnyChange()
	} else {
		drawElement(d.random, d.interruptAnyChange, d.interruptMerge)()
	}
	return d.killOtherMembers()
}

func (d *splitMergeDriver) loseNodesInMerge() (lost []*Node) {
	d.monitor.rebuilds.mayLoseWrites = true
	d.interruptMerge()
	return d.killOtherMembers()
}

// killOtherMembers kills two members of one shard, but not the lagging node.
func (d *splitMergeDriver) killOtherMembers() (lost []*Node) {
	for _, route := range d.ListRoutes() {
		if len(lost) == 0 || !route.Shard.IsStable() || d.drawBool(0.7) {
			lost = d.listFollowers(route.Shard, d.lagging)
		}
	}
	if len(lost) < 2 {
		lost = []*Node{d.leader, d.acknowledging}
	}
	d.random.Shuffle(len(lost), func(first, second int) { lost[first], lost[second] = lost[second], lost[first] })
	for _, node := range lost[:2] {
		node.Kill()
	}
	return lost[:2]
}

// interruptAnyChange returns at a random step of a change, with writes in flight.
func (d *splitMergeDriver) interruptAnyChange() {
	isInterrupted := false
	defer func() { isInterrupted = true }()
	change, stepCount := d.replaceFollower, 4
	if d.drawBool(0.5) {
		change, stepCount = drawElement(d.random, d.splitShard, d.mergeShards), 1
	}
	changeDuringWrites := func() {
		for range 3 {
			writer := d.client.clone()
			d.Go(func() {
				for writeCount := 0; !isInterrupted && writeCount < 40; writeCount++ {
					writer.Write(d.drawTenant(), d.drawKey(), Write{})
				}
			})
		}
		change()
	}
	if d.drawBool(0.5) {
		d.interruptChange(changeDuringWrites, stepCount, func() {})
		return
	}
	// The first steps of a merge change no generation.
	d.Go(changeDuringWrites)
	d.Sleep(d.drawDuration(0, 20*(d.config.NetworkLatency+d.config.SyncLatency)+2*d.config.EngineLatency))
}

// interruptMerge returns once the lagging node has applied a step of a merge, which a random delay rarely meets.
func (d *splitMergeDriver) interruptMerge() {
	d.forceChanges(1, d.splitShard)
	d.Go(d.mergeShards)
	for deadline := d.now + 2*time.Second; d.now < deadline; d.Sleep(max(d.config.NetworkLatency/4, 200*time.Microsecond)) {
		for _, replica := range d.lagging.ListReplicas() {
			if replica.IsMerging && d.drawBool(0.2) {
				return
			}
		}
	}
}

// rebuildWithout repeats the command until it succeeds. A surviving node may crash before or during it.
func (d *splitMergeDriver) rebuildWithout(lost []*Node) {
	survivors := slices.DeleteFunc(slices.Clone(d.Nodes), func(node *Node) bool { return slices.Contains(lost, node) })
	crashes := task.NewGroup(&d.driver)
	if delay := drawElement(d.random, 0, d.drawDuration(0, 9*time.Second)); d.drawBool(0.5) {
		node, crash := drawElement(d.random, survivors...), drawElement(d.random, (*Node).Kill, d.cutPower)
		crashes.Go(func() {
			d.Sleep(delay)
			crash(node)
			node.Start()
		})
	}
	d.Sleep(time.Second)
	d.HealNetwork()
	d.Sleep(d.drawDuration(0, 2*time.Second))
	for _, node := range survivors {
		for _, replica := range node.ListReplicas() {
			if replica.IsMerging {
				d.counts["survivor in a merge"]++
			} else if !replica.Route.Shard.IsStable() {
				d.counts["survivor in a change of members"]++
			}
		}
	}
	d.config.CallLossRate = 0 // The command needs every one of its calls.
	requestRebuild := func() error {
		_, err := d.client.Rebuild(true, lost...)
		return err
	}
	d.waitForSuccess("the rebuild succeeds", requestRebuild)
	crashes.Wait()
	d.Sleep(2 * time.Second)
	if slices.ContainsFunc(survivors, (*Node).isUnconfirmedOnlyVoter) {
		d.waitForSuccess("the rebuild of an only voter succeeds", requestRebuild)
	}
	for _, node := range lost {
		if d.drawBool(0.5) {
			node.WipeDisk()
		}
	}
}

func (n *Node) isUnconfirmedOnlyVoter() bool {
	return slices.ContainsFunc(n.ListReplicas(), func(replica store.ReplicaStatus) bool { return slices.Contains(replica.AwaitedNodes, n.id) })
}

// Rebuild runs the operator's command. Unless isAccepted, it only returns the plan.
func (c *Client) Rebuild(isAccepted bool, lost ...*Node) (*wire.RebuildResult, error) {
	request := &wire.RebuildRequest{AcceptDataLoss: isAccepted}
	for _, node := range lost {
		request.LostNodeIds = append(request.LostNodeIds, uint64(node.id))
		if isAccepted {
			node.lostID = node.id
		}
	}
	ctx, cancel := c.cluster.driver.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	result, err := c.session.RebuildShards(ctx, request)
	c.cluster.Logf("rebuild without nodes %v: %d shards; error: %v", request.LostNodeIds, len(result.GetShards()), err)
	return result, err
}
