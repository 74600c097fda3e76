package sim

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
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
	{"rolled-back disk without its observer", 6, (*swarm).rollBackWithoutObserver},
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
