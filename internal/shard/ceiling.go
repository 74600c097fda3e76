package shard

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// ceilingWindow is how far a ceiling leads the shard's time. It is about as long as a
	// failover, so a successor's floor is hardly ahead of the fastest clock when it starts.
	ceilingWindow = 500 * time.Millisecond
	// renewalGain is the rise that justifies an entry of its own; piggybackGain the one that rides on a write.
	renewalGain   = ceilingWindow / 2
	piggybackGain = ceilingWindow / 10
)

// blockedCall waits until the leader may use timestamp.
type blockedCall struct {
	call      *Call
	timestamp hlc.Timestamp
}

func (r *Replica) readClock() hlc.Timestamp { return r.host.Conditions().Now.Timestamp() }

// getTimestampLimit returns the highest timestamp that every later leader is known to start above.
func (r *Replica) getTimestampLimit() hlc.Timestamp {
	return hlc.Timestamp(max(r.state.Ceiling, r.state.Stamp))
}

// getTimeUntilPlausible returns how long a client's timestamp remains too far in the future (T7).
func (r *Replica) getTimeUntilPlausible(timestamp hlc.Timestamp) time.Duration {
	if timestamp <= r.leader.highWater {
		return 0
	}
	return timestamp.Sub(r.readClock().Add(r.config.MaxClockSkew))
}

// acquire raises highWater to timestamp, which depends on the client's timestamp
// given. If T2 or T7 forbid that for now, it blocks or refuses call and returns false.
func (r *Replica) acquire(call *Call, given, timestamp hlc.Timestamp) bool {
	l := r.leader
	if wait := r.getTimeUntilPlausible(given); wait > 0 {
		if wait >= call.Deadline-r.now() {
			call.Finish(r.describeBlockage(given))
		} else {
			l.blocked = append(l.blocked, blockedCall{call: call, timestamp: given})
		}
		return false
	}
	if timestamp > hlc.Timestamp(r.state.Stamp) {
		l.isActive = true
	}
	if timestamp > r.getTimestampLimit() {
		l.requiredCeiling = max(l.requiredCeiling, timestamp)
		l.blocked = append(l.blocked, blockedCall{call: call, timestamp: timestamp})
		return false
	}
	l.highWater = max(l.highWater, timestamp)
	return true
}

// issueTimestamp stamps a write (T1).
func (r *Replica) issueTimestamp(call *Call) (hlc.Timestamp, bool) {
	after := hlc.Timestamp(max(call.Request.After, call.Request.FirstAttempt, call.Request.At))
	timestamp := max(r.readClockFor(call), r.leader.highWater+1, after+1)
	return timestamp, r.acquire(call, after, timestamp)
}

// unblock lets blocked calls try again, ahead of newer ones.
func (l *leadership) unblock() {
	var writes []*Call
	for _, blocked := range l.blocked {
		if isRead(blocked.call.Request.Operation) {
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

// hasClockQuorum reports whether a majority of voters accept the leader's clock (T6).
func (r *Replica) hasClockQuorum() bool {
	return r.state.Shard.HasQuorum(func(node keyspace.NodeID) bool {
		return node == r.config.Node || r.config.Peers.AgreesWithClock(node, r.host.Conditions().Now)
	})
}

// chooseCeiling returns a ceiling worth proposing, or 0. It follows highWater,
// which session timestamps keep near the fastest clock, but leads the local
// clock by a bounded amount, so repeated failovers cannot ratchet it away from real time.
func (r *Replica) chooseCeiling(minimumGain time.Duration) hlc.Timestamp {
	l, clock := r.leader, r.readClock()
	required := max(clock, l.highWater, l.requiredCeiling)
	ceiling := min(required.Add(ceilingWindow), clock.Add(r.config.MaxClockSkew+ceilingWindow/2))
	ceiling = max(ceiling, required.Add(time.Millisecond))
	if (required <= l.proposedCeiling && ceiling < l.proposedCeiling.Add(minimumGain)) || !r.hasClockQuorum() {
		return 0
	}
	l.proposedCeiling = ceiling
	return ceiling
}

// renewCeiling renews only on demand, so an idle shard proposes nothing.
func (r *Replica) renewCeiling() {
	l := r.leader
	if !l.isActive {
		return
	}
	l.isActive = false
	if len(l.proposals) > maxPendingProposals {
		return
	}
	if ceiling := r.chooseCeiling(renewalGain); ceiling != 0 {
		r.config.Counters.CeilingRenewals.Add(1)
		r.propose(&proposal{command: wire.Command{Ceiling: uint64(ceiling)}})
	}
}

// proposeFloor starts the term above every timestamp that an earlier leader could have used (T4).
func (r *Replica) proposeFloor() {
	l := r.leader
	if r.state.AppliedTerm != l.term || !r.hasClockQuorum() {
		return
	}
	l.phase = phaseFlooring
	l.highWater = r.getTimestampLimit() + 1
	l.retryHighWater = l.highWater
	r.propose(&proposal{command: wire.Command{Ceiling: uint64(r.chooseCeiling(0))}})
}

// describeBlockage names the reason why the leader may not use timestamp.
func (r *Replica) describeBlockage(timestamp hlc.Timestamp) *wire.Response {
	switch {
	case r.getTimeUntilPlausible(timestamp) > 0:
		return wire.Refusef(wire.Code_CODE_FUTURE_TIMESTAMP,
			"timestamp %s is %s ahead of the clock of node %d, and cannot come within max_clock_skew (%s) before the deadline",
			timestamp, timestamp.Sub(r.readClock()), r.config.Node, r.config.MaxClockSkew)
	case !r.hasClockQuorum():
		return r.describeClockSkew()
	}
	return wire.Refusef(wire.Code_CODE_CEILING_EXHAUSTED,
		"timestamp %s is above shard %d's ceiling %s, and a majority of replicas did not log a higher one before the deadline",
		timestamp, r.state.Shard.ShardId, r.getTimestampLimit())
}

func (r *Replica) describeClockSkew() *wire.Response {
	offset := r.config.Peers.EstimateClockOffset(r.host.Conditions().Now).Round(time.Millisecond)
	return wire.Refusef(wire.Code_CODE_CLOCK_SKEW,
		"the clock of node %d is not within max_clock_skew (%s) of a majority of shard %d's replicas; its offset from the median is %s",
		r.config.Node, r.config.MaxClockSkew, r.state.Shard.ShardId, offset)
}

// readClockFor returns the clock, lowered toward the call's first reading as far as the ceiling
// requires. Otherwise a call would never pass while a commit takes longer than ceilingWindow.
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
