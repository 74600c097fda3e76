package membership_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestLostIDReachesEveryNodeThatWaitsForItAndIsDurable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		addresses := make([]string, 40)
		for index := range addresses {
			addresses[index] = fmt.Sprintf("n%02d:1", index)
		}
		nodes := network.startCluster(addresses...)
		lost, others := nodes[39], nodes[:39]
		lost.stop()
		others[20].AddLostNodes([]uint64{40})
		var group sync.WaitGroup
		for _, node := range others {
			group.Go(func() { failConnections(node, lost) })
		}
		group.Wait()
		for _, node := range others {
			require.True(t, node.IsLost(40), node.address)
			require.False(t, node.IsLost(39), node.address)
			node.stop()
		}
		require.True(t, network.start(others[0].crash(), others[0].address).IsLost(40))

		returned := network.start(lost.crash(), lost.address, others[0].address)
		waitUntilIdle()
		require.True(t, returned.IsLost(40))
	})
}

func TestActiveNodesAreKnownAtStartup(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		listActive := func(node *testNode) (ids []keyspace.NodeID) {
			for _, active := range node.ListActiveNodes() {
				ids = append(ids, keyspace.NodeID(active.Id))
			}
			return ids
		}
		nodes := network.startCluster("a:1", "b:1", "c:1", "d:1")
		nodes[0].LearnAbsentNodes(&wire.AbsentNodes{LostNodeIds: []uint64{2}, InactiveNodeIds: []uint64{1, 3}})
		waitUntilIdle()
		restarted := network.start(nodes[0].crash(), "a:1")
		require.Equal(t, []keyspace.NodeID{1, 4}, listActive(restarted))

		restarted.LearnAbsentNodes(&wire.AbsentNodes{})
		waitUntilIdle()
		require.Equal(t, []keyspace.NodeID{1, 3, 4}, listActive(restarted), "an inactive node can return, and a lost one cannot")
	})
}

func TestStandaloneNodeHasNoSeedButItself(t *testing.T) {
	for _, test := range []struct {
		seeds    []string
		expected bool
	}{
		{nil, true}, {[]string{"a:1"}, true}, {[]string{"a:1", "alias:1"}, true}, {[]string{"alias:1", "down:1"}, false},
	} {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			node := network.start(network.startCluster("a:1")[0].crash(), "a:1", test.seeds...)
			network.mutex.Lock()
			network.nodes["alias:1"] = node
			network.mutex.Unlock()
			waitUntilIdle()
			require.Equal(t, test.expected, node.IsStandalone(), "%v", test.seeds)
		})
	}
}
