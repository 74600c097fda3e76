package controller

import "time"

const (
	// A load that ends within maxTransientDuration does not repay a copy. That also bounds the delay of later moves.
	maxTransientDuration = time.Minute
	// A load has ended once its shard has under 1/endedLoadRatio of the rate that it moved for.
	endedLoadRatio = 8
)

// movedLoad is the load that a shard has moved for. Its rate is 0 once its duration is known.
type movedLoad struct {
	rate      float64
	startedAt time.Time
}

// transientLoads remembers the longest load that ended soon after it had caused a move, as that of a hot range that jumps.
// Until expiresAt, a load must outlast it to cause another, unless a node of its shard refuses requests.
type transientLoads struct {
	duration  time.Duration
	expiresAt time.Time
	// isPaused is set while the cluster's rate is under 1/endedLoadRatio of peakRate.
	peakRate float64
	isPaused bool
}

// observeClusterRate forgets the loads that ended with all others, as a bulk load does, once the cluster's next load has outlasted them.
func (t *transientLoads) observeClusterRate(meanRate float64, now time.Time) {
	wasPaused := t.isPaused
	t.peakRate = max(t.peakRate, meanRate)
	t.isPaused = endedLoadRatio*meanRate < t.peakRate
	if wasPaused && !t.isPaused {
		t.expiresAt = now.Add(t.getDuration(now))
	}
}

func (t *transientLoads) getDuration(now time.Time) time.Duration {
	if now.Before(t.expiresAt) {
		return t.duration
	}
	return 0
}

func (c *cluster) observeMovedLoad(shard *shardEntry, now time.Time) {
	moved := &shard.movedLoad
	if moved.rate == 0 {
		return
	}
	if duration := now.Sub(moved.startedAt); duration > maxTransientDuration {
		moved.rate = 0
	} else if endedLoadRatio*shard.load.rate < moved.rate {
		moved.rate = 0
		c.transientLoads = transientLoads{duration: max(duration, c.transientLoads.getDuration(now)), expiresAt: now.Add(c.policy.MoveCooldown)}
	}
}

// getBusyDuration returns 0 while the shard's load may be transient.
func (c *cluster) getBusyDuration(shard *shardEntry, now time.Time) time.Duration {
	if shard.busySince.IsZero() {
		return 0
	}
	if duration := now.Sub(shard.busySince); shard.isOverloaded || duration >= c.transientLoads.getDuration(now) {
		return duration
	}
	return 0
}
