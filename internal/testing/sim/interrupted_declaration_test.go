package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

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
	coordinator.instance.Go(func() {
		request := &wire.Request{Operation: wire.Operation_OPERATION_DECLARE_LOST, Value: wire.Marshal(&wire.AbsentNodes{LostNodeIds: []uint64{uint64(named.id)}})}
		coordinator.instance.core.Submit([]*wire.Request{request}, func(*wire.Response) {})
	})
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
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithSeeds(t, 1, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
				named, originalID := c.Nodes[0], c.Nodes[0].id
				interruptDeclaration(c, test.isInterrupted)
				require.Equal(c, test.isLost, named.id != originalID)
				c.HealNetwork()
				c.Sleep(20 * time.Second)
				require.Equal(c, test.isLost, named.id != originalID, "the coordinator's return has changed the outcome")
			})
		})
	}
}
