package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func inspectNode(c *Cluster, node *Node) *wire.NodeReport {
	report := &wire.NodeReport{}
	require.NoError(c, submitToNode(c, node, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{}).DecodeResult(report))
	return report
}

func listHolders(c *Cluster) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return !node.IsOpen() || len(inspectNode(c, node).Declarations) == 0 })
}

func findCatalogLeader(c *Cluster) *Node {
	routes := c.ListRoutes()
	index := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Shard.ID() == keyspace.CatalogShard })
	return c.FindNode(keyspace.NodeID(routes[index].LeaderNodeId))
}

func isApproval(request *wire.InspectionRequest) bool { return request.Reservation.IsApproved() }

// A holder misses the end of a declaration that no node has approved.
func TestEndedReservationStopsNoNode(t *testing.T) {
	for name, test := range map[string]struct {
		isRestarted bool
		maxDuration time.Duration
	}{"restarted": {true, 0}, "running": {false, 8 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{RepairDelay: time.Hour}, func(c *Cluster) {
				createTenantWithKey(c)
				named, coordinator, holder := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				named.Kill()
				c.Sleep(time.Second)
				stale := &wire.Declaration{Id: 1, LostNodeIds: []uint64{uint64(named.id)}, CoordinatorId: uint64(coordinator.id), NeedsApproval: true}
				require.NoError(c, submitToNode(c, holder, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: stale}).Err())
				if test.isRestarted {
					holder.CutPower(1)
					holder.Start()
				}
				named.Start()
				c.WaitUntil("all nodes have started", func() bool { return holder.IsOpen() && named.IsOpen() })
				c.Sleep(test.maxDuration)
				require.Empty(c, listHolders(c))
			})
		})
	}
}

// Only the coordinator has approved. It returns as a lost node, and the other approver no longer exists.
func TestApprovalDoesNotOutlastItsNodeID(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, RepairDelay: time.Hour}, func(c *Cluster) {
		named, coordinator := c.Nodes[0], c.Nodes[1]
		formerID := coordinator.id
		declaration := &wire.Declaration{Id: 1, LostNodeIds: []uint64{uint64(named.id)}, CoordinatorId: uint64(formerID), NeedsApproval: true}
		for _, approverIDs := range [][]uint64{nil, {uint64(formerID), 99}} {
			declaration.ApproverIds = approverIDs
			require.NoError(c, submitToNode(c, coordinator, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: declaration}).Err())
		}
		coordinator.Kill()
		coordinator.lostID = formerID
		c.Sleep(30 * time.Second)
		require.NoError(c, c.NewClient().DeclareLost(formerID))
		coordinator.Start()
		c.WaitUntil("the coordinator has a new ID", func() bool { return coordinator.IsOpen() && coordinator.id != formerID })
		c.Sleep(4 * time.Second)
		require.Empty(c, listHolders(c))
	})
}

func TestStatusShowsADeclarationThatTheControllerDoesNotHold(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, RepairDelay: time.Hour}, func(c *Cluster) {
		createTenantWithKey(c)
		others := listOthers(c, findCatalogLeader(c))
		holder, silent := others[0], others[1]
		silent.Kill()
		declaration := &wire.Declaration{Id: 1, LostNodeIds: []uint64{99}, CoordinatorId: uint64(holder.id), NeedsApproval: true}
		for _, approverIDs := range [][]uint64{nil, {uint64(holder.id), uint64(silent.id)}} {
			declaration.ApproverIds = approverIDs
			require.NoError(c, submitToNode(c, holder, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: declaration}).Err())
		}
		c.Sleep(20 * time.Second)
		require.NotEqual(c, holder, findCatalogLeader(c))
		require.Contains(c, getWarnings(c), "as lost is pending")
	})
}

// The controller alone records the loss. The other node takes its frames, so it could commit that to the catalog.
func TestCatalogRetiresNoReinstatedNode(t *testing.T) {
	runScenario(t, Config{RepairDelay: time.Hour}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		controller := findCatalogLeader(c)
		others := listOthers(c, controller)
		named, coordinator := others[0], others[1]
		namedID, controllerID := named.id, controller.id
		killForDeclaration(named)
		c.Sleep(time.Second)
		// The controller gets the request for its approval, but the coordinator does not get the answer.
		onInspection(c, isApproval, func() {
			c.Go(func() {
				c.Sleep(c.config.NetworkLatency)
				toController, fromController := c.GetLink(coordinator, controller), c.GetLink(controller, coordinator)
				toController.DropsCalls, fromController.DropsCalls, fromController.IsCut = true, true, true
				c.Sleep(200 * time.Millisecond)
				fromController.IsCut = false
			})
		})
		startDeclaration(coordinator, named)
		c.WaitUntil("the controller has recorded the loss", func() bool { return controller.instance.core.Membership().IsLost(namedID) })
		c.Sleep(5 * time.Second)
		require.Equal(c, controller, findCatalogLeader(c))
		controller.WipeDisk()
		c.HealNetwork()
		named.Start()
		c.Sleep(5 * time.Second)
		require.NoError(c, submitToNode(c, coordinator, wire.Operation_OPERATION_DECLARE_LOST, &wire.AbsentNodes{LostNodeIds: []uint64{uint64(controllerID)}}).Err())
		c.Sleep(20 * time.Second)
		require.False(c, coordinator.instance.core.Membership().IsLost(namedID), "the reinstated node was retired")
		require.True(c, client.Write(tenant, "key", Write{}).IsServed())
	})
}

