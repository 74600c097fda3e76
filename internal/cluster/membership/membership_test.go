package membership_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// requireAddresses looks every node up from every other, as a transport that cannot connect does.
func requireAddresses(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, from := range nodes {
		for _, to := range nodes {
			require.Eventually(t, func() bool {
				address, _ := from.ResolveAddress(keyspace.NodeID(to.getIdentity().NodeId))
				return address == to.address
			}, time.Minute, 100*time.Millisecond, "%s does not find %s", from.address, to.address)
		}
	}
}

func requireJoined(t *testing.T, node, member *testNode) {
	t.Helper()
	identity := node.getIdentity()
	require.Equal(t, member.getIdentity().ClusterId, identity.ClusterId)
	require.GreaterOrEqual(t, identity.NodeId, uint64(firstJoinedID))
	require.Nil(t, identity.Plan)
}

func TestNodeJoinsThroughASlowController(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.joinDuration = 12 * time.Second
		founder := network.startEmpty("n0:1")
		_, err := founder.runInit(0)
		require.NoError(t, err)
		joining := network.startEmpty("n1:1", founder.address)
		time.Sleep(2 * time.Minute)
		requireJoined(t, joining, founder)
	})
}

func TestInitFindsNodesTransitively(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := []*testNode{network.startEmpty("n0:1")}
		for index := 1; index < 10; index++ {
			nodes = append(nodes, network.startEmpty(fmt.Sprintf("n%d:1", index), nodes[index-1].address))
		}
		plan, err := nodes[4].runInit(0)
		require.NoError(t, err)
		require.Len(t, plan.Nodes, len(nodes))
		waitUntilIdle()
		for index, node := range nodes {
			require.Equal(t, plan.Nodes[index].Id, node.getIdentity().NodeId)
			require.Equal(t, plan.ClusterId, node.getIdentity().Plan.GetClusterId())
		}
		requireAddresses(t, nodes...)
	})
}

func TestInitWaitsForNodes(t *testing.T) {
	for _, nodeCount := range []uint32{0, 3} {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			first := network.startEmpty("a:1", "a:1", "b:1")
			_, err := first.runInit(nodeCount)
			require.ErrorContains(t, err, "timed out with 1 uninitialized nodes at [a:1]")
			require.ErrorContains(t, err, "no answer from the --join addresses [b:1]")
			require.Empty(t, first.getIdentity().ClusterId)

			time.AfterFunc(20*time.Second, func() {
				network.startEmpty("c:1", "a:1")
				network.startEmpty("b:1")
			})
			plan, err := first.runInit(nodeCount)
			require.NoError(t, err)
			require.Len(t, plan.Nodes, 3)
		})
	}
}

func TestInitRefusesInvalidArguments(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.startEmpty("a:1")
		for _, request := range []*wire.InitRequest{
			{}, {ShardCount: 1 << 31}, {ShardCount: 1, NodeCount: 1 << 31}, {ShardCount: 1, SplitKeys: [][]byte{{1}}},
		} {
			_, err := node.Init(context.Background(), request)
			require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, wire.CodeOf(err), "%v", request)
		}
		require.Empty(t, node.getIdentity().ClusterId)
	})
}

func TestInitRefusesCopiedDirectory(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		first := network.startEmpty("a:1", "b:1")
		network.start(first.disk.CrashClone(noUnsyncedData), "b:1")
		_, err := first.runInit(2)
		require.ErrorContains(t, err, "have the same disk token")
	})
}

func TestSecondInitIsRefused(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1")
		nodes[2].stop()
		nodes[2] = network.startEmpty("c:1", "a:1")
		for _, node := range []*testNode{nodes[2], nodes[1], nodes[0]} {
			_, err := node.runInit(1)
			require.ErrorContains(t, err, "already initialized")
			require.ErrorContains(t, err, nodes[0].getIdentity().ClusterId)
		}
	})
}

func TestConcurrentInitsCreateOneCluster(t *testing.T) {
	for range 50 {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			addresses := []string{"a:1", "b:1", "c:1"}
			var nodes []*testNode
			for _, address := range addresses {
				nodes = append(nodes, network.startEmpty(address, addresses...))
			}
			plans := make(chan *wire.BootstrapPlan, 2*len(nodes))
			var calls sync.WaitGroup
			for index := range cap(plans) {
				calls.Go(func() {
					if plan, err := nodes[index%len(nodes)].runInit(3); err == nil {
						plans <- plan
					}
				})
			}
			calls.Wait()
			require.Len(t, plans, 1)
			waitUntilIdle()
			plan := <-plans
			for _, node := range nodes {
				require.Equal(t, plan.ClusterId, node.getIdentity().Plan.GetClusterId())
			}
		})
	}
}

func TestFounderGetsPlanOnlyFromFounder(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		first, second := network.startEmpty("a:1", "b:1"), network.startEmpty("b:1")
		third := network.startEmpty("c:1", "a:1")
		plan, err := first.runInit(3)
		require.NoError(t, err)
		secondDisk := second.crash()
		third.stop()
		first = network.start(first.crash(), "a:1")
		network.startEmpty("late:1", "a:1")
		waitUntilIdle()

		firstDisk := first.crash()
		second = network.start(secondDisk, "b:1", "late:1")
		waitUntilIdle()
		require.Empty(t, second.getIdentity().ClusterId)

		network.start(firstDisk, "a:1")
		waitUntilIdle()
		require.Equal(t, plan.Nodes[1].Id, second.getIdentity().NodeId)
		require.NotNil(t, second.getIdentity().Plan)
	})
}

