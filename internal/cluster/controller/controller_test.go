package controller

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const testRetention = 5 * time.Second

// testNode runs a controller and an agent. It is their Store, and derives its replicas from the shared shards.
type testNode struct {
	node       *wire.Node
	shards     *catalogtest.Cluster
	controller *Controller
	stop       context.CancelFunc
	// staleCatalog, if set, is the node's outdated belief about its replica of the catalog.
	staleCatalog       atomic.Pointer[store.ReplicaStatus]
	safePoint          atomic.Uint64
	holds              atomic.Pointer[[]store.Hold]
	tokenEntryCount    atomic.Uint64
	isRetired          atomic.Bool
	isPredecessorEmpty atomic.Bool
}

func (n *testNode) ListReplicas() (replicas []store.ReplicaStatus) {
	n.shards.Update(func(shards []*catalogtest.Shard) {
		for _, shard := range shards {
			if replica := shard.Route.Shard.FindByNode(keyspace.NodeID(n.node.Id)); replica != nil {
				isLeader := shard.Route.LeaderNodeId == n.node.Id
				replicas = append(replicas, store.ReplicaStatus{Route: shard.Route, Replica: replica.ID(), IsLeader: isLeader, IsServing: isLeader})
			}
		}
	})
	return replicas
}

func (n *testNode) GetReplica(id keyspace.ShardID) (store.ReplicaStatus, bool) {
	if stale := n.staleCatalog.Load(); stale != nil && id == keyspace.CatalogShard {
		return *stale, true
	}
	for _, replica := range n.ListReplicas() {
		if replica.Route.Shard.ID() == id {
			return replica, true
		}
	}
	return store.ReplicaStatus{}, false
}

func (n *testNode) ReadMonotonic() time.Duration { return 0 }

func (n *testNode) HasCaughtUp() bool { return true }

func (n *testNode) DelaysWrites() bool { return false }

func (n *testNode) ConfirmSafePoint(_, _ time.Duration) {}

func (n *testNode) SetSafePoint(safePoint hlc.Timestamp, holds []store.Hold, _ store.ExactHolds) {
	n.safePoint.Store(uint64(safePoint))
	n.holds.Store(&holds)
}

func (n *testNode) Stats() store.Stats { return store.Stats{} }

func (n *testNode) SetTenantLimits(map[keyspace.TenantID]float64) {}

func (n *testNode) SetTenantQuotas(map[keyspace.TenantID]store.Quota) {}

func (n *testNode) TakeWrittenBytes() map[keyspace.TenantID]uint64 { return nil }

func (n *testNode) TakeExemptBytes() map[keyspace.TenantID]uint64 { return nil }

func (n *testNode) TakeTenantCounts() map[keyspace.TenantID]uint64 { return nil }

func (n *testNode) ObserveDescriptor(*wire.Descriptor) {}

func (n *testNode) SetLeaving(uint64, bool) {}

func (n *testNode) GetVacatedVersion() uint64 { return 0 }

func (n *testNode) SampleKeys(keyspace.ShardID) []keyspace.Key { return nil }

func (n *testNode) EstimateSize(keyspace.Span) (uint64, error) { return 0, nil }

func (n *testNode) MeasureSize(keyspace.Span, int) (uint64, bool, error) { return 0, false, nil }

func (n *testNode) FindSplitKey(keyspace.Span) (keyspace.Key, error) { return nil, nil }

func (*testNode) ReadVerifiedTime() hlc.Timestamp { return hlc.Max }

func (n *testNode) ClockStatus() (time.Duration, bool) {
	return time.Duration(n.node.Id) * time.Millisecond, true
}

// testCluster has three equal zones, and runs in simulated time.
type testCluster struct {
	*testing.T
	plan   *wire.BootstrapPlan
	clock  hlc.Clock
	shards *catalogtest.Cluster
	client *router.Router
	// running maps an address to its *testNode.
	running sync.Map
	// losesResponse makes the next control request of the client execute without a response.
	losesResponse atomic.Bool
	// reportedShardCount counts the shards in all reports.
	reportedShardCount atomic.Int64
	// leaderCallCount counts the control requests that reach the catalog's leader.
	leaderCallCount atomic.Int64
}

func runWithCluster(t *testing.T, test func(c *testCluster)) { runWithZoneSize(t, 2, test) }

func runWithZoneSize(t *testing.T, zoneSize int, test func(c *testCluster)) {
	runWithPlan(t, makePlan(t, 12, zoneSize, zoneSize, zoneSize), test)
}

