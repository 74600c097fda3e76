package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRepeatedStepOfAMoveIsNoProgress(t *testing.T) {
	var move MoveOperator
	start, destination := time.Unix(1, 0), []keyspace.NodeID{4, 5, 6}
	require.False(t, move.HasTimedOut(start))
	move.SetDestination(destination, start)
	move.ObserveDescriptor(&wire.Descriptor{}, start.Add(time.Second))
	move.SetDestination(destination, start.Add(StepTimeout))
	require.False(t, move.HasTimedOut(start.Add(StepTimeout)))
	require.True(t, move.HasTimedOut(start.Add(StepTimeout+time.Second)))
}

func TestOnlyNodesThatNoRecoveryInvolvesBalanceTheirReplicas(t *testing.T) {
	m := newModel(t, 60, 2, 2, 2)
	added, firstCount, secondCount := m.addNode("a"), m.countReplicas(1), m.countReplicas(2)
	m.Nodes[2].IsCatchingUp = true
	m.converge(t)
	require.Equal(t, firstCount, m.countReplicas(1), "node 1 shares its shards with node 3")
	require.Less(t, m.countReplicas(2), secondCount)

	m.Nodes[3].IsCatchingUp = true
	m.addNode("a")
	require.Zero(t, m.converge(t), "a whole zone is catching up")
	m.setState(NodeDead, added)
	require.NotZero(t, m.converge(t), "repairs do not wait")

	m.Nodes[2].IsCatchingUp, m.Nodes[3].IsCatchingUp = false, false
	m.converge(t)
	require.Less(t, m.countReplicas(1), firstCount)
}

func TestShardThatBecomesTooHotSplitsInsteadOfMoving(t *testing.T) {
	m := newModel(t, 12, 2, 2, 2)
	shard := &m.Shards[1]
	descriptor, middle := shard.Descriptor, keyspace.Key(append(slices.Clip(shard.Descriptor.StartKey), 'm'))
	shard.Destination = []keyspace.NodeID{2, 4, 6}
	shard.Load.Parts = []*wire.LoadPart{{StartKey: descriptor.StartKey, SampleCount: 64}, {StartKey: middle, SampleCount: 64}}
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 4, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	planShard := func(rate float64) []Action {
		shard.Load.Rate = rate
		return slices.DeleteFunc(m.plan(), func(planned Action) bool { return planned.Descriptor != descriptor })
	}
	require.Empty(t, planShard(DefaultBusyRate))
	require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 2, Destination: shard.Destination}}, planShard(5000))
	descriptor.Replicas = descriptor.Replicas[:3]
	require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_SPLIT, Descriptor: descriptor, SplitKey: middle, EndsCooldown: true}}, planShard(5000))
}