func TestWipedNodeGetsNewID(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1")
		nodes[1].stop()
		wiped := network.startEmpty("b:1", "a:1")
		waitUntilIdle()
		requireJoined(t, wiped, nodes[0])
		requireAddresses(t, nodes[0], wiped, nodes[2])
	})
}

// failConnections looks node up from caller for a minute, as a transport that cannot connect does.
func failConnections(caller, node *testNode) {
	for range 600 {
		caller.ResolveAddress(keyspace.NodeID(node.getIdentity().NodeId))
		time.Sleep(100 * time.Millisecond)
	}
}

func TestWipedNodeWithoutSeedsIsFound(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1")
		nodes[0].stop()
		wiped := network.startEmpty("a:1")
		failConnections(nodes[1], nodes[0])
		requireJoined(t, wiped, nodes[1])
	})
}

func TestReusedAddressIsNotCaptured(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1")
		nodes[2].stop()
		successor := network.startEmpty("c:1", "other:1")
		failConnections(nodes[0], nodes[2])
		require.Empty(t, successor.getIdentity().ClusterId)
	})
}

func TestRestartWithoutSeeds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1")
		late := network.startEmpty("late:1", "a:1")
		waitUntilIdle()
		nodes[1].stop()
		founderDisk, lateDisk := nodes[0].crash(), late.crash()
		address, _ := network.start(founderDisk, "a:1").FindAddress(firstJoinedID)
		require.Equal(t, "late:1", address)
		address, _ = network.start(lateDisk, "late:1").FindAddress(keyspace.NodeID(nodes[1].getIdentity().NodeId))
		require.Equal(t, "b:1", address)
	})
}

func TestRestartWithAllAddressesChanged(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a:1", "b:1", "c:1", "d:1", "e:1", "f:1")
		for _, node := range nodes {
			node.stop()
		}
		for index, node := range nodes {
			nodes[index] = network.start(node.crash(), "new-"+node.address, "new-f:1")
			waitUntilIdle()
		}
		requireAddresses(t, nodes...)
	})
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		own, other := network.startCluster("a:1"), network.startCluster("x:1", "y:1")
		misplaced := network.start(other[1].crash(), "y:1", "a:1")
		waitUntilIdle()
		require.Len(t, own[0].Directory().Nodes, 1)
		requireAddresses(t, other[0], misplaced)
		require.Equal(t, 2, strings.Count(network.getLog(), "refusing a node of another cluster"), "one warning from each side")
	})
}

func TestExchangesAreRateLimited(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		replicated := network.startCluster("x:1", "y:1", "z:1")
		network.takeExchangeCount()
		time.Sleep(time.Hour)
		require.Zero(t, network.takeExchangeCount())
		for _, node := range replicated {
			node.stop()
		}

		nodes := network.startCluster("a:1", "b:1")
		network.takeExchangeCount()
		time.Sleep(time.Hour)
		require.Zero(t, network.takeExchangeCount())

		nodes[1].stop()
		failConnections(nodes[0], nodes[1])
		count := network.takeExchangeCount()
		require.Positive(t, count)
		require.Less(t, count, 70)
	})
}

func TestFailureInALargeClusterDoesNotConcentrateOnTheSeed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		addresses := make([]string, 64)
		for index := range addresses {
			addresses[index] = fmt.Sprintf("n%d:1", index)
		}
		nodes := network.startCluster(addresses...)
		failed := nodes[len(nodes)-1]
		failed.stop()
		network.takeExchangeCount()
		var group sync.WaitGroup
		for _, node := range nodes[1 : len(nodes)-1] {
			group.Go(func() { failConnections(node, failed) })
		}
		group.Wait()
		network.mutex.Lock()
		defer network.mutex.Unlock()
		// Every round calls the failed node.
		require.Positive(t, network.exchangeCounts[addresses[0]])
		require.Less(t, network.exchangeCounts[addresses[0]], network.exchangeCounts[addresses[len(nodes)-1]]/2)
	})
}

func TestInvalidAnnouncementIsRefused(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.startCluster("a:1")[0]
		sender := &wire.Node{Address: "b:1", DiskToken: "token", Build: wire.DescribeBuild("")}
		for expected, request := range map[string]*wire.Announcement{
			"stop all nodes":         {MinimumVersion: 1, Sender: &wire.Node{Address: "b:1", DiskToken: "token"}},
			"supports version 99":    {MinimumVersion: 99, Sender: sender},
			"no address":             {MinimumVersion: 2},
			"above the limit of 512": {MinimumVersion: 2, Sender: sender, Nodes: []*wire.Node{{Address: strings.Repeat("x", 513), DiskToken: "token"}}},
		} {
			_, err := node.HandleExchange(request)
			require.ErrorContains(t, err, expected)
		}
	})
}
