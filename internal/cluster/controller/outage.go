package controller

import "time"

// outage measures how long a shard has lacked a reported leader. Its gaps add up until a leader has served for a whole
// transfer timeout, so a shard that loses each leader at once cannot pass for a series of transfers.
type outage struct {
	// lostAt is the start of the present gap, or zero.
	lostAt time.Time
	// regainedAt is the end of the last of the earlier gaps, whose sum is pastDuration. hasFlapped is set if there are several.
	regainedAt   time.Time
	hasFlapped   bool
	pastDuration time.Duration
}

func (o *outage) recordLoss(now time.Time) {
	if o.lostAt.IsZero() {
		o.lostAt = now
	}
}

// recordLeader ignores an empty gap, which each complete report causes.
func (o *outage) recordLeader(now time.Time, timeout time.Duration) {
	if !o.lostAt.IsZero() && now.After(o.lostAt) {
		past := o.getPastDuration(o.lostAt, timeout)
		o.regainedAt, o.hasFlapped, o.pastDuration = now, past > 0, past+now.Sub(o.lostAt)
	}
	o.lostAt = time.Time{}
}

// getPastDuration returns the sum of the gaps that still count for a leader that has served until servedUntil.
func (o *outage) getPastDuration(servedUntil time.Time, timeout time.Duration) time.Duration {
	if servedUntil.Sub(o.regainedAt) >= timeout {
		return 0
	}
	return o.pastDuration
}

// isUnavailable is false during a leadership transfer. A shard that flaps is unavailable between its gaps too, so that an alert keeps firing.
func (o *outage) isUnavailable(isServing bool, now time.Time, timeout time.Duration) bool {
	if isServing {
		return o.hasFlapped && o.getPastDuration(now, timeout) >= timeout
	}
	// Without lostAt, no leader has reported that it stopped.
	return o.lostAt.IsZero() || o.getPastDuration(o.lostAt, timeout)+now.Sub(o.lostAt) >= timeout
}
