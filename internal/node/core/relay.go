package core

import (
	"errors"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// relayRequest passes a request on to a leader that its client cannot reach. It makes one
// attempt, and only to the leader that this node's replica of the shard follows.
func (c *incarnation) relayRequest(request *wire.Request) *wire.Response {
	leader := keyspace.NodeID(request.RelayToNodeId)
	replica, _ := c.store.GetReplica(keyspace.ShardID(request.ShardId))
	if replica.IsLeader {
		leader = c.id
	} else if replica.Route.GetLeaderNodeId() != request.RelayToNodeId {
		return &wire.Response{Code: wire.Code_CODE_REDIRECT, Route: replica.Route}
	}
	relayed := request.CloneVT()
	relayed.RelayToNodeId = 0
	response, err := c.callNode(leader, relayed)
	if err == nil {
		return response
	}
	if _, isProbed := c.probedNodes.LoadOrStore(leader, nil); !isProbed {
		c.tasks.group.Go(func() { c.probeNode(leader) })
	}
	code := wire.Code_CODE_OUTCOME_UNKNOWN
	if errors.Is(err, router.ErrNotSent) {
		code = wire.Code_CODE_UNAVAILABLE
	}
	return wire.Refusef(code, "node %d could not relay the request to node %d: %v", c.id, leader, err)
}

func (c *incarnation) callNode(node keyspace.NodeID, request *wire.Request) (*wire.Response, error) {
	ctx, cancel := c.withRequestTimeout(request)
	defer cancel()
	address, _ := c.node.router.FindAddress(node)
	return c.node.config.Caller.Call(ctx, address, request)
}

// probeNode reports a live node until it answers a call. No request would reach it once it has transferred its leaderships.
func (c *incarnation) probeNode(node keyspace.NodeID) {
	defer c.probedNodes.Delete(node)
	for c.node.config.Runtime.Sleep(c.tasks.ctx, lease.HeartbeatInterval) == nil {
		_, err := c.callNode(node, &wire.Request{Operation: wire.Operation_OPERATION_PING, TimeoutMs: uint32(lease.Period.Milliseconds())})
		if err == nil || !c.store.ReportFailedCall(node) {
			return
		}
	}
}