func runWithPlan(t *testing.T, plan *wire.BootstrapPlan, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, plan: plan, clock: catalogtest.NewClock()}
		c.shards = catalogtest.NewCluster(c.plan, c.clock)
		c.shards.Intercept(c.deliverCall)
		c.client = c.shards.NewRouter()
		// A router's directory refresh may outlast the test function.
		t.Cleanup(func() { time.Sleep(time.Second) })
		for _, node := range c.plan.Nodes {
			c.startNode(node, c.plan)
		}
		test(c)
	})
}

func (c *testCluster) deliverCall(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
	target, isRunning := c.running.Load(address)
	switch {
	case !isRunning:
		return nil, router.ErrNotSent
	case request.Operation != wire.Operation_OPERATION_CONTROL:
		return execute(), nil
	}
	control := &wire.ControlRequest{}
	if err := control.UnmarshalVT(request.Value); err != nil {
		return nil, err
	}
	c.reportedShardCount.Add(int64(len(control.GetReport().GetServing())))
	if target.(*testNode).node.Id == c.getCatalogLeader() {
		c.leaderCallCount.Add(1)
	}
	response := target.(*testNode).controller.Handle(ctx, request)
	if response.Err() == nil && control.GetReport() == nil && c.losesResponse.Swap(false) {
		return nil, catalogtest.ErrLost
	}
	return response, nil
}

func (c *testCluster) startNode(node *wire.Node, plan *wire.BootstrapPlan, predecessors ...keyspace.NodeID) *testNode {
	ctx, stop := context.WithCancel(c.Context())
	started, nodeRouter, logger := &testNode{node: node, shards: c.shards, stop: stop}, c.shards.NewRouter(), slog.New(slog.DiscardHandler)
	started.controller = New(Config{
		Node: keyspace.NodeID(node.Id), Router: nodeRouter, Store: started, Runtime: task.System{}, Clock: c.clock,
		Retention: testRetention, GCInterval: time.Second, Plan: plan, Logger: logger,
	})
	c.running.Store(node.Address, started)
	go started.controller.Run(ctx)
	go agent.New(agent.Config{
		Node: node, Router: nodeRouter, Store: started, Engine: started, Runtime: task.System{}, Logger: logger,
		RetiredNodes:       func() []keyspace.NodeID { return predecessors },
		OnRetiredNodeEmpty: func(keyspace.NodeID) { started.isPredecessorEmpty.Store(true) },
		OnTokenLog:         started.tokenEntryCount.Store,
		OnRetired:          func() { started.isRetired.Store(true) },
	}).Run(ctx)
	return started
}

func (c *testCluster) getNode(id uint64) *testNode {
	node, _ := c.running.Load(fmt.Sprint("node-", id))
	return node.(*testNode)
}

// electAway moves the leadership of node id's shards, or only of the catalog, to other replicas.
func (c *testCluster) electAway(id uint64, isCatalogOnly bool) {
	c.shards.Update(func(shards []*catalogtest.Shard) {
		for index, shard := range shards {
			if replicas := shard.Route.Shard.Replicas; shard.Route.LeaderNodeId == id && (index == 0 || !isCatalogOnly) {
				shard.Elect(replicas[slices.IndexFunc(replicas, func(replica *wire.Replica) bool { return replica.NodeId != id })].Node())
			}
		}
	})
}

func (c *testCluster) stopNode(id uint64) {
	stopped := c.getNode(id)
	stopped.stop()
	c.running.Delete(stopped.node.Address)
	c.electAway(id, false)
}

func (c *testCluster) getCatalogLeader() (id uint64) {
	c.shards.Update(func(shards []*catalogtest.Shard) { id = shards[0].Route.LeaderNodeId })
	return id
}

func (c *testCluster) control(request *wire.ControlRequest) *wire.ControlResponse {
	response, err := c.client.Control(c.Context(), request)
	require.NoError(c, err)
	return response
}

func (c *testCluster) getStatus() *wire.ClusterStatus {
	return c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}}).Status
}

func (c *testCluster) createTenant(name string) *wire.Tenant {
	return c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_CreateTenant{CreateTenant: &wire.CreateTenantRequest{Name: name}}}).Tenant
}

func (c *testCluster) join(node *wire.Node) (*wire.ControlResponse, error) {
	return c.client.Control(c.Context(), &wire.ControlRequest{Operation: &wire.ControlRequest_Join{Join: &wire.JoinRequest{Node: node}}})
}

