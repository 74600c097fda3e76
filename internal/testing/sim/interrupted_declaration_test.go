package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func startDeclaration(coordinator, named *Node) {
	coordinator.instance.Go(func() {
		request := &wire.Request{Operation: wire.Operation_OPERATION_DECLARE_LOST, Value: wire.Marshal(&wire.AbsentNodes{LostNodeIds: []uint64{uint64(named.id)}})}
		coordinator.instance.core.Submit([]*wire.Request{request}, func(*wire.Response) {})
	})
}

// interruptDeclaration has the last node declare the first one lost. It cuts that coordinator off at the first request
// for which isInterrupted is true, and starts the first node again. It returns once the reservations have expired.
func interruptDeclaration(c *Cluster, isInterrupted func(request *wire.InspectionRequest, receiver *Node) bool) {
	named, coordinator := c.Nodes[0], c.Nodes[len(c.Nodes)-1]
	named.Kill()
	named.lostID, named.mayKeepID = named.id, true
	c.Sleep(time.Second)
	c.observeNodeCall = func(sender, receiver *Node, request *wire.Request) {
		inspection := &wire.InspectionRequest{}
		if sender == coordinator && request.Operation == wire.Operation_OPERATION_INSPECT_NODE &&
			inspection.UnmarshalVT(request.Value) == nil && isInterrupted(inspection, receiver) {
			c.Partition(coordinator)
			c.observeNodeCall = nil
		}
	}
	startDeclaration(coordinator, named)
	c.WaitUntil("the coordinator is cut off", func() bool { return c.observeNodeCall == nil })
	named.Start()
	c.Sleep(90 * time.Second)
}

func TestInterruptedDeclarationHasNoLateEffect(t *testing.T) {
	for name, test := range map[string]struct {
		isInterrupted func(*wire.InspectionRequest, *Node) bool
		isLost        bool
	}{
		"before the announcement": {func(request *wire.InspectionRequest, _ *Node) bool { return len(request.LostNodeIds) > 0 }, true},
		"before any approval": {func(request *wire.InspectionRequest, _ *Node) bool {
			return len(request.Reservation.GetApproverIds()) > 0
		}, false},
		"after one approval": {func(request *wire.InspectionRequest, receiver *Node) bool {
			return slices.Index(request.Reservation.GetApproverIds(), uint64(receiver.id)) > 0
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithSeeds(t, 1, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
				named, originalID := c.Nodes[0], c.Nodes[0].id
				interruptDeclaration(c, test.isInterrupted)
				require.Equal(c, test.isLost, named.id != originalID)
				// A node that is still refused keeps its ID too.
				require.Subset(c, c.Nodes[len(c.Nodes)-1:], listHolders(c), "the declaration has not ended without its coordinator")
				require.NotEmpty(c, inspectNode(c, named).LivePeerIds, "the named node takes no frames")
				c.HealNetwork()
				c.Sleep(20 * time.Second)
				require.Equal(c, test.isLost, named.id != originalID, "the coordinator's return has changed the outcome")
			})
		})
	}
}

// The approvers of an interrupted declaration are cut off while the other reservations expire, and while a second node is declared lost.
func TestPartialApprovalDoesNotOutlastASecondDeclaration(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, approverCount int }{
		"one of two approvers":              {4, 1},
		"a majority without a shared shard": {7, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithSeeds(t, 1, Config{NodeCount: test.nodeCount, RepairDelay: time.Hour}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				first, coordinator, second, approvers := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3:3+test.approverCount]
				firstID := first.id
				first.Kill()
				first.lostID, first.mayKeepID = first.id, true
				c.Sleep(time.Second)
				c.observeNodeCall = func(_, _ *Node, request *wire.Request) {
					inspection := &wire.InspectionRequest{}
					if request.Operation == wire.Operation_OPERATION_INSPECT_NODE && inspection.UnmarshalVT(request.Value) == nil &&
						len(inspection.Reservation.GetApproverIds()) > 0 {
						c.Partition(second)
						c.observeNodeCall = nil
					}
				}
				startDeclaration(coordinator, first)
				c.WaitUntil("the third round begins", func() bool { return c.observeNodeCall == nil })
				c.Sleep(500 * time.Millisecond)
				c.Partition(approvers...)
				c.Sleep(70 * time.Second)
				c.HealNetwork()
				c.Partition(approvers...)
				first.Start()
				c.Sleep(20 * time.Second)
				require.Equal(c, firstID, first.id, "the loss was recorded without the approval of a member of its shards")

				second.Kill()
				second.lostID, second.mayKeepID = second.id, true
				c.Sleep(5 * time.Second)
				startDeclaration(coordinator, second)
				c.Sleep(30 * time.Second)
				c.HealNetwork()
				c.Sleep(30 * time.Second)
				require.Equal(c, firstID, first.id, "the first declaration has taken effect after the second")
				require.True(c, client.Get(tenant, "key", Read{}).IsServed())
				second.Start()
				c.Sleep(20 * time.Second)
				require.Equal(c, firstID, first.id, "the first declaration has taken effect without one reservation")
			})
		})
	}
}

// cutOffApprover has the second node declare the first one lost, and cuts the third off before its approval.
// It then starts the first node again, which keeps its ID.
func cutOffApprover(c *Cluster) (named, approver *Node) {
	named, approver = c.Nodes[0], c.Nodes[2]
	named.Kill()
	named.lostID, named.mayKeepID = named.id, true
	c.Sleep(time.Second)
	c.observeNodeCall = func(_, _ *Node, request *wire.Request) {
		inspection := &wire.InspectionRequest{}
		if request.Operation == wire.Operation_OPERATION_INSPECT_NODE && inspection.UnmarshalVT(request.Value) == nil &&
			len(inspection.Reservation.GetApproverIds()) > 0 {
			c.Partition(approver)
			c.observeNodeCall = nil
		}
	}
	startDeclaration(c.Nodes[1], named)
	c.WaitUntil("the third round begins", func() bool { return c.observeNodeCall == nil })
	named.Start()
	c.Sleep(20 * time.Second)
	require.Equal(c, named.lostID, named.id)
	return named, approver
}

func TestRestartedApproverRetiresNoReturnedNode(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, RepairDelay: time.Hour}, func(c *Cluster) {
		named, approver := cutOffApprover(c)
		originalID := named.id
		approver.Kill()
		c.HealNetwork()
		approver.Start()
		c.Sleep(30 * time.Second)
		require.Equal(c, originalID, named.id)
	})
}

func TestLateApprovalRetiresNoReturnedNode(t *testing.T) {
	runScenarioWithSeeds(t, 1, Config{NodeCount: 5, RepairDelay: time.Hour}, func(c *Cluster) {
		named, _ := cutOffApprover(c)
		originalID := named.id
		c.HealNetwork()
		c.Sleep(30 * time.Second)
		require.Equal(c, originalID, named.id)
	})
}

func TestApproverCanBeDeclaredLostAfterTheNamedNodeHasReturned(t *testing.T) {
	runScenarioWithSeeds(t, 1, Config{NodeCount: 3, RepairDelay: time.Hour}, func(c *Cluster) {
		_, approver := cutOffApprover(c)
		originalID := approver.id
		approver.Kill()
		approver.lostID, approver.mayKeepID = approver.id, true
		c.HealNetwork()
		c.Sleep(90 * time.Second)
		startDeclaration(c.Nodes[1], approver)
		c.Sleep(30 * time.Second)
		approver.Start()
		c.Sleep(30 * time.Second)
		require.NotEqual(c, originalID, approver.id)
	})
}
