package router

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// leaderDelivery is a delivery that searches for the leader of its key's shard.
type leaderDelivery struct {
	delivery
	search leaderSearch
	// route and node are those of the current attempt.
	route *wire.Route
	node  keyspace.NodeID
	// suppressedAt is when the request was first refused or suppressed, or zero.
	suppressedAt time.Time
	// refusedBy must give the request a turn before its next attempt. turn has given one, and has had no response to it. Both may be nil.
	refusedBy, turn *suppression
}

func (r *Router) startLeaderDelivery(ctx context.Context, request *wire.Request, class retryClass) leaderDelivery {
	return leaderDelivery{delivery: r.startDelivery(ctx, request, class), search: r.newSearch(request)}
}

func (r *Router) newSearch(request *wire.Request) leaderSearch {
	return leaderSearch{router: r, allowsFollower: request.AllowFollower, isStable: request.WithChecksums}
}

// restartSearch precedes another run.
func (d *leaderDelivery) restartSearch() {
	d.search.close()
	d.search = d.router.newSearch(d.request)
}

func (d *leaderDelivery) close() {
	d.returnTurn()
	d.search.close()
	d.delivery.close()
}

// run makes attempts until it has the result.
func (d *leaderDelivery) run(ctx context.Context) *wire.Response {
	for {
		if result := d.selectNode(ctx); result != nil {
			return result
		}
		if result := d.finishAttempt(d.attempt(ctx, d.node)); result != nil {
			return result
		}
	}
}

// selectNode waits until there is a node for the next attempt and returns nil, or returns the result.
func (d *leaderDelivery) selectNode(ctx context.Context) *wire.Response {
	r, request := d.router, d.request
	for d.canAttempt(ctx) && !d.isObsolete(ctx) {
		route := r.cache.findRoute(keyspace.TenantID(request.TenantId), request.Key)
		if route == nil {
			d.awaitDirectory(ctx)
			continue
		}
		request.ShardId = route.Shard.ShardId
		if s := d.findSuppression(); s != nil {
			if d.awaitTurn(ctx, s) {
				continue
			}
			if refusal := s.repeatRefusal(); d.evaluateResponse(refusal) {
				return d.conclude(refusal)
			}
			d.backOff(ctx)
			continue
		}
		if d.route, d.node = route, d.search.selectNode(route); d.node != 0 {
			request.RelayToNodeId = uint64(d.search.getRelayTarget(route, d.node))
			return nil
		}
		if d.yieldsMemory(ctx) {
			return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "shard %d has not served for %v, and other requests wait for the memory of this one", request.ShardId, shardOutageDelay)
		}
		d.search.awaitNextRound(ctx, &d.delivery, route)
	}
	return d.conclude(d.describeFailure(ctx))
}

// findSuppression returns the suppression at which the request must wait before its next attempt, or nil.
func (d *leaderDelivery) findSuppression() *suppression {
	if d.turn != nil && d.turn.shard == d.request.ShardId {
		return nil
	}
	d.returnTurn()
	if s := d.refusedBy; s != nil {
		if d.refusedBy = nil; s.shard == d.request.ShardId {
			return s
		}
	}
	return d.router.backpressure.check(d.request, d.now)
}

// awaitTurn waits for at most half of the time that was left at the first refusal. It does not keep memory that other requests need.
func (d *leaderDelivery) awaitTurn(ctx context.Context, s *suppression) (isGranted bool) {
	d.suppressedAt = cmp.Or(d.suppressedAt, d.now)
	if d.isUnresolved && d.class != classReadOnly { // It continues until its deadline.
		d.suppressedAt = d.now
	} else if isMemoryNeeded := getShortageCheck(ctx); isMemoryNeeded != nil && isMemoryNeeded() {
		return false
	}
	if isGranted = s.awaitTurn(ctx, d.router.runtime, d.suppressedAt, d.deadline.Sub(d.suppressedAt)/2); isGranted {
		d.turn = s
	}
	return isGranted
}

// returnTurn passes on the turn of a request that has been answered, has ended without a response, or belongs to another shard.
func (d *leaderDelivery) returnTurn() {
	if d.turn != nil {
		d.turn.recordAnswer(d.router.runtime.Now())
		d.turn = nil
	}
}

// finishAttempt takes what delivery.attempt returns. It returns the result, or nil if another attempt follows.
func (d *leaderDelivery) finishAttempt(response *wire.Response, isFinal bool) *wire.Response {
	r, request := d.router, d.request
	isRelayed := request.RelayToNodeId != 0
	request.RelayToNodeId = 0
	if isFinal {
		var refusedBy *suppression
		if d.turn != nil && response.Code != wire.Code_CODE_OVERLOADED {
			d.returnTurn() // The request may have left the largeReads of that suppression.
		} else {
			refusedBy = r.backpressure.recordResponse(request, response, d.now, r.runtime.Now)
		}
		if d.turn = nil; refusedBy != nil && response.IsShed && !isLargeWrite(request) {
			d.refusedBy, d.refusal = refusedBy, response
			d.restartSearch()
			return nil
		}
		d.suppressedAt = time.Time{}
		if isRelayed { // The response does not show whether the unreachable node still leads.
			r.refresher.start(makeShardLookup(request, d.route), minRefreshInterval)
		} else if uint64(d.node) != d.route.LeaderNodeId && isLeaderResponse(request, response) {
			r.cache.setLeader(d.route.Shard, d.node)
		}
		return d.conclude(response)
	}
	if response.GetCode() == wire.Code_CODE_REDIRECT {
		r.cache.trustSoleVoter(d.node, response.Route)
	}
	d.search.observeRefusal(d.node, response)
	return nil
}
