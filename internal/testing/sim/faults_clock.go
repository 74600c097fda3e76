package sim

import (
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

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
// They agree with each other, so only the sample of the cluster outvotes them (T6).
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
	if len(nodes) == len(s.Nodes) && step.Abs() > maxClockSkew {
		s.commonStepAt = s.now
	}
}

const (
	// holdoverRecoveryTimeout is for the elections and repairs after a holdover.
	holdoverRecoveryTimeout = 12 * time.Second
	// holdoverTimeout adds the holdover on the slowest monotonic clock.
	holdoverTimeout = 68*time.Second + holdoverRecoveryTimeout
)

// isAwaitingHoldover reports whether a node has started during a holdover, and too few nodes hold the earlier time for it to join that (T6).
func (c *Cluster) isAwaitingHoldover() bool {
	var holdingCount, startedCount int
	var hasMismatch bool // A started node remembers the earlier time after the last node that held it has restarted.
	for _, node := range c.Nodes {
		if !node.IsOpen() {
			continue
		}
		// The node ignores the minimum of this query, so it changes nothing.
		switch answer := node.instance.components.Clock.Receive(0, &wire.ClockMessage{MinimumWall: math.MaxInt64}).Answer; {
		case answer.HasNoTime:
			startedCount++
			hasMismatch = hasMismatch || answer.MinMismatchTime != 0
		case time.Duration(answer.Accepted-answer.Wall).Abs() > maxClockSkew:
			holdingCount++
		default:
			return false
		}
	}
	return c.commonStepAt != 0 && (holdingCount > 0 || hasMismatch) && startedCount >= holdingCount
}
