package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// leadership holds the requests of one term as leader.
type leadership struct {
	*consensus.Leader
	stamper           stamper
	evaluator         evaluator
	descriptorChanger descriptorChanger
	groups            groupLimiter

	// writes wait to be evaluated and proposed, in arrival order.
	writes []*Call
	// heldWrites wait for writeHolds, importHolds or disk space.
	heldWrites []*Call
	// The two are separate, so that the long holds of imports extend none of a reader.
	writeHolds, importHolds writeHolds
	// polls is nil unless the shard has been polled recently.
	polls *pollSet
	// expirer is nil unless the shard has expiries, and before the first tick.
	expirer *expirer
	pipeline
	readQueue
	transactionState
}

func newLeadership(data *shardData, member *consensus.Member, leader *consensus.Leader) *leadership {
	l := &leadership{Leader: leader, stamper: stamper{shardData: data, member: member, leader: leader}}
	l.evaluator = evaluator{shardData: data, pending: &l.pipeline, cacheOwner: data.host.Cache().newOwner()}
	l.descriptorChanger = descriptorChanger{shardData: data, member: member, leader: l}
	return l
}

// isServing is false for a nil leadership.
func (l *leadership) isServing() bool { return l != nil && l.Phase == consensus.PhaseServing }

func (l *leadership) hasCalls() bool {
	return len(l.writes)+len(l.heldWrites)+len(l.stamper.blocked)+len(l.proposals)+len(l.unconfirmed)+len(l.rounds)+len(l.admissible) > 0 ||
		len(l.writeHolds.byID)+len(l.importHolds.byID) > 0 || l.groups.hasWork() || l.polls != nil || l.hasTransactions() || len(l.rangeChecks) > 0
}

// endLeadership answers proposed writes as unknown, since a successor may still commit them, and redirects all other calls.
func (r *Replica) endLeadership(successor keyspace.NodeID) {
	l := r.leader
	r.leader = nil
	l.closePolls()
	l.closeExpirer()
	route := r.makeRoute()
	route.LeaderNodeId = cmp.Or(route.LeaderNodeId, uint64(successor))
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
	l.removeLockedCalls(remove)
	l.removeRangeChecks(func(check *rangeCheck) bool { return check.isSearching && remove(check.call) })
	l.writes = slices.DeleteFunc(l.writes, remove)
	l.heldWrites = slices.DeleteFunc(l.heldWrites, remove)
	l.stamper.blocked = slices.DeleteFunc(l.stamper.blocked, func(blocked blockedCall) bool { return remove(blocked.call) })
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, remove)
	l.admissible = slices.DeleteFunc(l.admissible, remove)
	l.polls.removeWaiting(func(p *poll) bool { return remove(p.call) })
	for _, round := range l.rounds {
		round.calls = slices.DeleteFunc(round.calls, remove)
	}
	for _, proposal := range l.proposals {
		proposal.reads = slices.DeleteFunc(proposal.reads, func(read Read) bool { return remove(read.Call) })
	}
}

func (r *Replica) tickLeader() {
	l := r.leader
	r.tickPolls()
	r.tickTransactions()
	r.expireCalls()
	l.writeHolds.removeExpired(r.now())
	l.importHolds.removeExpired(r.now())
	l.unblockHeldWrites()
	l.unblock()
	switch {
	case !l.Tick():
	case l.isServing():
		r.cleanup.proposeWatermark(l)
		l.descriptorChanger.continueMembershipChange()
		r.decideMerge()
		r.measureGroups()
		r.tickExpirer()
		l.descriptorChanger.transferLeadershipIfNeighbourIsMissing()
		r.transferLeadershipIfOutcomeIsLate()
	default:
		r.proposeFloor()
	}
	if r.leader != nil {
		r.admitReads()
	}
}

// expireCalls answers calls whose deadline has passed, naming what they waited for.
func (r *Replica) expireCalls() {
	l, now := r.leader, r.now()
	if r.isAbsorptionLate() { // The callers then ask the other nodes.
		l.removeWaitingCalls(func(call *Call) bool {
			call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE, "shard %d waits for its left neighbour to complete a merge", r.state.Shard.ShardId))
			return true
		})
	}
	if !r.state.Shard.HasQuorum(r.Member.IsAlive) { // The others may have elected a leader that the callers can reach.
		now = math.MaxInt64
	}
	l.stamper.expireBlockedCalls(now)
	l.removeWaitingCalls(func(call *Call) bool {
		if call.Deadline > now {
			return false
		}
		if clock := r.readClock(); len(l.proposals) > 0 && clock > l.stamper.getTimestampLimit() {
			call.Finish(l.stamper.describeBlockage(clock))
		} else {
			call.Finish(describeSilentMajority(r.state.Shard.ShardId))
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

// proposeFloor proposes the first entry of a term (T4), if it is due.
func (r *Replica) proposeFloor() {
	l := r.leader
	if !l.RaiseToFloor() {
		return
	}
	l.evaluator.retryHighWater = l.HighWater
	// safeguard: A4-floor-ends-import
	l.evaluator.lastWriter.recordWrite(0, l.HighWater)
	r.host.DemandCeiling(l.HighWater+1, true)
	l.propose(&proposal{})
}

// isPaused reports whether the leader must hold all requests: from the proposal of a split or merge
// until it is applied, and while frozen. The entry carries highWater, so whichever shard owns a
// key afterwards starts above every timestamp that was used for it (S1, S2).
func (r *Replica) isPaused() bool {
	// safeguard: S1-pause-during-split
	return r.state.Merge.IsFrozen() || slices.ContainsFunc(r.leader.proposals, func(p *proposal) bool { return p.command.SplitMerge != nil })
}
