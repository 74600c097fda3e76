package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// stamper decides which timestamps a leader may use, and holds the calls that must wait.
type stamper struct {
	*shardData
	member *consensus.Member
	leader *consensus.Leader
	// blocked calls wait for the ceiling, the clock, a split-off shard or a watermark.
	blocked []blockedCall
}

// blockedCall waits until the leader may use timestamp, for a shard that it split off, or for its due watermark.
type blockedCall struct {
	call *Call
	// timestamp is unused if a flag is set.
	timestamp                            hlc.Timestamp
	awaitsSplitOffShard, awaitsWatermark bool
}

// getTimestampLimit returns the highest timestamp that every later leader is known to start above.
func (s *stamper) getTimestampLimit() hlc.Timestamp {
	return max(s.leader.GetCeiling(), hlc.Timestamp(s.state.AppliedTimestamp))
}

// getTimeUntilPlausible returns how long a client's timestamp remains too far in the future (T7).
func (s *stamper) getTimeUntilPlausible(timestamp hlc.Timestamp) time.Duration {
	// safeguard: T7-future-timestamp
	if timestamp <= s.leader.HighWater {
		return 0
	}
	ahead := timestamp.Sub(s.readClock())
	// The high-water mark reaches other shards through sessions and transactions, so the slower leaders must accept it too.
	// safeguard: T7-slowest-clock
	if conditions := s.host.Conditions(); ahead > 0 {
		ahead += conditions.Peers.EstimateLeadOverSlowest(conditions.Now)
	}
	return ahead - s.config.MaxClockSkew
}

// getMaxFutureWait bounds the wait of T7, during which a request holds memory and can outlive its token.
func (s *stamper) getMaxFutureWait() time.Duration {
	return max(wire.DefaultTimeout, 4*s.config.MaxClockSkew)
}

// acquire raises highWater to timestamp, which depends on the client's timestamp
// given. If T2 or T7 forbid that for now, it blocks or refuses call and returns false.
func (s *stamper) acquire(call *Call, given, timestamp hlc.Timestamp) bool {
	if wait := s.getTimeUntilPlausible(given); wait > 0 {
		// A first attempt's timestamp is only the client's estimate of the time, which it discards after a refusal.
		if isEstimate := call.Request.IsFirstAttempt && uint64(given) > call.Request.After; isEstimate ||
			wait >= min(call.Deadline-s.now(), s.getMaxFutureWait()) {
			call.Finish(s.describeBlockage(given))
		} else {
			s.blocked = append(s.blocked, blockedCall{call: call, timestamp: given})
		}
		return false
	}
	// safeguard: ceiling-check
	isBlocked := timestamp > s.getTimestampLimit()
	// A demand never falls, so it must not come from a clock that no majority has recently accepted.
	// safeguard: fix-unverified-demand
	if !isBlocked || s.state.Shard.HasQuorum(s.member.AgreesWithClock) {
		s.host.DemandCeiling(timestamp, isBlocked)
	}
	if isBlocked {
		s.blocked = append(s.blocked, blockedCall{call: call, timestamp: timestamp})
		return false
	}
	s.leader.HighWater = max(s.leader.HighWater, timestamp)
	return true
}

// issueTimestamp stamps a write (T1).
func (s *stamper) issueTimestamp(call *Call) (hlc.Timestamp, bool) {
	// safeguard: session-timestamp
	after := hlc.Timestamp(max(call.Request.After, call.Request.FirstAttempt))
	timestamp := max(s.readClockFor(call), s.leader.HighWater+1, after+1) + computeLockOffset(call.Request)
	return timestamp, s.acquire(call, after, timestamp)
}

// unblock lets blocked calls try again, ahead of newer ones.
func (l *leadership) unblock() {
	var writes []*Call
	for _, blocked := range l.stamper.blocked {
		if request := blocked.call.Request; isRead(request.Operation) && !isReplicaRead(request) {
			l.admissible = append(l.admissible, blocked.call)
		} else {
			writes = append(writes, blocked.call)
		}
	}
	l.stamper.blocked = nil
	if len(writes) > 0 {
		l.writes = append(writes, l.writes...)
	}
}

// describeBlockage names the reason why the leader may not use timestamp.
func (s *stamper) describeBlockage(timestamp hlc.Timestamp) *wire.Response {
	switch {
	case s.getTimeUntilPlausible(timestamp) > 0:
		return wire.Refusef(wire.Code_CODE_FUTURE_TIMESTAMP,
			"timestamp %s is %s ahead of the clock of node %d, and cannot come within max_clock_skew (%s) of the slowest clock before the deadline or within %s",
			timestamp, timestamp.Sub(s.readClock()), s.config.Node, s.config.MaxClockSkew, s.getMaxFutureWait())
	case s.state.Shard.HasQuorum(s.member.IsAlive) && !s.state.Shard.HasQuorum(s.member.AgreesWithClock):
		return s.describeClockSkew()
	}
	return wire.Refusef(wire.Code_CODE_CEILING_EXHAUSTED,
		"timestamp %s is above shard %d's ceiling %s, and a majority of replicas did not grant a higher one before the deadline",
		timestamp, s.state.Shard.ShardId, s.getTimestampLimit())
}

func (d *shardData) describeClockSkew() *wire.Response {
	offset := d.host.Conditions().Peers.EstimateClockOffset(d.host.Conditions().Now).Round(time.Millisecond)
	return wire.Refusef(wire.Code_CODE_CLOCK_SKEW,
		"the clock of node %d is not known to be within max_clock_skew (%s) of most of the cluster and of a majority of shard %d's replicas; "+
			"its offset from its peers' median is %s",
		d.config.Node, d.config.MaxClockSkew, d.state.Shard.ShardId, offset)
}

// readClockFor returns the clock, lowered toward the call's first reading as far as the ceiling
// requires. Otherwise a call would never pass while each grant arrives after the clock has passed it.
func (s *stamper) readClockFor(call *Call) hlc.Timestamp {
	clock := s.readClock()
	if call.firstClock == 0 {
		call.firstClock = clock
	}
	if clock > s.getTimestampLimit() {
		return min(clock, call.firstClock)
	}
	return clock
}

// expireBlockedCalls answers the blocked calls whose deadline is at or before now.
func (s *stamper) expireBlockedCalls(now time.Duration) {
	s.blocked = slices.DeleteFunc(s.blocked, func(blocked blockedCall) bool {
		if blocked.call.Deadline > now {
			return false
		}
		switch {
		case blocked.awaitsSplitOffShard:
			blocked.call.Finish(s.describeSplitOffWait())
		case blocked.awaitsWatermark:
			blocked.call.Finish(s.describeWatermarkWait())
		default:
			blocked.call.Finish(s.describeBlockage(blocked.timestamp))
		}
		return true
	})
}
