package membership_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestMovedNodeSurvivesAPeerThatObserveedItsOriginal(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		var hasExitedAsCopy atomic.Bool
		network.onExit = func(err error) { hasExitedAsCopy.Store(strings.Contains(err.Error(), "which the cluster knows at c")) }
		nodes := network.startCluster("a", "b", "c")
		id, absentDisk := nodes[2].getIdentity().NodeId, nodes[1].crash()
		moved := network.start(nodes[2].crash(), "moved", "a", "b")
		waitUntilIdle()
		nodes[0].requireAddress(t, id, "moved")

		// Boot ID 2 is the run of the original directory.
		record := &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, ObservedSyncs: []*wire.ObservedSync{{NodeId: id, BootId: 2, Sequence: 1}}}
		network.start(absentDisk, "b", "a").peerRecord.Store(record)
		moved.RequestRefresh()
		waitUntilIdle()
		require.False(t, hasExitedAsCopy.Load())
	})
}

// makeRunRecord returns the record of a node that has had one further run, with bootID.
func makeRunRecord(bootID uint64) *wire.PeerRecord {
	return &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}, {BootId: bootID, StartSequence: 10}}}
}

// makeObserverRecord returns the record of a node that has observed the run of makeRunRecord(bootID) on the node with nodeID.
func makeObserverRecord(nodeID, bootID uint64) *wire.PeerRecord {
	return &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, ObservedSyncs: []*wire.ObservedSync{{NodeId: nodeID, BootId: bootID, Sequence: 11}}}
}

func TestOnlyOneOfTwoDivergedDirectoriesExits(t *testing.T) {
	const originalBootID, movedBootID = 2, 3
	for name, test := range map[string]struct {
		isOriginalCutOff bool
		expectedError    string
	}{
		"the original reaches an observer of the moved node": {false, "which the cluster knows at moved"},
		"the original keeps running":                         {true, "which the cluster knows at c"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				exitErrors := make(chan error, 3)
				network.onExit = func(err error) { exitErrors <- err }
				nodes := network.startCluster("a", "b", "c")
				id, absentDisk, originalDisk := nodes[2].getIdentity().NodeId, nodes[1].crash(), nodes[2].crash()
				moved := network.start(originalDisk.CrashClone(noUnsyncedData), "moved", "a", "b")
				waitUntilIdle()
				nodes[0].peerRecord.Store(makeObserverRecord(id, movedBootID))
				moved.stop()
				if test.isOriginalCutOff {
					network.cutLink("a", "c")
				}
				network.start(absentDisk, "b", "a").peerRecord.Store(makeObserverRecord(id, originalBootID))
				original := network.start(originalDisk, "c", "a", "b")
				original.peerRecord.Store(makeRunRecord(originalBootID))
				if !test.isOriginalCutOff {
					require.ErrorContains(t, <-exitErrors, test.expectedError)
					original.stop()
				}
				network.start(moved.crash(), "moved", "a", "b").peerRecord.Store(makeRunRecord(movedBootID))
				waitUntilIdle()
				if test.isOriginalCutOff {
					require.ErrorContains(t, <-exitErrors, test.expectedError)
				} else {
					require.Contains(t, network.getLog(), "a peer has missed this node's move")
				}
				require.Empty(t, exitErrors)
			})
		})
	}
}

func TestNodesOfACloneDoNotConfirmEachOthersMoves(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		exitErrors := make(chan error, 2)
		network.onExit = func(err error) { exitErrors <- err }
		nodes := network.startCluster("a", "b", "c")
		id, absentDisk, firstDisk, secondDisk := nodes[2].getIdentity().NodeId, nodes[1].crash(), nodes[0].crash(), nodes[2].crash()
		network.cutLink("first-clone", "b")
		first, second := network.start(firstDisk, "first-clone", "second-clone"), network.start(secondDisk, "second-clone", "first-clone", "b")
		waitUntilIdle()
		first.requireAddress(t, id, "second-clone")

		network.start(absentDisk, "b", "a").peerRecord.Store(makeObserverRecord(id, 2))
		second.RequestRefresh()
		require.ErrorContains(t, <-exitErrors, "which the cluster knows at c")
	})
}
