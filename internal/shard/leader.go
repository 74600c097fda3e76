package shard

import (
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// quorumTimeout is how long a leader continues without a live, bound majority that accepts its clock.
const quorumTimeout = time.Second

type phase int

const (
	// phaseRecovering lasts until the leader has applied every entry of earlier terms.
	phaseRecovering phase = iota
	// phaseFlooring lasts until it has applied its floor (T4).
	phaseFlooring
	phaseServing
	// phaseHandoff is final: the leader serves nothing more in its term (T5).
	phaseHandoff
)

// leadership is everything that lasts for one term as leader.
type leadership struct {
	term  uint64
	phase phase

	// highWater is at or above every timestamp that any leader has issued or read at, once phase is phaseServing.
	highWater hlc.Timestamp
	// retryHighWater is at or above the timestamp of every write that was not a first attempt.
	retryHighWater hlc.Timestamp

	cacheOwner cacheOwner

	// writes wait to be evaluated and proposed, in arrival order.
	writes []*Call
	// blocked calls wait for the ceiling, the clock or a split-off shard.
	blocked []blockedCall
	pipeline
	readQueue

	followers []follower
	support   support
	// pendingBinds are sent at the end of this cycle's Advance.
	pendingBinds []*wire.Replica
	nextSyncAt   time.Duration
	// settledIndex is the log index that all live followers had confirmed at peer table version settledVersion, or 0.
	settledIndex, settledVersion uint64
	// announceUntil ends the period in which followers should apply at once, after a reshape or for a follower read.
	announceUntil time.Duration
	// quorumLostAt is 0 while hasQuorum holds.
	quorumLostAt time.Duration
	handoff      handoff
}

func (l *leadership) hasCalls() bool {
	return len(l.writes)+len(l.blocked)+len(l.proposals)+len(l.unconfirmed)+len(l.rounds)+len(l.admissible) > 0
}

func (r *Replica) hasLeaderWork() bool {
	l := r.leader
	if len(l.pendingBinds) > 0 {
		return true
	}
	switch l.phase {
	case phaseServing:
		return (len(l.writes) > 0 && l.hasCapacity() && !r.isPaused()) || l.needsRound()
	case phaseHandoff:
		return !l.handoff.isTransferring && len(l.proposals) == 0
	default:
		return false
	}
}

func (r *Replica) beginLeadership() {
	r.leader = &leadership{term: r.term, cacheOwner: r.host.Cache().newOwner(), quorumLostAt: r.now()}
	r.election = election{}
	r.syncFollowers()
	r.logger.Debug("became leader", "term", r.term)
}

// endLeadership answers proposed writes as unknown, since a successor may still commit them, and redirects all other calls.
func (r *Replica) endLeadership() {
	l := r.leader
	r.release()
	r.leader = nil
	r.retainIndex.Store(math.MaxUint64)
	r.logger.Debug("stopped leading", "term", l.term)
	if !r.isLeaderAlive() {
		r.election.campaignAt = r.now() + successorTimeout + r.host.RandomDuration(campaignTimeout)
	}
	route := r.currentRoute()
	if route.LeaderNodeId == 0 && l.handoff.isTransferring {
		route.LeaderNodeId = uint64(l.handoff.target.Node())
	}
	for _, proposal := range l.proposals {
		for _, result := range proposal.results {
			response := wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
				"node %d stopped leading shard %d before the write was committed", r.config.Node, r.state.Shard.ShardId)
			response.Route = route
			result.call.Finish(response)
		}
	}
	l.removeWaitingCalls(func(call *Call) bool {
		call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT, Route: route})
		return true
	})
}

// removeWaitingCalls deletes the calls that remove selects from every queue of unproposed calls.
func (l *leadership) removeWaitingCalls(remove func(*Call) bool) {
	l.writes = slices.DeleteFunc(l.writes, remove)
	l.blocked = slices.DeleteFunc(l.blocked, func(blocked blockedCall) bool { return remove(blocked.call) })
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, remove)
	l.admissible = slices.DeleteFunc(l.admissible, remove)
	for _, round := range l.rounds {
		round.calls = slices.DeleteFunc(round.calls, remove)
	}
	for _, proposal := range l.proposals {
		proposal.reads = slices.DeleteFunc(proposal.reads, func(read Read) bool { return remove(read.Call) })
	}
}

