package sim

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxFaultDuration = 5 * time.Second

// faultState keeps concurrent faults within what the promises tolerate.
type faultState struct {
	// hasClockFault is set while a clock is outside the bound, or all clocks are wrong together.
	hasClockFault bool
	// changeStarted, if not nil, is set when an administrator next sends a request.
	changeStarted task.Signal
}

// prepareFault waits for a random time, or aims the fault at the steps of an administrator's change.
func (s *swarm) prepareFault() {
	if s.drawBool(0.6) {
		s.sleepUpTo(2 * time.Second)
		return
	}
	if s.faults.changeStarted == nil {
		s.faults.changeStarted = s.driver.NewSignal()
	}
	ctx, cancel := s.driver.WithTimeout(context.Background(), min(2*time.Second, s.end-s.now))
	defer cancel()
	if s.faults.changeStarted.Wait(ctx) == nil {
		s.sleepUpTo(100*time.Millisecond + 10*(s.config.NetworkLatency+s.config.SyncLatency))
	}
}

func (f *faultState) announceChange() {
	if f.changeStarted != nil {
		f.changeStarted.Set()
		f.changeStarted = nil
	}
}

// Each fault undoes itself before it returns.
var allFaults = []action[*swarm]{
	{"kill", 2, func(s *swarm) { s.crashNodes(s.drawNodes(), (*Node).Kill) }},
	{"observed crash", 2, func(s *swarm) { s.crashNodes(s.drawNodes(), (*Node).Crash) }},
	{"orderly stop", 1, func(s *swarm) { s.crashNodes(s.drawNodes(), (*Node).Stop) }},
	{"drain", 1, (*swarm).drainNode},
	{"power loss", 3, func(s *swarm) { s.crashNodes(s.drawNodes(), s.cutPower) }},
	{"power loss of all nodes", 1, func(s *swarm) { s.crashNodes(s.Nodes, s.cutPower) }},
	{"power loss after a flush", 3, (*swarm).cutPowerAfterFlush},
	{"power loss during an engine call", 3, (*swarm).cutPowerDuringEngineCall},
	{"kill, restart and power loss", 1, (*swarm).cutPowerDuringStart},
	{"failed sync", 1, func(s *swarm) { s.crashNodes(s.drawNodes(), (*Node).FailNextSync) }},
	{"pause", 3, (*swarm).pauseNode},
	{"partition", 3, func(s *swarm) { s.degradeLinks(func(out, in *Link) { out.IsCut, in.IsCut = true, true }) }},
	{"one-way cut", 2, (*swarm).cutOneWay},
	{"cut of one pair", 1, (*swarm).cutPair},
	{"no incoming calls", 2, (*swarm).dropCalls},
	{"slow links", 2, (*swarm).delayLinks},
	{"disk stall", 3, (*swarm).stallDisks},
	{"slow disk", 2, (*swarm).slowDownDisk},
	{"repeated pauses", 1, (*swarm).pauseRepeatedly},
	{"worker stall", 2, (*swarm).stallWorker},
	{"full disk", 1, (*swarm).fillDisk},
	{"clock step inside the bound", 1, (*swarm).stepClockInsideBound},
	{"clock step beyond the bound", 2, (*swarm).stepClockBeyondBound},
	{"clock step of a shard's majority", 6, (*swarm).stepClocksOfShardMajority},
	{"node declared lost", 1, (*swarm).declareNodeLost},
	{"unmounted volume", 1, (*swarm).bootWithoutVolumes},
	{"wiped disk", 1, (*swarm).wipeDisk},
	{"rolled-back disk", 2, (*swarm).rollBackDisk},
	{"rolled-back disk without its witness", 6, (*swarm).rollBackWithoutWitness},
}

// drawNode prefers nodes that lead.
func (s *swarm) drawNode() *Node {
	if routes := s.ListRoutes(); len(routes) > 0 && s.drawBool(0.5) {
		return s.FindNode(keyspace.NodeID(drawElement(s.random, routes...).LeaderNodeId))
	}
	return drawElement(s.random, s.Nodes...)
}

// drawNodes returns one node, or sometimes two.
func (s *swarm) drawNodes() []*Node {
	nodes := []*Node{s.drawNode()}
	if other := s.drawNode(); other != nodes[0] && s.drawBool(0.3) {
		nodes = append(nodes, other)
	}
	s.Logf("  on %s", nodes)
	return nodes
}

func (s *swarm) drawLossRate() float64 { return drawElement(s.random, 1, 1, 0.5, 0.1) }

func (s *swarm) cutPower(node *Node) { node.CutPower(s.drawLossRate()) }

