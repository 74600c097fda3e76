// Package clustertime derives the time that a node stamps with from its wall clock (T6, T7).
//
// A wall clock counts only after most of the cluster has agreed with it. Agreement within a shard is too
// little: two machines with the same error would decide the time. A sample of the cluster can confirm a
// clock, but any disagreement in it goes to all nodes. Between checks the monotonic clock exposes a step,
// which ends the verification at the very next reading.
//
// If most clocks step together, no node can tell an error from its correction. Timestamps then continue
// from the time before the step, until most nodes report that they have had the new one for holdoverDuration.
// No node decides that from its own past, which a pause, a restart or an earlier error may have falsified:
// it stamps with the time that most nodes stamp with, and with none while they contradict each other.
//
// After a longer error, timestamps are ahead of the corrected clocks and cannot go back. The cluster's
// time then continues from them at a slower rate until the clocks catch up. Stopping it instead would
// also stop retention and snapshot expiry, and would leave no room for sessions between shards.
//
// It is a state machine: its caller supplies time, and carries its messages.
package clustertime

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// checkInterval separates the checks of a verified clock. They find a drift, which moves the monotonic clock too.
	checkInterval = 5 * time.Second
	// queryInterval separates the queries of a node whose clock is not verified.
	queryInterval = 100 * time.Millisecond
	// answerTimeout is how long a check waits before it counts the silent nodes as down.
	answerTimeout = time.Second
	// maxTickInterval is the longest time between two calls of Tick on a node that is not paused.
	maxTickInterval = 200 * time.Millisecond
	// holdoverDuration is NTP's shortest default polling interval, in which a wrong step can be corrected.
	holdoverDuration = 64 * time.Second
	// maxDriftPercent is the fastest change of an offset that counts as drift. Faster small steps add up to one step.
	maxDriftPercent = 5
	// catchUpPercent is the rate of the cluster's time while it is ahead of the clocks. The fastest monotonic
	// clock sets that time for all nodes, so the rate leaves twice the 5% that leases allow for rate errors.
	catchUpPercent = hlc.MinRatePercent
)

// Config holds a Clock's dependencies and settings.
type Config struct {
	Self         keyspace.NodeID
	Source       hlc.Clock
	MaxClockSkew time.Duration
	// MaxCeilingLead is the furthest that a ceiling can be ahead of a verified clock without an earlier clock error.
	MaxCeilingLead time.Duration
	// ListNodes returns the members of the cluster, with this node.
	ListNodes func() []*wire.Node
	// DrawSeed returns a random number.
	DrawSeed func() uint64
}

// timeline maps a reading of the source to the cluster's time. It is immutable once published.
// An offset is a wall clock less the monotonic clock, so it changes only by a step.
type timeline struct {
	// isVerified is set if the last conclusive check passed.
	isVerified bool
	// verifiedOffset is that of the last check that passed. acceptedOffset follows it at the rate of a drift, except in a holdover.
	// acceptedOffset is 0 on a node without a time: before its first conclusive check, and after nodes with no common time have outvoted it.
	verifiedOffset, acceptedOffset time.Duration
	// heldCorrection is acceptedOffset less verifiedOffset in a holdover, and otherwise 0.
	heldCorrection time.Duration
	// minimumOrigin is the value of getMinimum at monotonic time 0, or 0 unless timestamps are ahead.
	minimumOrigin time.Duration
}

func scaleMonotonic(now hlc.Reading) time.Duration {
	// safeguard: time-catch-up
	return now.Monotonic / 100 * catchUpPercent
}

// getMinimum returns the lowest time that the cluster's earlier timestamps permit.
func (t *timeline) getMinimum(now hlc.Reading) time.Duration {
	return t.minimumOrigin + scaleMonotonic(now)
}

func (t *timeline) getCorrection(now hlc.Reading) time.Duration {
	return max(t.heldCorrection, t.getMinimum(now)-now.Wall)
}

// Clock is an hlc.Clock whose readings have Correction and IsUnverified set. It is safe for concurrent use.
type Clock struct {
	config   Config
	timeline atomic.Pointer[timeline]

	// mutex also orders the replacements of timeline.
	mutex  sync.Mutex
	sample sample
	// checkedOffset is the offset at the start of the last check. nextCheckAt is 0 while that check has no result.
	checkedOffset, nextCheckAt time.Duration
	nextQueryAt                time.Duration
	tickedAt, acceptedAt       time.Duration
	// stableSince is the last step, pause or check with a mismatch. stableOffset follows the offset since then, at the rate of a drift.
	stableSince, stableOffset time.Duration
	// maxMedianOffset bounds the offset of the cluster's median wall clock, as of the last check that passed.
	maxMedianOffset time.Duration
}

// New returns a clock that is not verified yet.
func New(config Config) *Clock {
	c := &Clock{config: config}
	c.timeline.Store(&timeline{})
	return c
}

// Read implements hlc.Clock.
func (c *Clock) Read() hlc.Reading {
	now, t := c.config.Source.Read(), c.timeline.Load()
	// safeguard: cluster-clock-check
	now.Correction, now.IsUnverified = t.getCorrection(now), !c.isVerified(t, now)
	return now
}

// ReadWithoutBackwardStep is Read, but ignores a step back since the last check. A step within the bound could otherwise double the error until the next one.
func (c *Clock) ReadWithoutBackwardStep() hlc.Reading {
	now, t := c.config.Source.Read(), c.timeline.Load()
	now.IsUnverified, now.Wall = !c.isVerified(t, now), max(now.Wall, now.Monotonic+t.verifiedOffset)
	now.Correction = t.getCorrection(now)
	return now
}

