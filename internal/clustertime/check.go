package clustertime

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
)

// isInterrupted reports a step since the last tick, or a pause that may have hidden one.
func (c *Clock) isInterrupted(now hlc.Reading) bool {
	return now.Monotonic-c.lastTick.Monotonic > checkInterval || (now.Offset()-c.lastTick.Offset()).Abs() > c.config.MaxClockSkew
}

func (c *Clock) observeTick(now hlc.Reading) {
	if c.isInterrupted(now) {
		c.stableSince = now.Monotonic
	}
	// The answers to a paused node wait in its sockets, so the pause does not show that their senders are down.
	c.sample.waitDuration, c.lastTick = c.sample.waitDuration+min(now.Monotonic-c.lastTick.Monotonic, maxTickInterval), now
}

// runCheck returns the nodes to ask now.
func (c *Clock) runCheck(t *timeline, now hlc.Reading) (targets []keyspace.NodeID) {
	// A smaller change is not worth a check before the next regular one.
	if (now.Offset()-c.checkedOffset).Abs() > c.config.MaxClockSkew/10 || (c.nextCheckAt != 0 && now.Monotonic >= c.nextCheckAt) {
		// The seed outlasts a sample that sufficed, so that a healthy node keeps its connections.
		if c.sample.seed == 0 || c.sample.isWidened {
			c.sample.seed = c.config.DrawSeed()
		}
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
	case p.hasDissent():
	case (isComplete || (isVerified && p.hasWaited())) && 2*p.sumAnswers(p.followsWall).count > len(p.nodes):
		c.acceptOffset(t, now.Offset(), now)
		return
	case !p.isFinal() && (isVerified || p.waitDuration < queryInterval):
		return
	}
	c.sample.isWidened, c.sample.waitDuration, c.nextQueryAt = true, 0, 0
}

// concludeFromCluster keeps the last result while too few nodes answer, so a partition does not stop a clock that has not stepped.
func (c *Clock) concludeFromCluster(t *timeline, p *poll, now hlc.Reading) {
	agreeing, disagreeing := p.compareWalls()
	if p.isRefuted(agreeing, disagreeing) {
		t.isVerified, c.stableSince, c.nextCheckAt = false, now.Monotonic, now.Monotonic+p.getRetryInterval()
		if p.isRefuted(p.compareTimes(t.acceptedOffset)) {
			t.acceptedOffset, t.verifiedOffset = 0, 0
		}
		return
	}
	if p.isQuorum(agreeing, disagreeing) {
		if offset := c.chooseOffset(t, p); offset != 0 {
			c.acceptOffset(t, offset, now)
			if c.hasStepped(t, now) {
				// All nodes then follow the step at about the same time.
				c.nextCheckAt = min(c.nextCheckAt, now.Monotonic+max(p.getRemainingHoldover(), p.getRetryInterval()))
			}
			return
		}
	}
	if same, other := p.compareTimes(t.acceptedOffset); t.isVerified && p.isFinal() && other.count >= same.count {
		t.isVerified, c.nextQueryAt = false, 0
	}
}

// chooseOffset returns the offset to stamp with, given that a quorum has this node's wall clock, or 0 while that is unknown.
func (c *Clock) chooseOffset(t *timeline, p *poll) time.Duration {
	if p.isWallEstablished() {
		return p.offset
	}
	held := p.findHeldOffset(t.acceptedOffset)
	switch {
	case held != 0 && (held-p.offset).Abs() > p.maxSkew:
		return held
	case held != 0 || p.isWallUncontested():
		return p.offset
	}
	return 0
}

// acceptOffset verifies the wall clock, and makes timestamps follow offset.
func (c *Clock) acceptOffset(t *timeline, offset time.Duration, now hlc.Reading) {
	c.nextCheckAt = now.Monotonic + checkInterval
	if t.acceptedOffset == 0 || (offset-t.acceptedOffset).Abs() > c.config.MaxClockSkew {
		// The monotonic clock may have stopped or jumped, as in a frozen virtual machine. The next answers replace a minimum that followed it.
		t.minimumOrigin, c.nextCheckAt = 0, now.Monotonic
	}
	t.isVerified, t.verifiedOffset, t.acceptedOffset = true, now.Offset(), offset
}