func (s *swarm) crashNodes(nodes []*Node, crash func(*Node)) {
	for _, node := range nodes {
		crash(node)
	}
	for _, node := range nodes {
		s.sleepUpTo(maxFaultDuration / time.Duration(len(nodes)))
		node.Start()
	}
}

func (s *swarm) cutPowerAfterFlush() {
	node := s.drawNode()
	node.CutPowerAfterFlush(s.drawLossRate())
	for node.instance != nil && node.instance.afterStep != nil && s.now < s.end {
		s.Sleep(pollInterval)
	}
	s.sleepUpTo(time.Second)
	node.Start()
}

// cutPowerDuringEngineCall does nothing unless a node waits for its engine within maxFaultDuration.
func (s *swarm) cutPowerDuringEngineCall() {
	for deadline := min(s.now+maxFaultDuration, s.end); s.config.EngineLatency > 0 && s.now < deadline; {
		s.Sleep(s.drawDuration(time.Millisecond, s.config.EngineLatency))
		if node := drawElement(s.random, s.Nodes...); node.IsInEngineCall() {
			s.crashNodes([]*Node{node}, s.cutPower)
			return
		}
	}
}

// cutPowerDuringStart interrupts a recovery that has read unsynced writes from the page cache.
func (s *swarm) cutPowerDuringStart() {
	node := s.drawNode()
	node.Kill()
	node.Start()
	s.sleepUpTo(20 * s.config.SyncLatency)
	s.crashNodes([]*Node{node}, s.cutPower)
}

// drainNode may fail to end the drain, which must not keep the cluster from recovering.
func (s *swarm) drainNode() {
	id, client := s.drawNodes()[0].id, s.NewClient()
	for _, mode := range []wire.NodeMode{wire.NodeMode_NODE_MODE_DRAINED, wire.NodeMode_NODE_MODE_ACTIVE} {
		_, err := client.session.SetNodeMode(context.Background(), id, &mode)
		s.Logf("node %d is set to %s; error: %v", id, mode, err)
		s.sleepUpTo(maxFaultDuration)
	}
}

func (s *swarm) pauseNode() {
	resume := s.drawNodes()[0].Pause()
	s.sleepUpTo(maxFaultDuration)
	s.Logf("the pause ends")
	resume()
}

func (c *Cluster) visitCrossingLinks(side []*Node, visit func(out, in *Link)) {
	for _, inside := range side {
		for _, outside := range c.Nodes {
			if !slices.Contains(side, outside) {
				visit(c.GetLink(inside, outside), c.GetLink(outside, inside))
			}
		}
	}
}

func (s *swarm) degradeLinks(degrade func(out, in *Link)) { s.degradeLinksOf(s.drawNodes(), degrade) }

func (s *swarm) degradeLinksOf(side []*Node, degrade func(out, in *Link)) {
	s.visitCrossingLinks(side, degrade)
	s.sleepUpTo(maxFaultDuration)
	s.Logf("the links of %s heal", side)
	s.visitCrossingLinks(side, func(out, in *Link) {
		out.heal()
		in.heal()
	})
}

func (s *swarm) cutOneWay() {
	isOutbound := s.drawBool(0.5)
	s.degradeLinks(func(out, in *Link) { out.IsCut, in.IsCut = isOutbound, !isOutbound })
}

func (s *swarm) cutPair() {
	remainingCount := 1
	s.degradeLinks(func(out, in *Link) {
		if remainingCount > 0 && s.drawBool(0.5) {
			out.IsCut, in.IsCut, remainingCount = true, true, 0
		}
	})
}

func (s *swarm) delayLinks() {
	s.degradeLinks(func(out, in *Link) {
		if link := drawElement(s.random, out, in); s.drawBool(0.5) {
			link.Delay = s.drawDuration(0, 600*time.Millisecond)
		} else {
			link.BulkDelay = s.drawDuration(0, 2*time.Second)
		}
	})
}

func (s *swarm) stallDisks() {
	nodes := s.Nodes
	if s.drawBool(0.8) {
		nodes = s.drawNodes()
	}
	for _, node := range nodes {
		node.StallDisk(maxFaultDuration)
	}
	s.sleepUpTo(maxFaultDuration)
	s.Logf("the stall of %s ends", nodes)
	for _, node := range nodes {
		node.StallDisk(0)
	}
}

func (s *swarm) dropCalls() {
	node := s.drawNodes()[0]
	node.DropsCalls = true
	s.sleepUpTo(maxFaultDuration)
	node.DropsCalls = false
}

func (s *swarm) slowDownDisk() {
	node := s.drawNodes()[0]
	node.SyncDelay = s.drawDuration(0, 250*time.Millisecond)
	s.sleepUpTo(maxFaultDuration)
	node.SyncDelay = 0
}

