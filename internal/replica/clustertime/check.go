package clustertime

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// followDrift returns offset, moved toward target as far as a clock can drift in interval.
func followDrift(offset, target, interval time.Duration) time.Duration {
	limit := interval / 100 * maxDriftPercent
	return min(max(target, offset-limit), offset+limit)
}

// isInterrupted reports a step, or a pause since the last tick that may have hidden one.
func (c *Clock) isInterrupted(now hlc.Reading) bool {
	return now.Monotonic-c.tickedAt > checkInterval || (now.Offset()-c.stableOffset).Abs() > c.config.MaxClockSkew
}

func (c *Clock) observeTick(now hlc.Reading) {
	if c.isInterrupted(now) {
		c.stableSince, c.stableOffset = now.Monotonic, now.Offset()
	}
	interval := now.Monotonic - c.tickedAt
	c.tickedAt, c.stableOffset = now.Monotonic, followDrift(c.stableOffset, now.Offset(), interval)
	// The answers to a paused node wait in its sockets, so the pause does not show that their senders are down.
	c.sample.waitDuration += min(interval, maxTickInterval)
}

// hasMoved reports whether the wall clock has left offset by enough to be worth a check before the next regular one.
func (c *Clock) hasMoved(offset time.Duration, now hlc.Reading) bool {
	return (now.Offset() - offset).Abs() > c.config.MaxClockSkew/10
}

// runCheck returns the nodes to ask now.
func (c *Clock) runCheck(t *timeline, now hlc.Reading) (targets []keyspace.NodeID) {
	if c.hasMoved(c.checkedOffset, now) || (c.nextCheckAt != 0 && now.Monotonic >= c.nextCheckAt) {
		// The seed outlasts a sample that sufficed, so that a healthy node keeps its connections.
		if c.sample.seed == 0 || c.sample.isWidened {
			c.sample.seed = c.config.DrawSeed()
		}
		// safeguard: T6-new-measurements
		c.sample.restart(now)
		c.checkedOffset, c.nextCheckAt, c.nextQueryAt = now.Offset(), 0, 0
	}
	if c.nextCheckAt != 0 {
		return nil
	}
	if now.Monotonic >= c.nextQueryAt {
		targets, c.nextQueryAt = c.sample.drawNodes(c.config.Self, c.config.ListNodes()), now.Monotonic+answerTimeout
		if !c.isVerified(t, now) {
			c.nextQueryAt = now.Monotonic + c.sample.getRetryInterval()
		}
	}
	if len(c.sample.nodes) == 0 {
		return nil
	}
	if p := c.sample.makePoll(newMeasurement(c.newAnswer(t, now), now.Monotonic, now), now, c.config.MaxClockSkew); p.isPartial {
		c.concludeFromSample(t, p, now)
	} else {
		c.concludeFromCluster(t, p, now)
	}
	return targets
}

// concludeFromSample can only confirm a time that is in use. It leaves every disagreement to the whole cluster.
func (c *Clock) concludeFromSample(t *timeline, p *poll, now hlc.Reading) {
	isVerified, isComplete := c.isVerified(t, now), len(p.answers) == len(p.nodes)
	switch {
	case p.hasAnyMismatch():
	case (isComplete || (isVerified && p.hasWaited())) && 2*p.sumAnswers(p.followsWall).count > len(p.nodes):
		c.acceptOffset(t, p, c.approachWall(t, p, now), now)
		return
	case !p.isFinal() && (isVerified || p.waitDuration < queryInterval):
		return
	// Silence does not stop a clock that has not moved, so asking all nodes would only make a cut-off zone dial each of them.
	case isVerified && !c.hasMoved(t.verifiedOffset, now):
		if now.Monotonic-c.sample.startedAt >= checkInterval {
			c.sample.seed, c.nextCheckAt = 0, now.Monotonic
		}
		return
	}
	c.sample.isWidened, c.sample.waitDuration, c.nextQueryAt = true, 0, 0
}

