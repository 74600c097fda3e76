package placement

import (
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
