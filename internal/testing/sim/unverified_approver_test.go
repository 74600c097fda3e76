package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// An approver crashes before its approval of a rebuild. It returns, and so does one of the two named nodes.
func TestRestartedApproverAbortsAPendingRebuild(t *testing.T) {
	runScenario(t, Config{NodeCount: 4, RepairDelay: time.Hour}, func(c *Cluster) {
		createTenantWithKey(c)
		routes := c.ListRoutes()
		catalog := routes[slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Shard.ID() == keyspace.CatalogShard })].Shard
		var voters []*Node
		for _, replica := range catalog.Replicas {
			voters = append(voters, c.FindNode(replica.Node()))
		}
		coordinator, approver, named := voters[2], voters[0], voters[1]
		stopped := c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return !slices.Contains(voters, node) })]
		request := &wire.RebuildRequest{AcceptDataLoss: true, LostNodeIds: []uint64{uint64(named.id), uint64(stopped.id)}}
		killForDeclaration(named)
		killForDeclaration(stopped)
		c.Sleep(12 * time.Second)
		onInspection(c, isApproval, func() { c.Partition(approver) })
		response := submitToNode(c, coordinator, wire.Operation_OPERATION_REBUILD, request)
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, response.Code, response.Message)
		approver.Kill()
		c.HealNetwork()
		approver.Start()
		c.Sleep(3 * time.Second)
		named.Start()
		c.Sleep(3 * time.Minute)
		holderCount := len(listHolders(c))
		stopped.Start()
		c.Sleep(30 * time.Second)
		require.Zero(c, holderCount, "all approvers run, and the declaration is pending")
	})
}

// The coordinator alone has approved. The other approver answers without the declaration, but its clock is skewed.
func TestApproverWithASkewedClockAbortsADeclaration(t *testing.T) {
	runScenario(t, Config{NodeCount: 7, RepairDelay: time.Hour}, func(c *Cluster) {
		createTenantWithKey(c)
		named, coordinator, approver, stopped := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.Nodes[3]
		killForDeclaration(named)
		stopped.Kill()
		c.Sleep(time.Second)
		onInspection(c, isApproval, func() { c.Partition(approver) })
		startDeclaration(coordinator, named)
		c.WaitUntil("the third round begins", func() bool { return c.observeNodeCall == nil })
		approver.Kill()
		c.Sleep(20 * time.Second)
		c.HealNetwork()
		approver.SetClockOffset(3 * time.Second)
		approver.Start()
		named.Start()
		c.Sleep(3 * time.Minute)
		holderCount := len(listHolders(c))
		approver.SetClockOffset(0)
		stopped.Start()
		c.Sleep(30 * time.Second)
		require.Zero(c, holderCount, "all approvers run, and the declaration is pending")
	})
}