func TestFirstStatusIsComplete(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		status := c.getStatus()
		require.EqualValues(c, 12, status.ShardCount)
		requireShardCounts(c.T, status, 0, 0)
		require.Len(c, status.Nodes, 6)
		for _, node := range status.Nodes {
			require.True(c, node.Live)
			require.EqualValues(c, node.Node.Id, node.ClockOffsetMs)
		}
		listing := c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_ListShards{ListShards: &wire.ListShardsRequest{}}})
		require.Len(c, listing.Directory.Routes, 13)
	})
}

func TestTenantLifecycleWithLostResponsesAndADeposedController(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.losesResponse.Store(true)
		tenant := c.createTenant("acme")
		c.losesResponse.Store(true)
		snapshot := c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_CreateSnapshot{
			CreateSnapshot: &wire.CreateSnapshotRequest{TenantId: tenant.Id, TtlMs: time.Hour.Milliseconds()},
		}}).Snapshot

		deposed := c.getNode(c.getCatalogLeader())
		stale, _ := deposed.GetReplica(keyspace.CatalogShard)
		deposed.staleCatalog.Store(&stale)
		c.electAway(deposed.node.Id, true)
		c.losesResponse.Store(true)
		deletedAt := c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_DeleteTenant{DeleteTenant: &wire.DeleteTenantRequest{Id: tenant.Id}}}).Timestamp
		time.Sleep(3 * testRetention)

		fenceCount := 0
		c.shards.Update(func(shards []*catalogtest.Shard) {
			for _, shard := range shards {
				if shard.Fences[keyspace.TenantID(tenant.Id)].GetDeletedAt() == deletedAt {
					fenceCount++
				}
			}
		})
		require.Equal(c, 1, fenceCount)
		for _, node := range c.plan.Nodes {
			require.Greater(c, c.getNode(node.Id).safePoint.Load(), deletedAt)
			require.Equal(c, []store.Hold{{Tenant: keyspace.TenantID(tenant.Id), Timestamp: hlc.Timestamp(snapshot.Timestamp)}},
				*c.getNode(node.Id).holds.Load())
		}
		require.Equal(c, snapshot.Timestamp, c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_GetSafePoint{
			GetSafePoint: &wire.GetSafePointRequest{TenantId: tenant.Id},
		}}).SafePoint)
		require.Equal(c, tenant.Id+1, c.createTenant("acme").Id)
	})
}

func TestDeadNodeIsRepairedAfterTheDelay(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const dead = 1
		replicaCount := c.getStatus().Nodes[dead-1].ReplicaCount
		c.stopNode(dead)
		time.Sleep(DefaultRepairDelay - 5*time.Second)
		status := c.getStatus()
		require.False(c, status.Nodes[dead-1].Live)
		requireShardCounts(c.T, status, 0, replicaCount)

		time.Sleep(20 * time.Second)
		// The catalog keeps its replica, because it already uses the only other node of the zone.
		require.EqualValues(c, 1, c.getStatus().Nodes[dead-1].ReplicaCount)
		requireShardCounts(c.T, c.getStatus(), 0, 1)
	})
}

func TestDeadNodeIsRepairedAcrossFrequentTakeovers(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const dead = 1
		c.getStatus()
		c.stopNode(dead)
		for range 2 * DefaultRepairDelay / (3 * time.Second) {
			time.Sleep(3 * time.Second)
			c.shards.Update(func(shards []*catalogtest.Shard) {
				shards[0].Elect(keyspace.NodeID(shards[0].Route.LeaderNodeId))
			})
		}
		require.EqualValues(c, 1, c.getStatus().Nodes[dead-1].ReplicaCount)
	})
}

func TestIdleClusterReportsNoShardAndCommitsOnceASecond(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		time.Sleep(time.Minute)
		before := c.shards.CountTransactions()
		require.NotZero(c, c.reportedShardCount.Swap(0))
		time.Sleep(time.Minute)
		require.LessOrEqual(c, c.shards.CountTransactions()-before, 61)
		require.Zero(c, c.reportedShardCount.Load())
		requireShardCounts(c.T, c.getStatus(), 0, 0)
	})
}

