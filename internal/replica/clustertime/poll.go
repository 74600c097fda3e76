package clustertime

import (
	"math"
	"slices"
	"time"
)

const (
	// minDecidingCount keeps two nodes that are alone in their zones from deciding for a larger cluster.
	minDecidingCount = 3
	// joinTimeout is how long a starting node waits for a contradiction of a time that is in use. It cannot vote yet anyway.
	joinTimeout = 300 * time.Millisecond
	// startTimeout is how long nodes without a time wait for a silent one, which may have kept running. It covers
	// the handshakes and the query at the round trip of 1 s that ends a stream, and a peer that delays its answer by 3 s.
	startTimeout = 5 * time.Second
	// weightTolerance is above the rounding error of a sum of zone weights, and below any node's weight.
	weightTolerance = 1e-9
)

type answer struct {
	measurement
	zoneWeight float64
	// isStarted is set if the node is in startedNodes.
	isStarted bool
}

// poll judges the local wall clock, whose offset it has, by the answers of one check. answers starts with this node's.
type poll struct {
	*sample
	answers         []answer
	offset, maxSkew time.Duration
}

// tally sums the nodes that gave the same answer.
type tally struct {
	count      int
	zoneWeight float64
}

func (p *poll) sumAnswers(matches func(answer) bool) (sum tally) {
	for _, answer := range p.answers {
		if matches(answer) {
			sum.count, sum.zoneWeight = sum.count+1, sum.zoneWeight+answer.zoneWeight
		}
	}
	return sum
}

func (p *poll) hasWaited() bool { return p.waitDuration >= answerTimeout }

// isFinal reports whether the check expects no further answer.
func (p *poll) isFinal() bool { return len(p.answers) == len(p.nodes) || p.hasWaited() }

func (p *poll) hasSameWall(a answer) bool { return a.wall.Admits(p.offset, p.maxSkew) }

// followsWall reports whether a node stamps with the time of the local wall clock. One in a holdover does not, however slow its answer.
func (p *poll) followsWall(a answer) bool {
	return a.hasTime && a.accepted.Admits(p.offset, p.maxSkew) && (!p.hasStepped(a) || !p.hasSameWall(a))
}

func (p *poll) hasStepped(a answer) bool { return (a.accepted.Low - a.wall.Low).Abs() > p.maxSkew }

// isWallInUse reports whether a quorum with this node stamps with its own wall clocks, and those agree. The times that
// they last accepted can still be beyond the bound from each other's clocks, because their monotonic clocks have drifted.
func (p *poll) isWallInUse() bool {
	usesWall := func(a answer) bool { return a.hasTime && !p.hasStepped(a) && p.hasSameWall(a) }
	return usesWall(p.answers[0]) && p.isQuorum(p.sumAnswers(usesWall), p.sumAnswers(func(a answer) bool { return !usesWall(a) }))
}

// confirmsWall is followsWall for every time that the round trip allows.
func (p *poll) confirmsWall(a answer) bool {
	return p.followsWall(a) && a.accepted.Low >= p.offset-p.maxSkew && a.accepted.High <= p.offset+p.maxSkew
}

func (p *poll) contradictsWall(a answer) bool { return a.hasTime && !p.followsWall(a) }

// removeAmbiguousAnswers counts a node as silent if its round trip leaves open whether it agrees
// with the local wall clock or only with one that differs from it. It would otherwise count for both sides.
func (p *poll) removeAmbiguousAnswers() {
	// These bound the nearest mismatching clock in each direction.
	behind, ahead := time.Duration(math.MinInt64), time.Duration(math.MaxInt64)
	for _, answer := range p.answers {
		switch {
		case p.hasSameWall(answer):
		case answer.wall.Low > p.offset:
			ahead = min(ahead, answer.wall.Low)
		default:
			behind = max(behind, answer.wall.High)
		}
	}
	p.answers = slices.DeleteFunc(p.answers, func(a answer) bool {
		mayBeAhead := a.wall.High > p.offset+p.maxSkew && a.wall.Admits(ahead, p.maxSkew)
		mayBeBehind := a.wall.Low < p.offset-p.maxSkew && a.wall.Admits(behind, p.maxSkew)
		return (mayBeAhead || mayBeBehind) && p.hasSameWall(a) && !p.contradictsWall(a)
	})
}

// compareWalls sums the wall clocks within and beyond maxSkew of the local one.
func (p *poll) compareWalls() (agreeing, disagreeing tally) {
	return p.sumAnswers(p.hasSameWall), p.sumAnswers(func(a answer) bool { return !p.hasSameWall(a) })
}

