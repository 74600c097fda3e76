package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// onInspection calls action once, before the first inspection for which isMatch is true is sent.
func onInspection(c *Cluster, isMatch func(*wire.InspectionRequest) bool, action func()) {
	c.observeNodeCall = func(_, _ *Node, request *wire.Request) {
		inspection := &wire.InspectionRequest{}
		if request.Operation == wire.Operation_OPERATION_INSPECT_NODE && inspection.UnmarshalVT(request.Value) == nil && isMatch(inspection) {
			c.observeNodeCall = nil
			action()
		}
	}
}

// killForDeclaration kills a node that may keep its ID or lose it.
func killForDeclaration(node *Node) {
	node.Kill()
	node.lostID, node.mayKeepID = node.id, true
}

func getWarnings(c *Cluster) string {
	ctx, cancel := c.driver.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	status, _ := c.NewClient().session.Status(ctx)
	return strings.Join(status.GetHealth().GetWarnings(), "\n")
}

// The two named nodes are a majority by themselves, and need no frame of a node that holds the declaration.
func TestNodesOfAPendingRebuildAcknowledgeNothing(t *testing.T) {
	for name, isPaused := range map[string]bool{"restarted": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, rebuildConfig, func(c *Cluster) {
				f := newSettledFixture(c)
				request, resumes := &wire.RebuildRequest{AcceptDataLoss: true}, []func(){}
				for _, node := range []*Node{f.leader, f.acknowledging} {
					request.LostNodeIds = append(request.LostNodeIds, uint64(node.id))
					if isPaused {
						resumes = append(resumes, node.Pause())
					} else {
						node.Kill()
						resumes = append(resumes, node.Start)
					}
				}
				c.Sleep(5 * time.Second)
				onInspection(c, func(request *wire.InspectionRequest) bool { return request.Reservation.IsApproved() }, func() { c.Partition(f.lagging) })
				response := submitToNode(c, f.findSpare(f.lagging), wire.Operation_OPERATION_REBUILD, request)
				require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, response.Code, response.Message)
				for _, resume := range resumes {
					resume()
				}
				c.Sleep(time.Second)
				for end := c.now + 80*time.Second; c.now < end; c.Sleep(time.Second) {
					require.False(c, f.client.Write(f.tenant, "right", Write{}).IsServed(), "the named nodes have acknowledged a write")
				}
				require.Contains(c, getWarnings(c), "as lost is pending")
				c.HealNetwork()
				f.waitForWrite("the named nodes serve under their IDs")
				c.Sleep(20 * time.Second)
				require.NotContains(c, getWarnings(c), "as lost is pending")
			})
		})
	}
}

// The declaration of the silent node cancels one whose loss that node has recorded. It then returns, and passes its record on.
func TestCanceledDeclarationIsVoidAlthoughItWasRecorded(t *testing.T) {
	runScenario(t, Config{RepairDelay: time.Hour}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		named, coordinator, approver := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		approverID := approver.id
		named.Kill()
		c.Sleep(time.Second)
		// The approver gets the request, but the coordinator does not get its answer.
		onInspection(c, func(request *wire.InspectionRequest) bool { return request.Reservation.IsApproved() }, func() {
			c.Go(func() {
				c.Sleep(c.config.NetworkLatency)
				c.Partition(approver)
			})
		})
		startDeclaration(coordinator, named)
		c.WaitUntil("the approver has recorded the loss", func() bool { return approver.instance.core.Membership().IsLost(named.id) })
		named.Start()
		c.Sleep(5 * time.Second)
		require.Contains(c, getWarnings(c), "as lost is pending")

		approver.lostID = approverID
		require.NoError(c, submitToNode(c, coordinator, wire.Operation_OPERATION_DECLARE_LOST, &wire.AbsentNodes{LostNodeIds: []uint64{uint64(approverID)}}).Err())
		c.WaitUntil("the reinstated node serves", func() bool { return client.Write(tenant, "key", Write{}).IsServed() })
		c.HealNetwork()
		c.WaitUntil("the approver has a new ID", func() bool { return approver.id != approverID })
		c.WaitUntilSettled()

		// The reinstatement does not keep the node from being declared lost later.
		named.Kill()
		named.lostID = named.id
		c.Sleep(5 * time.Second)
		require.NoError(c, client.DeclareLost(named.id))
	})
}