// concludeFromCluster keeps the last result while too few nodes answer, so a partition does not stop a clock that has not stepped.
func (c *Clock) concludeFromCluster(t *timeline, p *poll, now hlc.Reading) {
	if t.acceptedOffset == 0 {
		p.recordMismatch()
	}
	agreeing, disagreeing := p.compareWalls()
	if disagreeing.count >= agreeing.count && (p.isFinal() || p.isOutvoted(agreeing, disagreeing)) {
		c.stableSince = now.Monotonic
	}
	if p.isOutvoted(agreeing, disagreeing) {
		// safeguard: T6-drift
		t.isVerified, c.nextCheckAt = false, now.Monotonic+p.getRetryInterval()
		if p.isOutvoted(p.compareTimes(t.acceptedOffset)) {
			// The node keeps the time that outvoted it. Otherwise a partition would hide the mismatch of its wall clock.
			// safeguard: T6-drift
			t.acceptedOffset, t.verifiedOffset, t.heldCorrection = p.findMajorityOffset(), 0, 0
		}
		return
	}
	if p.isQuorum(agreeing, disagreeing) {
		if offset := c.chooseOffset(t, p, now); offset != 0 {
			c.acceptOffset(t, p, offset, now)
			if c.hasStepped(t, now) {
				// All nodes then follow the step at about the same time.
				c.nextCheckAt = min(c.nextCheckAt, now.Monotonic+max(p.getRemainingHoldover(), p.getRetryInterval()))
			}
			return
		}
	}
	// Outside a holdover the node stamps with its wall clock, which may have drifted from acceptedOffset since the last result.
	hasIssuedTimeMismatch := c.isVerified(t, now) && t.heldCorrection == 0 && disagreeing.count >= agreeing.count && p.hasTimeMismatch(p.offset)
	if t.isVerified && p.isFinal() && (hasIssuedTimeMismatch || p.hasTimeMismatch(t.acceptedOffset)) {
		t.isVerified, c.nextQueryAt = false, 0
	}
}

// approachVerifiedOffset runs at each tick, so that the remaining distance to verifiedOffset does not add to a later change, and make a step.
func (c *Clock) approachVerifiedOffset(t *timeline, now hlc.Reading) {
	if !t.isVerified || t.heldCorrection != 0 || t.acceptedOffset == t.verifiedOffset {
		return
	}
	offset := followDrift(t.acceptedOffset, t.verifiedOffset, min(now.Monotonic-c.acceptedAt, maxTickInterval))
	if (now.Offset() - offset).Abs() <= c.config.MaxClockSkew {
		t.acceptedOffset, c.acceptedAt = offset, now.Monotonic
	}
}

// chooseOffset returns the offset to stamp with, given that a quorum has this node's wall clock, or 0 while that is unknown.
func (c *Clock) chooseOffset(t *timeline, p *poll, now hlc.Reading) time.Duration {
	// safeguard: time-common-step
	if p.isWallEstablished() {
		return c.approachWall(t, p, now)
	}
	held := cmp.Or(p.findHeldOffset(t.acceptedOffset), p.findRemainderOffset())
	switch {
	case held != 0 && (held-p.offset).Abs() > p.maxSkew:
		return held
	case held != 0 || p.isWallAcceptable() || p.isWallInUse():
		return c.approachWall(t, p, now)
	}
	return 0
}

// approachWall returns the accepted offset of a node that stamps with its wall clock. After a step
// or a start it is that of the other such nodes, so that nodes which step in turn do not carry each other along.
func (c *Clock) approachWall(t *timeline, p *poll, now hlc.Reading) time.Duration {
	if t.acceptedOffset != 0 && !c.hasStepped(t, now) {
		return followDrift(t.acceptedOffset, p.offset, now.Monotonic-c.acceptedAt)
	}
	return min(max(cmp.Or(p.findMedianOffset(p.followsWall), p.offset), p.offset-p.maxSkew), p.offset+p.maxSkew)
}

// acceptOffset verifies the wall clock. Timestamps follow that if it is within the bound of offset, and otherwise offset.
func (c *Clock) acceptOffset(t *timeline, p *poll, offset time.Duration, now hlc.Reading) {
	c.acceptedAt, c.nextCheckAt, c.maxMedianOffset = now.Monotonic, now.Monotonic+checkInterval, p.findMaxMedianOffset()
	if t.acceptedOffset == 0 || (offset-t.acceptedOffset).Abs() > c.config.MaxClockSkew {
		// The monotonic clock may have stopped or jumped, as in a frozen virtual machine. The next answers replace a minimum that followed it.
		t.minimumOrigin, c.nextCheckAt = 0, now.Monotonic
	}
	t.isVerified, t.verifiedOffset, t.acceptedOffset, t.heldCorrection = true, now.Offset(), offset, 0
	if c.hasStepped(t, now) {
		t.heldCorrection = offset - now.Offset()
	}
}
