package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

// moveFixture has one data shard on nodes 1 to 3, which node 1 leads. Nodes 4 and 5 are in the zone of node 3.
type moveFixture struct {
	*testing.T
	cluster *cluster
	reports []*wire.NodeReport
	served  *wire.ShardReport
	now     time.Time
}

// newMoveFixture gives the shard a learner on node 4 that replaces the voter on node replaced, which is 0 for none.
func newMoveFixture(t *testing.T, replaced uint64) *moveFixture {
	plan := makePlan(t, 1, 1, 1, 3)
	descriptor := plan.Shards[1]
	descriptor.Replicas = []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2}, {NodeId: 3, ReplicaId: 3}}
	if replaced == 0 {
		descriptor.Replicas = descriptor.Replicas[:2]
	}
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 4, ReplicaId: 4, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: replaced})
	f := &moveFixture{T: t, cluster: loadPlan(plan, 1), reports: makeReports(plan), now: startTime}
	f.served = f.reports[0].Serving[len(f.reports[0].Serving)-1]
	return f
}

// planChange returns the nodes that the shard's next membership change adds and removes after delay, or zeros.
func (f *moveFixture) planChange(delay time.Duration) [2]keyspace.NodeID {
	f.now = f.now.Add(delay)
	sendReports(f.T, f.cluster, f.now, f.reports...)
	p := newPlacer(f.cluster)
	for _, planned := range placement.PlanActions(p.buildInput(p.buildNodeViews(f.now), f.now)) {
		if planned.Descriptor.ID() == f.served.Route.Shard.ID() && planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
			return [2]keyspace.NodeID{planned.Add, planned.Remove}
		}
	}
	return [2]keyspace.NodeID{}
}

// requireRemovalAfterTheCopy reports a complete copy, and then applies the learner's removal.
func (f *moveFixture) requireRemovalAfterTheCopy() {
	f.served.LearnerLag = new(uint64)
	require.Zero(f, f.planChange(0))
	require.Zero(f, f.planChange(placement.StepTimeout-time.Second))
	require.Equal(f, [2]keyspace.NodeID{0, 4}, f.planChange(time.Second))
	next := f.served.Route.CloneVT()
	next.Shard.Generation++
	next.Shard.Replicas = next.Shard.Replicas[:len(next.Shard.Replicas)-1]
	f.served.Route, f.served.LearnerLag = next, nil
}

func TestBalancingLearnerThatCannotBePromotedIsRemoved(t *testing.T) {
	f := newMoveFixture(t, 3)
	slow := &wire.NodeMetrics{Degradation: &wire.Degradation{}}
	f.reports[1].Metrics, f.reports[3].Metrics = slow, slow
	require.Zero(t, f.planChange(5*time.Minute), "the copy itself may be what slows its node")
	f.requireRemovalAfterTheCopy()
}

func TestLearnerThatCannotBePromotedYieldsToAnotherTarget(t *testing.T) {
	for name, test := range map[string]struct {
		source   *wire.NodeRecord
		replaced uint64
	}{
		"decommission":     {&wire.NodeRecord{Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED}, 3},
		"repair":           {&wire.NodeRecord{Retired: true}, 3},
		"additional voter": {&wire.NodeRecord{Retired: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t, test.replaced)
			test.source.Node, test.source.Version = f.reports[2].Node, 1
			f.cluster.mergeNode(test.source, f.now)
			f.reports = slices.Delete(f.reports, 2, 3)
			f.requireRemovalAfterTheCopy()
			require.Equal(t, [2]keyspace.NodeID{5, keyspace.NodeID(test.replaced)}, f.planChange(0))
		})
	}
}

func TestLearnerStaysWhileItsLagFallsOrItsLeaderIsNew(t *testing.T) {
	f := newMoveFixture(t, 3)
	for lag := uint64(1000); lag > 900; lag-- {
		f.served.LearnerLag = new(lag)
		require.Zero(t, f.planChange(placement.StepTimeout))
	}
	f.served.Route = f.served.Route.CloneVT()
	f.served.Route.Term++
	require.Zero(t, f.planChange(placement.StepTimeout))
	f.served.LearnerLag = new(uint64(2000))
	require.Equal(t, [2]keyspace.NodeID{0, 4}, f.planChange(placement.StepTimeout))
}
