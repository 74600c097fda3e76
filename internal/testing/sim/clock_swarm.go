package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	clockRunDuration = 150 * time.Second
	// maxCommonErrorDuration is below the holdover, also on a monotonic clock that runs fast.
	maxCommonErrorDuration = 55 * time.Second
	// clockCheckDuration lets every node that can reach the others complete a check of its clock.
	clockCheckDuration = 8 * time.Second
)

// clockSwarm steps and slews clocks beside pauses, partitions and restarts. Its clocks are never wrong in a way that no node could
// detect: most are wrong only for less than the holdover, and while they are, most nodes keep running and can be reached.
type clockSwarm struct {
	*swarm
	// wrongOffset is the error that the wrong clocks share, so that they confirm each other.
	wrongOffset time.Duration
	// minority may be wrong for any time, and may restart while it is.
	minority []*Node
}

var clockFaults = []action[*clockSwarm]{
	{"step of a minority", 3, (*clockSwarm).stepMinority},
	{"slew of one clock", 1, (*clockSwarm).slewClock},
	{"brief step of most clocks", 4, (*clockSwarm).stepMostClocks},
}

var clockDisturbances = []action[*clockSwarm]{
	{"long pause", 2, (*clockSwarm).pauseMinority},
	{"long partition", 2, (*clockSwarm).isolateMinority},
	{"restart", 3, (*clockSwarm).restartMinority},
}

// RunClockSeed runs a long sequence of clock errors on 3 to 50 nodes in unequal zones. trace may be nil.
func RunClockSeed(seed uint64, trace io.Writer) Result {
	random := rand.New(rand.NewPCG(seed, 6))
	config := Config{
		ZoneSizes: drawElement(random, []int{1, 1, 1}, []int{1, 1, 1}, []int{1, 1, 1}, []int{1, 1, 1}, []int{2, 2, 1}, []int{2, 2, 1}, []int{3, 2, 2},
			[]int{2, 2, 5}, []int{2, 2, 11}, []int{5, 5, 5}, []int{2, 2, 36}, []int{20, 18, 12}),
		ShardCount: 2, WorkerCount: 1, RepairDelay: time.Hour, NetworkLatency: drawElement(random, time.Millisecond, 20*time.Millisecond),
	}
	return runSwarm(config, seed, trace, func(base *swarm) {
		s := &clockSwarm{swarm: base, wrongOffset: drawElement(random, time.Hour, time.Hour, -time.Hour, 10*time.Second, -10*time.Second)}
		s.end, s.minority = s.now+clockRunDuration, s.drawSubset(s.Nodes, (len(s.Nodes)-1)/2)
		if isSkewed := s.config.ZoneSizes[2] > 4*s.config.ZoneSizes[0]; isSkewed && s.drawBool(0.5) {
			s.minority = s.Nodes[:4]
		}
		disturbances := drawActions(s.random, clockDisturbances, 0.3)
		s.Go(func() { repeatActions(s.swarm, s, disturbances, func() { s.sleepUpTo(20 * time.Second) }) })
		s.Go(s.writeRarely)
		repeatActions(s.swarm, s, clockFaults, func() { s.sleepUpTo(20 * time.Second) })
		s.Sleep(s.end - s.now + time.Second)
	})
}

func (s *clockSwarm) drawSubset(nodes []*Node, count int) []*Node {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

// drawFromMinority often returns all of the minority.
func (s *clockSwarm) drawFromMinority() []*Node {
	return s.drawSubset(s.minority, drawElement(s.random, len(s.minority), 1+s.random.IntN(len(s.minority))))
}

// writeRarely gives the history's check of the clock bound timestamps that no session has raised.
func (s *clockSwarm) writeRarely() {
	client := s.NewClient()
	for client.Timeout = time.Second; s.now < s.end; s.Sleep(500 * time.Millisecond) {
		client.ResetSession(0)
		client.Write(s.drawTenant(), s.drawKey(), Write{})
	}
}

func (s *clockSwarm) stepMinority() {
	offset := drawElement(s.random, s.wrongOffset, s.wrongOffset, 0)
	for _, node := range s.drawFromMinority() {
		node.SetClockOffset(offset)
	}
	s.sleepUpTo(80 * time.Second)
}

// slewClock moves both clocks of a node, as a time daemon does, until it is just beyond the bound.
func (s *clockSwarm) slewClock() {
	node := drawElement(s.random, s.minority...)
	for node.clock.offset >= 0 && node.clock.offset < maxClockSkew+100*time.Millisecond && s.now < s.end {
		node.clock.offset += 10 * time.Millisecond
		node.clock.monotonicOrigin += 10 * time.Millisecond
		s.Sleep(250 * time.Millisecond)
	}
}

func (s *clockSwarm) stepMostClocks() {
	nodes := s.drawSubset(s.Nodes, len(s.Nodes)/2+1+s.random.IntN((len(s.Nodes)+1)/2))
	for _, node := range nodes {
		node.SetClockOffset(s.wrongOffset)
		s.Sleep(s.drawDuration(0, time.Second/time.Duration(len(nodes))))
	}
	s.sleepUpTo(maxCommonErrorDuration)
	for _, node := range nodes {
		if !slices.Contains(s.minority, node) || s.drawBool(0.5) {
			node.SetClockOffset(0)
		}
	}
	s.Sleep(clockCheckDuration)
}

func (s *clockSwarm) pauseMinority() {
	var resumes []func()
	for _, node := range s.drawFromMinority() {
		resumes = append(resumes, node.Pause())
	}
	s.sleepUpTo(80 * time.Second)
	for _, resume := range resumes {
		resume()
	}
}

func (s *clockSwarm) isolateMinority() {
	s.Partition(s.drawFromMinority()...)
	s.sleepUpTo(80 * time.Second)
	s.HealNetwork()
}

func (s *clockSwarm) restartMinority() {
	for _, node := range s.drawFromMinority() {
		drawElement(s.random, node.Kill, func() { node.CutPower(0.5) })()
		node.Start()
	}
	s.Sleep(clockCheckDuration)
}