func (c *Clock) isVerified(t *timeline, now hlc.Reading) bool {
	// safeguard: T6-step
	return t.isVerified && (now.Offset()-t.verifiedOffset).Abs() <= c.config.MaxClockSkew
}

// hasStepped reports whether the wall clock has left the time that timestamps follow.
func (c *Clock) hasStepped(t *timeline, now hlc.Reading) bool {
	return t.acceptedOffset != 0 && (now.Offset()-t.acceptedOffset).Abs() > c.config.MaxClockSkew
}

// updateTimeline publishes modify's changes of the timeline together.
func (c *Clock) updateTimeline(modify func(t *timeline, now hlc.Reading)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.timeline.Load()
	modify(&next, c.config.Source.Read())
	if next != *c.timeline.Load() {
		c.timeline.Store(&next)
	}
}

// SetSoleVoter sets whether this node is the only voter of a shard, which must serve while the other of two nodes is down.
func (c *Clock) SetSoleVoter(isSoleVoter bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sample.isSoleVoter = isSoleVoter
}

// Tick runs the check, and returns a query and the nodes to send it to, if any.
// maxGranted is at or above every ceiling that this node has granted, and every floor that it leads from.
func (c *Clock) Tick(maxGranted hlc.Timestamp) (query *wire.ClockMessage, targets []keyspace.NodeID) {
	c.updateTimeline(func(t *timeline, now hlc.Reading) {
		c.observeTick(now)
		c.approachVerifiedOffset(t, now)
		if targets = c.runCheck(t, now); len(targets) > 0 {
			query = c.newMessage(t, now, int64(now.Monotonic))
		}
		if c.isVerified(t, now) && t.getMinimum(now) < now.Wall+t.heldCorrection {
			t.minimumOrigin = 0
		}
		now.Correction = t.getCorrection(now)
		// A verified clock can be behind the others, after a small step or on a slow link. That is no error of the cluster's time.
		maxLag := max(c.maxMedianOffset-now.Offset(), 0)
		if c.isVerified(t, now) && maxGranted.Sub(now.Timestamp()) > c.config.MaxCeilingLead+maxLag {
			// safeguard: time-minimum
			c.forward(t, maxGranted, now)
		}
	})
	return query, targets
}

func (c *Clock) newMessage(t *timeline, now hlc.Reading, queryMonotonic int64) *wire.ClockMessage {
	message := &wire.ClockMessage{QueryMonotonic: queryMonotonic}
	if t.minimumOrigin != 0 && c.isVerified(t, now) {
		message.Minimum, message.MinimumWall = int64(t.getMinimum(now)), int64(t.getAcceptedTime(now))
	}
	return message
}

// getAcceptedTime returns the time of acceptedOffset, or the wall clock on a node without a time.
func (t *timeline) getAcceptedTime(now hlc.Reading) time.Duration {
	return now.Monotonic + cmp.Or(t.acceptedOffset, now.Offset())
}

func (c *Clock) newAnswer(t *timeline, now hlc.Reading) *wire.ClockMessage_Answer {
	answer := &wire.ClockMessage_Answer{Wall: int64(now.Wall), Accepted: int64(t.getAcceptedTime(now)), HasNoTime: t.acceptedOffset == 0}
	if !c.isInterrupted(now) {
		answer.StableDuration = int64(now.Monotonic - c.stableSince)
	}
	if answer.HasNoTime && c.sample.hadMismatch(now.Offset(), c.config.MaxClockSkew) {
		answer.MinMismatchTime = int64(now.Monotonic + c.sample.mismatchTime.Low)
		answer.MaxMismatchTime = int64(now.Monotonic + c.sample.mismatchTime.High)
		answer.MismatchNodeId = uint64(c.sample.mismatchNode)
	}
	return answer
}

// Receive handles a message from node. It returns the answer to a query, and otherwise nil.
func (c *Clock) Receive(node keyspace.NodeID, message *wire.ClockMessage) (answer *wire.ClockMessage) {
	c.updateTimeline(func(t *timeline, now hlc.Reading) {
		// A minimum follows its node's monotonic clock. If that has run ahead, so has the wall clock, or it has stepped.
		if time.Duration(message.MinimumWall) <= t.getAcceptedTime(now)+c.config.MaxClockSkew {
			// safeguard: time-minimum-spreads
			c.adoptMinimum(t, time.Duration(message.Minimum), now)
		}
		if message.Answer != nil {
			c.sample.record(node, message.Answer, time.Duration(message.QueryMonotonic), now)
			return
		}
		answer = c.newMessage(t, now, message.QueryMonotonic)
		answer.Answer = c.newAnswer(t, now)
	})
	return answer
}

// Forward advances the cluster's time until issued passes as a session timestamp (T7).
// It must be a timestamp that a cluster has issued, never one that only a client claims.
func (c *Clock) Forward(issued hlc.Timestamp) {
	c.updateTimeline(func(t *timeline, now hlc.Reading) { c.forward(t, issued, now) })
}

func (c *Clock) forward(t *timeline, issued hlc.Timestamp, now hlc.Reading) {
	c.adoptMinimum(t, time.Duration(issued.UnixMilli()+1)*time.Millisecond-c.config.MaxClockSkew, now)
}

// adoptMinimum starts a check if the time jumps, because its queries pass the minimum on.
func (c *Clock) adoptMinimum(t *timeline, minimum time.Duration, now hlc.Reading) {
	if minimum > now.Wall+t.getCorrection(now)+c.config.MaxClockSkew {
		c.nextCheckAt = now.Monotonic
	}
	t.minimumOrigin = max(t.minimumOrigin, minimum-scaleMonotonic(now))
}