func TestReservedReinstatementIgnoresTheCanceledLoss(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		holder, reinstated := c.Nodes[0], c.Nodes[1]
		ids := []uint64{uint64(reinstated.id)}
		for _, request := range []*wire.InspectionRequest{{Reservation: &wire.Declaration{Id: 1, ReinstatedNodeIds: ids}}, {LostNodeIds: ids}} {
			require.NoError(c, submitToNode(c, holder, wire.Operation_OPERATION_INSPECT_NODE, request).Err())
		}
		requireNotLost(c, reinstated)
	})
}

// The holder is the last of many approvers, so its takeover is far away.
func TestNodeThatHasMissedAReleaseAdmitsTheNamedNodeSoon(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		holder, named, other := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		declaration := &wire.Declaration{Id: 1, LostNodeIds: []uint64{uint64(named.id)}, NeedsApproval: true}
		for _, approverIDs := range [][]uint64{nil, append(slices.Repeat([]uint64{uint64(other.id)}, 300), uint64(holder.id))} {
			declaration.ApproverIds = approverIDs
			require.NoError(c, submitToNode(c, holder, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: declaration}).Err())
		}
		c.Sleep(10 * time.Second)
		other.Kill()
		c.Sleep(10 * time.Second)
		require.True(c, client.Write(tenant, "key", Write{}).IsServed())
	})
}

// One member of a shard is declared lost, and another one fails at a random step. The first returns, and an operator declares the second lost.
func TestSeedsWithAnInterruptedDeclaration(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenarioWithSeeds(t, getSeedCount(10, 2), Config{NodeCount: nodeCount, RepairDelay: time.Hour}, runInterruptedDeclaration)
		})
	}
}

func runInterruptedDeclaration(c *Cluster) {
	client, tenant, _ := createTenantWithKey(c)
	descriptor, _ := c.Locate(tenant.ID, "key")
	order := c.random.Perm(len(descriptor.Replicas))
	getMember := func(index int) *Node { return c.FindNode(descriptor.Replicas[order[index]].Node()) }
	named, failed, survivor := getMember(0), getMember(1), getMember(2)
	namedID, failedID := named.id, failed.id
	killForDeclaration(named)
	c.Sleep(time.Second)

	// The rounds that store something take about 100 ms each.
	onInspection(c, func(request *wire.InspectionRequest) bool { return request.Reservation != nil }, func() {})
	startDeclaration(listOthers(c, named)[c.random.IntN(len(c.Nodes)-1)], named)
	c.WaitUntil("the second round begins", func() bool { return c.observeNodeCall == nil })
	c.Sleep(c.drawDuration(0, 250*time.Millisecond))
	failed.lostID, failed.mayKeepID = failedID, true
	isCutOff := c.random.IntN(2) == 0
	if isCutOff {
		c.Partition(failed)
	} else {
		failed.CutPower(1)
	}
	if c.random.IntN(3) == 0 {
		survivor.Kill()
		survivor.Start()
	}
	c.Sleep(c.drawDuration(0, 15*time.Second))
	named.Start()

	// Each write needs the named node, unless that has been replaced.
	hasServed := false
	for end := c.now + c.drawDuration(time.Second, 80*time.Second); c.now < end; c.Sleep(time.Second) {
		hasServed = client.Write(tenant, "key", Write{}).IsServed() || hasServed
	}
	isRecorded := func() bool { return survivor.instance.core.Membership().IsLost(namedID) }
	isDeclared := false
	if c.random.IntN(4) > 0 {
		// An unapproved reservation expires within a minute.
		for end := c.now + 80*time.Second; !isDeclared && !isRecorded(); c.Sleep(5 * time.Second) {
			response := submitToNode(c, survivor, wire.Operation_OPERATION_DECLARE_LOST, &wire.AbsentNodes{LostNodeIds: []uint64{uint64(failedID)}})
			isDeclared = response.Err() == nil
			require.True(c, isDeclared || c.now < end, "the failed node cannot be declared lost: %s", response.Message)
		}
	}
	if isDeclared {
		c.WaitUntil("the shard serves", func() bool { return client.Write(tenant, "key", Write{}).IsServed() })
		failed.mayKeepID = false
	}
	c.HealNetwork()
	if !isCutOff {
		if isDeclared && c.random.IntN(2) == 0 {
			failed.WipeDisk()
		}
		failed.Start()
	}
	c.Sleep(75 * time.Second)
	if hasServed || isDeclared {
		require.Equal(c, namedID, named.id, "the named node was retired after it had served")
	}
	require.NotContains(c, getWarnings(c), "as lost is pending")
}
