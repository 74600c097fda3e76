package router

import (
	"context"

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
		if refusal := r.backpressure.check(request, d.now); refusal != nil {
			if d.evaluateResponse(refusal) {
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

// finishAttempt takes what delivery.attempt returns. It returns the result, or nil if another attempt follows.
func (d *leaderDelivery) finishAttempt(response *wire.Response, isFinal bool) *wire.Response {
	r, request := d.router, d.request
	isRelayed := request.RelayToNodeId != 0
	request.RelayToNodeId = 0
	if isFinal {
		r.backpressure.recordResponse(request, response, d.now, r.runtime.Now)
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