// A node fails at a random step of a declaration, and returns after a random time, with its disk or with an empty one.
// No node may then hold the declaration for long, and only a shard that needs the failed node may need a command.
func TestSeedsWithANodeThatReturnsAfterADeclaration(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenarioWithSeeds(t, getSeedCount(12, 2), Config{NodeCount: nodeCount, RepairDelay: time.Hour}, runDeclarationWithReturningNode)
		})
	}
}

func runDeclarationWithReturningNode(c *Cluster) {
	client, tenant, _ := createTenantWithKey(c)
	named := drawElement(c.random, c.Nodes...)
	coordinator, failed := drawElement(c.random, listOthers(c, named)...), drawElement(c.random, listOthers(c, named)...)
	namedID, failedID := named.id, failed.id
	killForDeclaration(named)
	c.Sleep(time.Second)

	isThirdRound := c.random.IntN(2) == 0
	onInspection(c, func(request *wire.InspectionRequest) bool {
		return request.Reservation != nil && isApproval(request) == isThirdRound
	}, func() {})
	startDeclaration(coordinator, named)
	c.WaitUntil("the round begins", func() bool { return c.observeNodeCall == nil })
	// Its answers are lost, so it can store what the coordinator does not know of.
	for _, other := range listOthers(c, failed) {
		c.GetLink(failed, other).IsCut = true
	}
	c.Sleep(c.drawDuration(0, 250*time.Millisecond))
	failed.CutPower(1)
	c.HealNetwork()
	c.Sleep(c.drawDuration(0, 15*time.Second))
	named.Start()
	c.Sleep(c.drawDuration(30*time.Second, 80*time.Second))

	isRecorded := slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.IsOpen() && node.instance.core.Membership().IsLost(namedID) })
	wasPending := len(listHolders(c)) > 0
	isWiped := !isRecorded && c.random.IntN(2) == 0
	if isWiped {
		failed.WipeDisk()
	}
	failed.Start()
	c.Sleep(40 * time.Second)
	if isWiped && wasPending && failed.id == failedID {
		// The failed node cannot join, since the catalog needs the named one.
		response := submitToNode(c, listHolders(c)[0], wire.Operation_OPERATION_DECLARE_LOST, &wire.AbsentNodes{LostNodeIds: []uint64{uint64(failedID)}})
		require.NoError(c, response.Err())
		c.Sleep(10 * time.Second)
	}
	require.Empty(c, listHolders(c), "all nodes run, and some hold a declaration")
	if !isRecorded && (isWiped || !wasPending) {
		require.Equal(c, namedID, named.id, "the named node was retired after the declaration had ended")
	}
	if !isWiped {
		require.True(c, client.Write(tenant, "key", Write{}).IsServed())
	}
}

// The coordinator alone has recorded the loss. An approver then starts on a disk from before its approval, while the others ask it.
func TestRolledBackApproverAbortsNoRecordedDeclaration(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
		createTenantWithKey(c)
		named, coordinator, approver := c.Nodes[0], c.Nodes[1], c.Nodes[5]
		namedID, image := named.id, approver.CopyDisk()
		killForDeclaration(named)
		c.Sleep(time.Second)
		onInspection(c, func(request *wire.InspectionRequest) bool { return len(request.LostNodeIds) > 0 }, func() { c.Partition(coordinator) })
		startDeclaration(coordinator, named)
		c.WaitUntil("the coordinator is cut off", func() bool { return c.observeNodeCall == nil })
		approver.RestoreDisk(image, true)
		approver.mayKeepID = true
		c.Sleep(12 * time.Second)
		approver.Start()
		named.Start()
		c.Sleep(40 * time.Second)
		hasServed := named.id == namedID && len(inspectNode(c, named).LivePeerIds) > 0
		c.HealNetwork()
		c.Sleep(30 * time.Second)
		require.False(c, hasServed && named.id != namedID, "the named node was retired after it had served")
	})
}

// The approver's disk has the reservation, but not the approval. Most schedules show the bug, so the seeds are judged together.
func TestApproverRolledBackToItsReservationAbortsNoRecordedDeclaration(t *testing.T) {
	t.Parallel()
	retiredCount := 0
	for seed := uint64(1); seed <= 8 && retiredCount == 0; seed++ {
		result := RunScript(Config{Seed: seed, NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
			createTenantWithKey(c)
			named, coordinator, approver := c.Nodes[0], c.Nodes[1], c.Nodes[5]
			namedID := named.id
			var image DiskImage
			killForDeclaration(named)
			c.Sleep(time.Second)
			onInspection(c, isApproval, func() {
				image = approver.CopyDisk()
				onInspection(c, func(request *wire.InspectionRequest) bool { return len(request.LostNodeIds) > 0 }, func() { c.Partition(coordinator) })
			})
			startDeclaration(coordinator, named)
			c.WaitUntil("the coordinator is cut off", func() bool { return c.observeNodeCall == nil })
			approver.RestoreDisk(image, true)
			approver.mayKeepID = true
			c.Sleep(12 * time.Second)
			approver.Start()
			named.Start()
			c.Sleep(40 * time.Second)
			hasServed := named.id == namedID && len(inspectNode(c, named).LivePeerIds) > 0
			c.HealNetwork()
			c.Sleep(30 * time.Second)
			if hasServed && named.id != namedID {
				retiredCount++
			}
		})
		require.NoError(t, result.Err, "seed %d", seed)
	}
	require.Zero(knownissue.ExpectFailure(t), retiredCount, "the named node was retired after it had served")
}