// compareTimes sums the nodes that stamp with the time of offset, and those that stamp with another.
func (p *poll) compareTimes(offset time.Duration) (agreeing, disagreeing tally) {
	return p.sumAnswers(func(a answer) bool { return a.hasTime && a.accepted.Admits(offset, p.maxSkew) }),
		p.sumAnswers(func(a answer) bool { return a.hasTime && !a.accepted.Admits(offset, p.maxSkew) })
}

// hasTimeMismatch reports whether at least as many nodes stamp with another time as with that of offset.
func (p *poll) hasTimeMismatch(offset time.Duration) bool {
	same, other := p.compareTimes(offset)
	return other.count >= same.count
}

// isQuorum requires that own outnumbers other, and is half of the zones and most of the nodes. Of three zones, one alone is too
// little. Shards stay available without the largest zone, or one node of two, so after answerTimeout the other nodes suffice.
func (p *poll) isQuorum(own, other tally) bool {
	zoneExcess := 2*own.zoneWeight - float64(p.zoneCount)
	isLargeEnough := own.count >= minDecidingCount || 2*own.count >= len(p.nodes)
	// safeguard: time-verified-alone
	isRemainder := (zoneExcess > weightTolerance && isLargeEnough) || (len(p.nodes) == 2 && p.isSoleVoter)
	// safeguard: T6-half-of-the-weight
	return own.count > other.count && zoneExcess > -weightTolerance && (2*own.count > len(p.nodes) || (p.hasWaited() && isRemainder))
}

// isOutvoted needs no zones: most nodes suffice to stop a clock.
func (p *poll) isOutvoted(agreeing, disagreeing tally) bool {
	return 2*disagreeing.count > len(p.nodes) || p.isQuorum(disagreeing, agreeing)
}

// hasAnyMismatch reports whether any node, this one included, has another wall clock or stamps with another time.
func (p *poll) hasAnyMismatch() bool {
	return slices.ContainsFunc(p.answers, func(a answer) bool { return !p.hasSameWall(a) || p.contradictsWall(a) })
}

// isWallEstablished reports whether most of the cluster stamps with the local wall clock, or has had it for holdoverDuration.
// Half of the nodes suffice if no other answers.
func (p *poll) isWallEstablished() bool {
	count := p.sumAnswers(func(a answer) bool {
		// safeguard: time-holdover, time-holdover-ends
		return p.followsWall(a) || (p.hasSameWall(a) && a.stableDuration >= holdoverDuration)
	}).count
	return 2*count > len(p.nodes) || (2*count == len(p.nodes) && count == len(p.answers) && p.hasWaited())
}

// isWallAcceptable reports whether the nodes that stamp with another time are outnumbered or absent, as after a start of all nodes.
func (p *poll) isWallAcceptable() bool {
	following, contradicting := p.sumAnswers(p.followsWall).count, p.sumAnswers(p.contradictsWall).count
	// safeguard: time-contradiction, time-contradiction-memory
	if following == 0 && p.hadMismatch(p.offset, p.maxSkew) {
		return false // The silence of the contradicting node does not make this clock right.
	}
	keptRunning := func(a answer) bool { return a.hasTime && !a.isStarted }
	if following > 0 && slices.ContainsFunc(p.answers, keptRunning) && !slices.ContainsFunc(p.answers, p.confirmsWall) {
		return false // A slow answer fits a clock that is wrong by its round trip.
	}
	if contradicting == 0 {
		return len(p.answers) == len(p.nodes) || p.hasQuorumWaited() || (following > 0 && p.waitDuration >= joinTimeout)
	}
	// safeguard: time-contradiction, time-contradiction-tie
	return p.isFinal() && following > contradicting
}

// hasQuorumWaited reports whether each node of a quorum has had startTimeout in which to hear of a mismatch.
func (p *poll) hasQuorumWaited() bool {
	_, disagreeing := p.compareWalls()
	waited := p.sumAnswers(func(a answer) bool { return p.hasSameWall(a) && a.stableDuration >= startTimeout })
	return p.waitDuration >= startTimeout && p.isQuorum(waited, disagreeing)
}