func (r *Replica) submitToLeader(call *Call) {
	l := r.leader
	r.load.record(call)
	switch request := call.Request; {
	case isRead(request.Operation) && !request.RequireQuorum && r.hasLease():
		l.admissible = append(l.admissible, call)
	case isRead(request.Operation):
		// A read at a timestamp would be exact without a round. The round keeps a deposed leader from ignoring a newer watermark.
		l.unconfirmed = append(l.unconfirmed, call)
	case request.Operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		r.transferOnRequest(call)
	default:
		l.writes = append(l.writes, call)
	}
}

func (r *Replica) advanceLeader() {
	l := r.leader
	if !r.host.Conditions().IsClockHealthy && l.phase != phaseHandoff {
		r.handOverOrStepDown("its clock is outside the bound from most peers")
		if r.leader == nil {
			return
		}
	}
	switch l.phase {
	case phaseRecovering:
		r.proposeFloor()
	case phaseFlooring:
	case phaseServing:
		r.startReadRound()
		r.proposeWrites()
	case phaseHandoff:
		r.continueHandoff()
	}
}

func (r *Replica) tickLeader() {
	l, conditions := r.leader, r.host.Conditions()
	r.expireCalls()
	l.unblock()
	if r.hasQuorum() {
		l.quorumLostAt = 0
	} else if l.quorumLostAt == 0 {
		l.quorumLostAt, l.nextSyncAt = r.now(), 0
	}
	if r.now() >= l.nextSyncAt && l.phase != phaseHandoff {
		r.syncFollowers()
	}
	switch {
	case l.phase == phaseHandoff:
		if r.now() >= l.handoff.deadline {
			r.stepDown()
		}
	case !conditions.IsClockHealthy:
		r.handOverOrStepDown("its clock is outside the bound from most peers")
	case l.quorumLostAt != 0 && r.now()-l.quorumLostAt > quorumTimeout+3*conditions.Peers.RoundTrip:
		r.handOverOrStepDown("it has no majority of live voters whose clocks agree with its own")
	case conditions.IsDiskStalled:
		r.handOverIfPossible("its disk is stalled")
	case conditions.IsDraining:
		r.handOverIfPossible("its node is stopping")
	case l.phase == phaseRecovering:
		r.proposeFloor()
	case l.phase == phaseServing:
		r.proposeRestoredMembers()
		r.proposeWatermark()
		r.continueMembershipChange()
		r.decideMerge()
		r.handOverIfNeighbourIsMissing()
	}
	if r.leader != nil {
		r.admitReads()
	}
}

// expireCalls answers calls whose deadline has passed, naming what they waited for.
func (r *Replica) expireCalls() {
	l, now := r.leader, r.now()
	l.blocked = slices.DeleteFunc(l.blocked, func(blocked blockedCall) bool {
		if blocked.call.Deadline > now {
			return false
		}
		if blocked.awaitsSplitOffShard {
			blocked.call.Finish(r.describeSplitOffWait())
		} else {
			blocked.call.Finish(r.describeBlockage(blocked.timestamp))
		}
		return true
	})
	l.removeWaitingCalls(func(call *Call) bool {
		if call.Deadline > now {
			return false
		}
		if clock := r.readClock(); len(l.proposals) > 0 && clock > r.getTimestampLimit() {
			call.Finish(r.describeBlockage(clock))
		} else {
			call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE,
				"the leader of shard %d got no answer from a majority of replicas before the deadline", r.state.Shard.ShardId))
		}
		return true
	})
	for _, proposal := range l.proposals {
		for _, result := range proposal.results {
			if result.call.Deadline <= now && !result.call.isFinished {
				result.call.Finish(wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
					"the write was proposed, but a majority of shard %d's replicas had not logged it by the deadline", r.state.Shard.ShardId))
			}
		}
	}
}
