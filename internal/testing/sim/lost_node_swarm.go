package sim

import (
	"io"
	"math/rand/v2"
	"time"
)

const lostNodeRunDuration = 30 * time.Second

// lostNodeFaults change the set of nodes that check each other's clocks, while those clocks step.
var lostNodeFaults = []action[*swarm]{
	{"node declared lost", 6, (*swarm).declareNodeLost},
	{"wiped disk", 1, (*swarm).wipeDisk},
	{"unmounted volume", 1, (*swarm).bootWithoutVolumes},
	{"rolled-back disk", 1, (*swarm).rollBackDisk},
	{"rolled-back disk without its observer", 1, (*swarm).rollBackWithoutObserver},
	{"clock step beyond the bound", 3, (*swarm).stepClockBeyondBound},
	{"isolated start with a wrong clock", 4, (*swarm).startIsolatedWithWrongClock},
	{"kill", 2, func(s *swarm) { s.crashNodes(s.drawNodes(), (*Node).Kill) }},
	{"power loss", 1, func(s *swarm) { s.crashNodes(s.drawNodes(), s.cutPower) }},
	{"one-way cut", 2, (*swarm).cutOneWay},
	{"slow links", 1, (*swarm).delayLinks},
	{"pause", 2, (*swarm).pauseNode},
}

// RunLostNodeSeed runs a long sequence of lostNodeFaults on three nodes, where each loss leaves only two. trace may be nil.
func RunLostNodeSeed(seed uint64, trace io.Writer) Result {
	config := drawConfig(rand.New(rand.NewPCG(seed, 5)))
	config.NodeCount, config.ShardCount, config.EngineLatency = 3, 1, 0
	return runSwarm(config, seed, trace, func(s *swarm) {
		s.end = s.now + lostNodeRunDuration
		tasks, faults := s.startWorkers(), drawActions(s.random, lostNodeFaults, 0.3)
		for range drawElement(s.random, 2, 3) {
			tasks.Go(func() { repeatActions(s, s, faults, func() { s.sleepUpTo(2 * time.Second) }) })
		}
		tasks.Wait()
	})
}

// startIsolatedWithWrongClock corrects the clock before any other node has seen it.
func (s *swarm) startIsolatedWithWrongClock() {
	if s.faults.hasClockFault {
		return
	}
	s.faults.hasClockFault = true
	node, step := s.drawNode(), s.drawError(time.Hour)
	s.visitCrossingLinks([]*Node{node}, func(out, in *Link) { out.IsCut, in.IsCut = true, true })
	node.Kill()
	node.Start()
	for _, change := range []time.Duration{step, -step} {
		node.SetClockOffset(node.clock.offset + change)
		s.Sleep(s.drawDuration(0, maxFaultDuration))
	}
	s.HealNetwork()
	s.faults.hasClockFault = false
}
