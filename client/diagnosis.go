package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

type (
	// FailedNode has the ID, Address and Error of a node that has not answered, and that a result therefore omits.
	FailedNode = kvclient.FailedNode
	// TopQuery has these fields, all optional: By is "tenant" (the default), "shard" or "key". Sort is "cost" (the default), "requests" or "bytes".
	// Limit is at most 100, and 10 by default. Duration is from 100 ms to 30 s, and 2 s by default. TenantID and NodeID select one tenant or node.
	TopQuery = kvclient.TopQuery
	// TopRow has the Tenant, TenantID, ShardID, Key and Operation that TopQuery.By selects, and estimates of their
	// RequestRate, FailureRate and ByteRate a second, and of their Cost in cores. Key has at most the first 256 bytes.
	TopRow = kvclient.TopRow
	// Top has the highest Rows, the Total of all requests, and the FailedNodes.
	Top = kvclient.Top
	// SlowRequestQuery has a RequestID, a NodeID, and a Limit of at most 100 that is 20 by default. All are optional.
	SlowRequestQuery = kvclient.SlowRequestQuery
	// SlowRequest has the RequestID, Time, Interface, Operation, Code, Tenant, TenantID, ShardID, Duration and Phases
	// of a request. NodeID has logged it, and ShardNodeID has executed it.
	SlowRequest = kvclient.SlowRequest
	// Phase has the Name and Duration of a part of a slow request. docs/diagnosis.md explains the names.
	Phase = kvclient.Phase
	// SlowRequestList has the SlowRequests, newest first, and the FailedNodes.
	SlowRequestList = kvclient.SlowRequestList
	// ProfileQuery has a Kind, which is "cpu", "heap" or "goroutine", and a NodeID, which is by default the first endpoint
	// that answers. Only "cpu" takes a Duration, from 100 ms to 30 s, and 10 s by default.
	ProfileQuery = kvclient.ProfileQuery
	// NodeLogging has a NodeID, its log Level ("debug", "info", "warn" or "error") and its SlowThreshold.
	NodeLogging = kvclient.NodeLogging
	// Logging has the settings of the Nodes, and the FailedNodes.
	Logging = kvclient.Logging
)

// WithSlowRequestHandler calls handle for each response that a shard's node has found slow, with the context of the call.
// RequestID is empty if the rate limit has kept it out of the node's log. handle may run concurrently, and must not block.
func WithSlowRequestHandler(handle func(context.Context, SlowRequest)) ConnectOption {
	return func(config *connectConfig) {
		config.onSlowResponse = func(ctx context.Context, slow *wire.SlowRequest) { handle(ctx, kvclient.DecodeSlowRequest(slow)) }
	}
}

// GetTop observes all nodes for query.Duration, and ranks tenants, shards or keys. A deadline of ctx must leave
// some seconds beyond that. Keys need [RoleAdmin] or [RoleReadAll], and the others RoleAdmin or [RoleMonitor].
func (c *Client) GetTop(ctx context.Context, query TopQuery) (Top, error) {
	top, err := c.session.GetTop(ctx, query)
	return top, wrapError(ctx, err)
}

// ListSlowRequests returns the newest slow requests. Each node keeps its last 1,000 until it stops.
func (c *Client) ListSlowRequests(ctx context.Context, query SlowRequestQuery) (SlowRequestList, error) {
	list, err := c.session.ListSlowRequests(ctx, query)
	return list, wrapError(ctx, err)
}

// TakeProfile returns a profile of one node, for `go tool pprof`.
func (c *Client) TakeProfile(ctx context.Context, query ProfileQuery) ([]byte, error) {
	profile, err := c.session.TakeProfile(ctx, query)
	return profile, wrapError(ctx, err)
}

// GetLogging returns the settings of one node, or of all if nodeID is 0.
func (c *Client) GetLogging(ctx context.Context, nodeID uint64) (Logging, error) {
	logging, err := c.session.GetLogging(ctx, nodeID)
	return logging, wrapError(ctx, err)
}

// SetLogging applies the nonzero settings of change to change.NodeID, or to all nodes if that is 0. They last until a node's next start.
// Check FailedNodes in the result. After [ErrOutcomeUnknown], some nodes may have applied the change.
func (c *Client) SetLogging(ctx context.Context, change NodeLogging) (Logging, error) {
	logging, err := c.session.SetLogging(ctx, change)
	return logging, wrapError(ctx, err)
}
