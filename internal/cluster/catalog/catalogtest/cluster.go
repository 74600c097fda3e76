// Package catalogtest implements the shard protocol in memory, for tests of the catalog and the controller.
package catalogtest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// MaxClockSkew is how far ahead of its clock a shard accepts a timestamp.
	MaxClockSkew = 750 * time.Millisecond
	// oneWayDelay is simulated time in a synctest bubble.
	oneWayDelay = time.Millisecond
)

// ErrLost is the result of a call whose request or response was dropped.
var ErrLost = errors.New("message was lost")

// Interceptor handles one call. execute runs the request on the shards, and may be called any number of times, also later.
type Interceptor func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error)

// Shard is the state of one shard. Tests change it through Cluster.Update.
type Shard struct {
	// Route is replaced, never modified.
	Route       *wire.Route
	HighWater   hlc.Timestamp
	ClockOffset time.Duration
	IsDown      bool
	Fences      map[keyspace.TenantID]*wire.Fence
}

// Cluster is a router.Caller. Any node's address reaches any shard.
type Cluster struct {
	plan  *wire.BootstrapPlan
	clock hlc.Clock

	mutex       sync.Mutex
	interceptor Interceptor
	// shards is in the order of plan.Shards.
	shards []*Shard
	// versions holds the catalog's keys, oldest version first.
	versions         map[string][]*wire.Item
	transactionCount int
}

// NewCluster returns plan's shards, each led by its first replica, with an empty catalog.
func NewCluster(plan *wire.BootstrapPlan, clock hlc.Clock) *Cluster {
	c := &Cluster{plan: plan, clock: clock, versions: map[string][]*wire.Item{}}
	for _, descriptor := range plan.Shards {
		c.shards = append(c.shards, &Shard{
			Route:  &wire.Route{Shard: descriptor, LeaderNodeId: descriptor.Replicas[0].NodeId, Term: 1},
			Fences: map[keyspace.TenantID]*wire.Fence{},
		})
	}
	return c
}

// NewRouter returns a router that knows the plan.
func (c *Cluster) NewRouter() *router.Router {
	created := router.New(router.Config{Caller: c, Runtime: task.System{}})
	created.Learn(c.getDirectory())
	return created
}

func (c *Cluster) getDirectory() *wire.Directory {
	directory := &wire.Directory{ClusterId: c.plan.ClusterId, Nodes: c.plan.Nodes}
	c.Update(func(shards []*Shard) {
		for _, shard := range shards {
			directory.Routes = append(directory.Routes, shard.Route)
		}
	})
	return directory
}

// Update gives function exclusive access to the shards. The catalog is first.
func (c *Cluster) Update(function func(shards []*Shard)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function(c.shards)
}

// Intercept replaces the interceptor. With nil, every call executes once.
func (c *Cluster) Intercept(interceptor Interceptor) {
	c.Update(func([]*Shard) { c.interceptor = interceptor })
}

// CountTransactions returns how many transactions have committed.
func (c *Cluster) CountTransactions() (count int) {
	c.Update(func([]*Shard) { count = c.transactionCount })
	return count
}

// Call implements router.Caller.
func (c *Cluster) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if err := (task.System{}).Sleep(ctx, oneWayDelay); err != nil {
		return nil, router.ErrNotSent
	}
	request = request.CloneVT()
	var interceptor Interceptor
	c.Update(func([]*Shard) { interceptor = c.interceptor })
	if interceptor == nil {
		return c.execute(request), nil
	}
	return interceptor(ctx, address, request, func() *wire.Response { return c.execute(request) })
}

func (c *Cluster) execute(request *wire.Request) *wire.Response {
	if request.Operation == wire.Operation_OPERATION_DIRECTORY {
		value := wire.Marshal(c.getDirectory())
		return &wire.Response{Value: value}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := c.shards[slices.IndexFunc(c.shards, func(shard *Shard) bool { return shard.Route.Shard.ShardId == request.ShardId })]
	if shard.IsDown {
		return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "shard %d is down", request.ShardId)
	}
	now, bound := c.clock.Read().Timestamp().Add(shard.ClockOffset), hlc.Timestamp(max(request.After, request.At))
	if bound > max(shard.HighWater, now.Add(MaxClockSkew)) {
		return wire.Refusef(wire.Code_CODE_FUTURE_TIMESTAMP, "timestamp %d is ahead of the clock %d", bound, now)
	}
	timestamp := hlc.Timestamp(request.At)
	if timestamp == 0 {
		timestamp = max(now, shard.HighWater+1, bound+1)
	}
	shard.HighWater = max(shard.HighWater, timestamp)
	response := c.executeAt(shard, request, uint64(timestamp))
	response.Route = shard.Route
	return response
}

func (c *Cluster) executeAt(shard *Shard, request *wire.Request, timestamp uint64) *wire.Response {
	switch request.Operation {
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		return &wire.Response{Timestamp: timestamp}
	case wire.Operation_OPERATION_GET:
		return c.get(string(request.Key), timestamp)
	case wire.Operation_OPERATION_SCAN:
		return c.scan(string(request.Key), string(request.EndKey), timestamp)
	case wire.Operation_OPERATION_HISTORY:
		return c.listVersions(string(request.Key), timestamp)
	case wire.Operation_OPERATION_TRANSACTION:
		return c.commit(request, timestamp)
	case wire.Operation_OPERATION_FENCE:
		return shard.fence(request, timestamp)
	case wire.Operation_OPERATION_CHANGE_REPLICAS:
		return shard.changeReplicas(request)
	case wire.Operation_OPERATION_TRANSFER_LEADER:
		shard.Elect(keyspace.NodeID(request.AddNodeId))
		return &wire.Response{}
	default:
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "%s is not implemented", request.Operation)
	}
}
