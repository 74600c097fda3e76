package shard

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// blockedCall waits until the leader may use timestamp, or for a shard that it split off.
type blockedCall struct {
	call *Call
	// timestamp is unused if awaitsSplitOffShard.
	timestamp           hlc.Timestamp
	awaitsSplitOffShard bool
}

func (r *Replica) readClock() hlc.Timestamp { return r.host.Conditions().Now.Timestamp() }

// getTimestampLimit returns the highest timestamp that every later leader is known to start above.
func (r *Replica) getTimestampLimit() hlc.Timestamp {
	return max(r.leader.GetCeiling(), hlc.Timestamp(r.state.Stamp))
}

// getTimeUntilPlausible returns how long a client's timestamp remains too far in the future (T7).
func (r *Replica) getTimeUntilPlausible(timestamp hlc.Timestamp) time.Duration {
	if timestamp <= r.leader.HighWater {
		return 0
	}
	return timestamp.Sub(r.readClock().Add(r.config.MaxClockSkew))
}

// acquire raises highWater to timestamp, which depends on the client's timestamp
// given. If T2 or T7 forbid that for now, it blocks or refuses call and returns false.
func (r *Replica) acquire(call *Call, given, timestamp hlc.Timestamp) bool {
	l := r.leader
	if wait := r.getTimeUntilPlausible(given); wait > 0 {
		// A first attempt's timestamp is only the client's estimate of the time, which it discards after a refusal.
		if isEstimate := call.Request.IsFirstAttempt && uint64(given) > call.Request.After; isEstimate || wait >= call.Deadline-r.now() {
			call.Finish(r.describeBlockage(given))
		} else {
			l.blocked = append(l.blocked, blockedCall{call: call, timestamp: given})
		}
		return false
	}
	isBlocked := timestamp > r.getTimestampLimit()
	// A demand never falls, so it must not come from a clock that no majority has recently accepted.
	if !isBlocked || r.state.Shard.HasQuorum(r.Member.AgreesWithClock) {
		r.host.DemandCeiling(timestamp, isBlocked)
	}
	if isBlocked {
		l.blocked = append(l.blocked, blockedCall{call: call, timestamp: timestamp})
		return false
	}
	l.HighWater = max(l.HighWater, timestamp)
	return true
}

// issueTimestamp stamps a write (T1).
func (r *Replica) issueTimestamp(call *Call) (hlc.Timestamp, bool) {
	after := hlc.Timestamp(max(call.Request.After, call.Request.FirstAttempt))
	timestamp := max(r.readClockFor(call), r.leader.HighWater+1, after+1)
	return timestamp, r.acquire(call, after, timestamp)
}

// unblock lets blocked calls try again, ahead of newer ones.
func (l *leadership) unblock() {
	var writes []*Call
	for _, blocked := range l.blocked {
		if request := blocked.call.Request; isRead(request.Operation) && !isReplicaRead(request) {
			l.admissible = append(l.admissible, blocked.call)
		} else {
			writes = append(writes, blocked.call)
		}
	}
	l.blocked = nil
	if len(writes) > 0 {
		l.writes = append(writes, l.writes...)
	}
}

// proposeFloor proposes the first entry of a term (T4), if it is due.
func (r *Replica) proposeFloor() {
	l := r.leader
	if !l.RaiseToFloor() {
		return
	}
	l.retryHighWater = l.HighWater
	r.host.DemandCeiling(l.HighWater+1, true)
	r.propose(&proposal{})
}

// describeBlockage names the reason why the leader may not use timestamp.
func (r *Replica) describeBlockage(timestamp hlc.Timestamp) *wire.Response {
	switch {
	case r.getTimeUntilPlausible(timestamp) > 0:
		return wire.Refusef(wire.Code_CODE_FUTURE_TIMESTAMP,
			"timestamp %s is %s ahead of the clock of node %d, and cannot come within max_clock_skew (%s) before the deadline",
			timestamp, timestamp.Sub(r.readClock()), r.config.Node, r.config.MaxClockSkew)
	case r.state.Shard.HasQuorum(r.Member.IsAlive) && !r.state.Shard.HasQuorum(r.Member.AgreesWithClock):
		return r.describeClockSkew()
	}
	return wire.Refusef(wire.Code_CODE_CEILING_EXHAUSTED,
		"timestamp %s is above shard %d's ceiling %s, and a majority of replicas did not grant a higher one before the deadline",
		timestamp, r.state.Shard.ShardId, r.getTimestampLimit())
}

func (r *Replica) describeClockSkew() *wire.Response {
	offset := r.host.Conditions().Peers.EstimateClockOffset(r.host.Conditions().Now).Round(time.Millisecond)
	return wire.Refusef(wire.Code_CODE_CLOCK_SKEW,
		"the clock of node %d is not known to be within max_clock_skew (%s) of most of the cluster and of a majority of shard %d's replicas; its offset from its peers' median is %s",
		r.config.Node, r.config.MaxClockSkew, r.state.Shard.ShardId, offset)
}

// readClockFor returns the clock, lowered toward the call's first reading as far as the ceiling
// requires. Otherwise a call would never pass while each grant arrives after the clock has passed it.
func (r *Replica) readClockFor(call *Call) hlc.Timestamp {
	clock := r.readClock()
	if call.firstClock == 0 {
		call.firstClock = clock
	}
	if clock > r.getTimestampLimit() {
		return min(clock, call.firstClock)
	}
	return clock
}
