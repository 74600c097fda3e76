package membership_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// startPrivatePeer starts a node that, of all seeds, reaches only the one at address.
func (n *testNetwork) startPrivatePeer(address string, seeds []string) {
	for _, seed := range seeds {
		if seed != address {
			n.cutLink("peer-"+address, seed)
		}
	}
	n.startEmpty("peer-"+address, address)
}

func TestSecondInitIsRefusedAfterTheCommonNodeHasRestarted(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		seeds := []string{"a:1", "b:1", "common:1"}
		network.cutLink("a:1", "b:1")
		common, first := network.startEmpty("common:1", seeds...), network.startEmpty("a:1", seeds...)
		network.startPrivatePeer("a:1", seeds)
		network.cutCalls("common:1", "a:1") // The common node cannot fetch the plan.
		plan, err := first.runInit(3)
		require.NoError(t, err)
		require.Len(t, plan.Nodes, 3)

		network.start(common.crash(), "common:1", seeds...)
		second := network.startEmpty("b:1", seeds...)
		network.startPrivatePeer("b:1", seeds)
		_, err = second.runInit(3)
		require.ErrorContains(t, err, "no answer from [a:1], where another init may have created a cluster")
	})
}

func TestConcurrentInitsThatShareOneNodeCreateAtMostOneCluster(t *testing.T) {
	for range 20 {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			seeds := []string{"a:1", "b:1", "common:1"}
			network.cutLink("a:1", "b:1")
			network.startEmpty("common:1", seeds...)
			refusals := make(chan error, 2)
			var calls sync.WaitGroup
			for _, address := range seeds[:2] {
				node := network.startEmpty(address, seeds...)
				network.startPrivatePeer(address, seeds)
				calls.Go(func() {
					if _, err := node.runInit(3); err != nil {
						refusals <- err
					}
				})
			}
			calls.Wait()
			require.NotEmpty(t, refusals, "both calls have created a cluster")
		})
	}
}

func TestFailedInitDoesNotBlockOneOnAnotherNode(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		first, second := network.startEmpty("a:1", "b:1"), network.startEmpty("b:1")
		_, err := first.runInit(3)
		require.ErrorContains(t, err, "timed out")
		disk := first.crash()
		_, err = second.runInit(1)
		require.ErrorContains(t, err, "no answer from [a:1], where another init may have created a cluster")
		network.start(disk, "a:1", "b:1")
		network.startEmpty("c:1", "b:1")
		_, err = second.runInit(3)
		require.NoError(t, err)
	})
}

func TestNodeWithoutAnObservedSyncAsksThePeersOfAMovedNode(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b", "c")
		observer, observed, original := nodes[0], nodes[1], nodes[2]
		id := original.getIdentity().NodeId
		makeRecord := func(startSequence uint64) *wire.PeerRecord {
			return &wire.PeerRecord{
				Runs:          []*wire.Run{{BootId: 1}, {BootId: 2, StartSequence: startSequence}},
				ObservedSyncs: []*wire.ObservedSync{{NodeId: observed.getIdentity().NodeId, BootId: 1, Sequence: 1}},
			}
		}
		observed.peerRecord.Store(&wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, ObservedSyncs: []*wire.ObservedSync{{NodeId: id, BootId: 1, Sequence: 20}}})
		network.cutLink("a", "c")
		copied := network.start(original.disk.CrashClone(noUnsyncedData), "copy", "a")
		network.cutLink("b", "copy")
		network.cutLink("c", "copy")
		copied.peerRecord.Store(makeRecord(10))
		waitUntilIdle()
		observer.requireAddress(t, id, "c")

		// A disk that includes the observed sync has moved.
		original.stop()
		copied.peerRecord.Store(makeRecord(20))
		require.Error(t, observer.CheckAddress(3, "copy"))
		waitUntilIdle()
		observer.requireAddress(t, id, "copy")
	})
}
