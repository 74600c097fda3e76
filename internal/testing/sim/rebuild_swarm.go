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
	return runRebuildSeed(seed, trace, (*reshaper).loseNodesInTurn, (*reshaper).loseNodesTogether)
}

// RunMergeRebuildSeed is RunRebuildSeed, and always loses the nodes during a merge.
func RunMergeRebuildSeed(seed uint64, trace io.Writer) Result {
	return runRebuildSeed(seed, trace, (*reshaper).loseNodesInMerge)
}

func runRebuildSeed(seed uint64, trace io.Writer, losses ...func(*reshaper) []*Node) Result {
	random := rand.New(rand.NewPCG(seed, 3))
	config := drawConfig(random)
	config.NodeCount, config.ShardCount, config.CommonClockError = drawElement(random, 5, 5, 6, 7), drawElement(random, 1, 1, 2), 0
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.keyCount, s.end = 20, s.now+time.Hour
		tasks := s.startWorkers()
		defer tasks.Wait()
		defer func() { s.end = s.now }()
		r := newReshaper(s)
		s.monitor.rebuilds.mayRefuseReads = true
		r.forceChanges(r.random.IntN(4), r.splitShard)
		r.assignRoles()
		r.rebuildWithout(drawElement(s.random, losses...)(r))
	})
}

// loseNodesInTurn leaves every acknowledged write in the log of a surviving node, so the rebuild may lose none.
func (r *reshaper) loseNodesInTurn() (lost []*Node) {
	r.lagging.Kill()
	for key := keyspace.TenantSpan(keyspace.CatalogTenant).End; len(key) > 0; {
		r.waitForSuccess("every shard commits without the first lost node", func() error {
			descriptor, _ := r.Locate(key.Tenant(), string(key.UserKey()))
			err := r.client.probeShard(descriptor)
			if current, _ := r.Locate(key.Tenant(), string(key.UserKey())); err == nil && current.Generation == descriptor.Generation {
				key = descriptor.EndKey
			}
			return err
		})
	}
	r.sleepUpTo(4 * time.Second)
	r.interruptAnyChange()
	r.leader.Kill()
	return []*Node{r.lagging, r.leader}
}

// loseNodesTogether leaves a survivor that has missed anything from one message to several changes.
func (r *reshaper) loseNodesTogether() (lost []*Node) {
	r.monitor.rebuilds.mayLoseWrites = true
	if r.drawBool(0.5) {
		r.Partition(r.lagging)
		r.forceChanges(r.random.IntN(4), r.splitShard, r.replaceFollower, r.transferLeader)
		r.interruptAnyChange()
	} else {
		drawElement(r.random, r.interruptAnyChange, r.interruptMerge)()
	}
	return r.killOtherMembers()
}

func (r *reshaper) loseNodesInMerge() (lost []*Node) {
	r.monitor.rebuilds.mayLoseWrites = true
	r.interruptMerge()
	return r.killOtherMembers()
}

// killOtherMembers kills two members of one shard, but not the lagging node.
func (r *reshaper) killOtherMembers() (lost []*Node) {
	for _, route := range r.ListRoutes() {
		if len(lost) == 0 || !route.Shard.IsStable() || r.drawBool(0.7) {
			lost = r.listFollowers(route.Shard, r.lagging)
		}
	}
	if len(lost) < 2 {
		lost = []*Node{r.leader, r.acknowledging}
	}
	r.random.Shuffle(len(lost), func(first, second int) { lost[first], lost[second] = lost[second], lost[first] })
	for _, node := range lost[:2] {
		node.Kill()
	}
	return lost[:2]
}

// interruptAnyChange returns at a random step of a change, with writes in flight.
func (r *reshaper) interruptAnyChange() {
	isInterrupted := false
	defer func() { isInterrupted = true }()
	change, stepCount := r.replaceFollower, 4
	if r.drawBool(0.5) {
		change, stepCount = drawElement(r.random, r.splitShard, r.mergeShards), 1
	}
	changeDuringWrites := func() {
		for range 3 {
			writer := r.client.clone()
			r.Go(func() {
				for writeCount := 0; !isInterrupted && writeCount < 40; writeCount++ {
					writer.Write(r.drawTenant(), r.drawKey(), Write{})
				}
			})
		}
		change()
	}
	if r.drawBool(0.5) {
		r.interruptChange(changeDuringWrites, stepCount, func() {})
		return
	}
	// The first steps of a merge change no generation.
	r.Go(changeDuringWrites)
	r.Sleep(r.drawDuration(0, 20*(r.config.NetworkLatency+r.config.SyncLatency)+2*r.config.EngineLatency))
}

// interruptMerge returns once the lagging node has applied a step of a merge, which a random delay rarely meets.
func (r *reshaper) interruptMerge() {
	r.forceChanges(1, r.splitShard)
	r.Go(r.mergeShards)
	for deadline := r.now + 2*time.Second; r.now < deadline; r.Sleep(max(r.config.NetworkLatency/4, 200*time.Microsecond)) {
		for _, replica := range r.lagging.ListReplicas() {
			if replica.IsMerging && r.drawBool(0.2) {
				return
			}
		}
	}
}

// rebuildWithout repeats the command until it succeeds. A surviving node may crash before or during it.
func (r *reshaper) rebuildWithout(lost []*Node) {
	survivors := slices.DeleteFunc(slices.Clone(r.Nodes), func(node *Node) bool { return slices.Contains(lost, node) })
	crashes := task.NewGroup(&r.driver)
	if delay := drawElement(r.random, 0, r.drawDuration(0, 9*time.Second)); r.drawBool(0.5) {
		node, crash := drawElement(r.random, survivors...), drawElement(r.random, (*Node).Kill, r.cutPower)
		crashes.Go(func() {
			r.Sleep(delay)
			crash(node)
			node.Start()
		})
	}
	r.Sleep(time.Second)
	r.HealNetwork()
	r.Sleep(r.drawDuration(0, 2*time.Second))
	for _, node := range survivors {
		for _, replica := range node.ListReplicas() {
			if replica.IsMerging {
				r.counts["survivor in a merge"]++
			} else if !replica.Route.Shard.IsStable() {
				r.counts["survivor in a change of members"]++
			}
		}
	}
	r.config.CallLossRate = 0 // The command needs every one of its calls.
	requestRebuild := func() error {
		_, err := r.client.Rebuild(true, lost...)
		return err
	}
	r.waitForSuccess("the rebuild succeeds", requestRebuild)
	crashes.Wait()
	r.Sleep(2 * time.Second)
	if slices.ContainsFunc(survivors, (*Node).isUnconfirmedOnlyVoter) {
		r.waitForSuccess("the rebuild of an only voter succeeds", requestRebuild)
	}
	for _, node := range lost {
		if r.drawBool(0.5) {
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