// recordMismatch remembers a time that contradicts the local wall clock. Only another node with that clock may have heard it.
func (p *poll) recordMismatch() {
	isRelayed := func(a answer) bool {
		// safeguard: time-contradiction-relay
		return a.hasMismatch && p.hasSameWall(a) && !a.mismatchTime.Admits(p.offset, p.maxSkew) &&
			slices.ContainsFunc(p.nodes, func(node sampledNode) bool { return node.id == a.mismatchNode })
	}
	if index := slices.IndexFunc(p.answers, p.contradictsWall); index >= 0 {
		p.mismatchOffset, p.mismatchTime, p.mismatchNode = p.offset, p.answers[index].accepted, p.answers[index].mismatchNode
	} else if index := slices.IndexFunc(p.answers, isRelayed); index >= 0 && !p.hadMismatch(p.offset, p.maxSkew) {
		p.mismatchOffset, p.mismatchTime, p.mismatchNode = p.offset, p.answers[index].mismatchTime, p.answers[index].mismatchNode
	}
}

// findRemainderOffset returns the offset for a node without a time whose quorum is too small ever to establish a wall clock, or 0.
// After holdoverDuration, slow answers suffice for its wall clock, and the node counts toward the quorum of another time.
func (p *poll) findRemainderOffset() time.Duration {
	own := p.answers[0]
	if own.hasTime || own.stableDuration < holdoverDuration || 2*p.sumAnswers(p.hasSameWall).count > len(p.nodes) {
		return 0
	}
	if p.sumAnswers(p.followsWall).count > p.sumAnswers(p.contradictsWall).count {
		return p.offset
	}
	median := p.findMedianOffset(p.contradictsWall)
	if same, other := p.compareTimes(median); same.count > 1 && p.isQuorum(tally{same.count + 1, same.zoneWeight + own.zoneWeight}, other) {
		return median
	}
	return 0
}

// findHeldOffset returns the offset that a quorum stamps with, or 0. It prefers own, this node's, which may be 0.
func (p *poll) findHeldOffset(own time.Duration) time.Duration {
	if own != 0 && p.isQuorum(p.compareTimes(own)) {
		return own
	}
	// A node between this one and an outlier agrees with both, so it makes no holdover of the outlier's time.
	isHolding := func(a answer) bool { return p.contradictsWall(a) && p.hasStepped(a) }
	if !slices.ContainsFunc(p.answers, isHolding) && p.sumAnswers(p.contradictsWall).count < p.sumAnswers(p.followsWall).count {
		return 0
	}
	// Without a holdover, a started node prefers a middle time, which is within the bound of both outer clocks.
	if middle := p.findMedianOffset(p.followsWall); own == 0 && middle != 0 && !slices.ContainsFunc(p.answers, isHolding) && p.isQuorum(p.compareTimes(middle)) {
		return middle
	}
	if median := p.findMedianOffset(p.contradictsWall); median != 0 && p.isQuorum(p.compareTimes(median)) {
		return median
	}
	return 0
}

// findMajorityOffset returns the offset with which enough nodes stamp to outvote any other, or 0.
func (p *poll) findMajorityOffset() time.Duration {
	median := p.findMedianOffset(func(a answer) bool { return a.hasTime })
	if same, other := p.compareTimes(median); p.isOutvoted(other, same) {
		return median
	}
	return 0
}

// findMedianOffset returns the median accepted offset of the matching answers, or 0.
func (p *poll) findMedianOffset(matches func(answer) bool) time.Duration {
	var offsets []time.Duration
	for _, answer := range p.answers {
		// The error of a slow answer would stay in this node's timestamps.
		if matches(answer) && answer.accepted.High-answer.accepted.Low <= p.maxSkew/2 {
			offsets = append(offsets, answer.accepted.Low)
		}
	}
	return computeMedian(offsets)
}

// findMaxMedianOffset returns the highest offset that the median wall clock can have, given the round trips.
func (p *poll) findMaxMedianOffset() time.Duration {
	offsets := make([]time.Duration, len(p.answers))
	for index, answer := range p.answers {
		offsets[index] = answer.wall.High
	}
	return computeMedian(offsets)
}

// computeMedian sorts offsets. It returns 0 if there are none.
func computeMedian(offsets []time.Duration) time.Duration {
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// getRemainingHoldover returns the time until the first node will have had the local wall clock for holdoverDuration.
func (p *poll) getRemainingHoldover() time.Duration {
	remaining := holdoverDuration
	for _, answer := range p.answers {
		if p.hasSameWall(answer) {
			remaining = min(remaining, holdoverDuration-answer.stableDuration)
		}
	}
	return remaining
}