func TestWipedNodeIsReplacedAtOnce(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		old := c.getNode(c.getCatalogLeader()).node
		replicaCount := c.getStatus().Nodes[old.Id-1].ReplicaCount
		c.stopNode(old.Id)
		wiped := &wire.Node{Address: old.Address, Zone: old.Zone, DiskToken: "wiped", StartCount: 1}
		c.losesResponse.Store(true)
		joined, err := c.join(wiped)
		require.NoError(c, err)
		require.EqualValues(c, 7, joined.NodeId)
		require.Equal(c, c.plan.ClusterId, joined.Directory.ClusterId)
		require.True(c, c.getStatus().Nodes[old.Id-1].Retired)
		wiped.Id = joined.NodeId
		time.Sleep(2 * planInterval) // The repair must wait for the successor's first report.
		successor := c.startNode(wiped, nil, keyspace.NodeID(old.Id))
		time.Sleep(10 * time.Second)
		require.True(c, successor.isPredecessorEmpty.Load())

		_, err = c.join(old)
		require.Equal(c, wire.Code_CODE_PERMISSION_DENIED, wire.CodeOf(err))
		_, err = c.join(&wire.Node{Address: old.Address, DiskToken: "delayed"})
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err))

		c.electAway(c.getCatalogLeader(), true)
		time.Sleep(time.Second)
		status := c.getStatus()
		requireShardCounts(c.T, status, 0, 0)
		require.Len(c, status.Nodes, 6)
		require.True(c, status.Nodes[5].Live)
		require.Equal(c, replicaCount, status.Nodes[5].ReplicaCount)
		require.NotZero(c, status.Nodes[5].LeaderCount)

		successor.stop()
		restored := c.startNode(old, c.plan)
		time.Sleep(time.Second)
		require.True(c, restored.isRetired.Load())
	})
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.getStatus()
		payloads := [][]byte{{0xff}}
		for _, request := range []*wire.ControlRequest{
			{},
			{Operation: &wire.ControlRequest_CreateTenant{CreateTenant: &wire.CreateTenantRequest{Name: "acme"}}},
			{Operation: &wire.ControlRequest_ResolveTenant{}},
			{Operation: &wire.ControlRequest_Join{}},
			{Operation: &wire.ControlRequest_Report{}},
			{Operation: &wire.ControlRequest_Report{Report: &wire.NodeReport{Node: &wire.Node{Id: 2, Address: "node-1", DiskToken: "node-1"}}}},
		} {
			payload, err := request.MarshalVT()
			require.NoError(c, err)
			payloads = append(payloads, payload)
		}
		for _, payload := range payloads {
			response := c.getNode(c.getCatalogLeader()).controller.Handle(c.Context(), &wire.Request{Value: payload})
			require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, response.Code, "%x: %s", payload, response.Message)
		}
	})
}

func TestSafePointAdvancesOnASlowLeader(t *testing.T) {
	for name, delays := range map[string]map[wire.Operation]time.Duration{
		"transactions": {wire.Operation_OPERATION_GET: 1500 * time.Millisecond, wire.Operation_OPERATION_TRANSACTION: 1500 * time.Millisecond},
		"scans":        {wire.Operation_OPERATION_SCAN: time.Minute},
		"reports":      {wire.Operation_OPERATION_CONTROL: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(c *testCluster) {
				c.control(&wire.ControlRequest{Operation: &wire.ControlRequest_CreateSnapshot{CreateSnapshot: &wire.CreateSnapshotRequest{TtlMs: 60_000}}})
				time.Sleep(2 * time.Second)
				c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
					if err := (task.System{}).Sleep(ctx, time.Millisecond+delays[request.Operation]); err != nil {
						return nil, err
					}
					return c.deliverCall(ctx, address, request, execute)
				})
				time.Sleep(5 * time.Minute)
				lag := c.clock.Read().Timestamp().Sub(hlc.Timestamp(c.getNode(1).safePoint.Load()))
				require.GreaterOrEqual(c, lag, testRetention)
				require.Less(c, lag, testRetention+20*time.Second)
			})
		})
	}
}

func TestSafePointArrivesAlthoughEveryAnswerTakesSeconds(t *testing.T) {
	const delay = 4 * time.Second
	runWithCluster(t, func(c *testCluster) {
		time.Sleep(2 * time.Second)
		c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			if err := (task.System{}).Sleep(ctx, delay); err != nil {
				return nil, err
			}
			return c.deliverCall(ctx, address, request, execute)
		})
		for range 3 {
			time.Sleep(3 * time.Minute)
			lag := c.clock.Read().Timestamp().Sub(hlc.Timestamp(c.getNode(1).safePoint.Load()))
			require.GreaterOrEqual(c, lag, testRetention)
			require.Less(c, lag, testRetention+90*time.Second)
		}
	})
}