func (s *swarm) pauseRepeatedly() {
	node := s.drawNodes()[0]
	for range 6 {
		resume := node.Pause()
		s.sleepUpTo(300 * time.Millisecond)
		resume()
		s.sleepUpTo(500 * time.Millisecond)
	}
}

func (s *swarm) stallWorker() {
	stall := s.drawDuration(0, drawElement(s.random, 200*time.Millisecond, time.Second, maxFaultDuration))
	s.drawNodes()[0].StallWorker(stall)
	s.sleepUpTo(stall)
}

func (s *swarm) fillDisk() {
	node := s.drawNodes()[0]
	node.SetDiskFull(true)
	s.sleepUpTo(maxFaultDuration)
	node.SetDiskFull(false)
}

func (s *swarm) stepClockInsideBound() {
	if !s.faults.hasClockFault {
		s.drawNode().SetClockOffset(s.drawError(maxOffset))
	}
}

// drawClockMinority returns one node, or one zone of three.
func (s *swarm) drawClockMinority() []*Node {
	first := s.drawNode()
	if s.config.ZoneCount == 3 && s.drawBool(0.6) {
		return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return (node.index-first.index)%3 != 0 })
	}
	return []*Node{first}
}

// stepClockBeyondBound steps a minority of the clocks or, if the run allows for that, all of them by the same amount.
func (s *swarm) stepClockBeyondBound() {
	nodes, step := s.drawClockMinority(), s.drawError(drawElement(s.random, time.Second, 5*time.Second, time.Hour))
	if s.config.CommonClockError > 0 {
		nodes, step = s.Nodes, s.drawError(s.config.CommonClockError)
	}
	s.stepClocks(nodes, step)
}

// stepClocksOfShardMajority gives two members of one shard the same error, if they are a minority of the cluster.
// They agree with each other, so only the sample of the cluster refutes them (T6).
func (s *swarm) stepClocksOfShardMajority() {
	routes := s.ListRoutes()
	if len(routes) == 0 || len(s.Nodes) < 5 || (len(s.Nodes) == 5 && s.config.ZoneCount > 1) {
		return
	}
	members := drawElement(s.random, routes...).Shard.Replicas
	s.stepClocks(slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool {
		return node.id != members[0].Node() && node.id != members[len(members)-1].Node()
	}), s.drawDuration(time.Minute, time.Hour))
}

// stepClocks sometimes cuts nodes off, so that their clocks meet only each other.
func (s *swarm) stepClocks(nodes []*Node, step time.Duration) {
	if s.faults.hasClockFault {
		return
	}
	s.faults.hasClockFault = true
	for _, node := range nodes {
		node.SetClockOffset(node.clock.offset + step)
	}
	if s.drawBool(0.3) {
		s.degradeLinksOf(nodes, func(out, in *Link) { out.IsCut, in.IsCut = true, true })
	} else {
		s.sleepUpTo(maxFaultDuration)
	}
	for _, node := range nodes {
		node.SetClockOffset(node.clock.offset - step)
	}
	s.faults.hasClockFault = false
}

// isRepaired reports whether every earlier loss of a disk is repaired, so that the cluster tolerates another.
func (s *swarm) isRepaired() bool {
	if !slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.lostID != 0 }) {
		return true
	}
	// A witness may yet report the rollback of a node that has kept its ID.
	hasKeptID := slices.ContainsFunc(s.Nodes, func(node *Node) bool { return node.id == node.lostID })
	return !hasKeptID && !s.hasUnmountedVolume() && s.checkSettled() == nil
}

func (s *swarm) wipeDisk() {
	if s.isRepaired() {
		s.crashNodes([]*Node{s.drawNode()}, (*Node).WipeDisk)
	}
}

// rollBackDisk restores an image only if every other node has durably witnessed a later state. The node must then give up its ID.
func (s *swarm) rollBackDisk() {
	node := s.drawNode()
	if !node.instance.isOpen() {
		return
	}
	// The image may hold one frame that is written but not synced.
	id, image, sequence := node.id, node.CopyDisk(), uint64(node.instance.components.Log.SyncedSequence())+1
	s.Sleep(300 * time.Millisecond)
	s.sleepUpTo(maxFaultDuration / 2)
	lacksWitness := func(other *Node) bool {
		return other != node && !slices.ContainsFunc(s.monitor.durableRecords[other.id].GetWitnesses(), func(witness *wire.Witness) bool {
			return witness.NodeId == uint64(id) && witness.Sequence > sequence
		})
	}
	if node.id == id && s.isRepaired() && !slices.ContainsFunc(s.Nodes, lacksWitness) {
		s.crashNodes([]*Node{node}, func(node *Node) { node.RestoreDisk(image, s.drawBool(0.5)) })
	}
}
