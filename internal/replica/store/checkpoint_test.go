package store

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

func (f *storeFixture) isExcluded(node keyspace.NodeID) bool {
	return f.store.peers.GetView().IsExcluded(node)
}

func (f *storeFixture) stopPeer(node keyspace.NodeID) {
	delete(f.livePeers, node)
	f.advanceTime()
}

func refuseUpdates(next *wire.Checkpoint) error {
	if next != nil {
		return errCatalogDown
	}
	return nil
}

func TestCheckpointNamesASyncThatFollowsTheExclusion(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		require.Nil(f, f.checkpoint.ObservedSync)
		var sequenceAtRead, updateCount uint64
		f.interceptCheckpoint = func(next *wire.Checkpoint) error {
			if next == nil {
				sequenceAtRead = uint64(f.config.Log.SyncedSequence())
				return nil
			}
			var record wire.PeerRecord
			assert.NoError(f, record.UnmarshalVT(f.config.Log.Metadata()))
			assert.Equal(f, []uint64{2}, record.AllowList.GetNodeIds(), "the exclusion is not in the log")
			assert.Greater(f, next.ObservedSync.Sequence, sequenceAtRead)
			updateCount++
			return nil
		}
		f.stopPeer(3)
		require.EqualValues(f, 1, updateCount)
		require.True(f, wire.DecodeSpans(f.checkpoint.Spans).Covers(keyspace.FullSpan()))
		require.EqualExportedValues(f, []*wire.PeerRun{{NodeId: 2, BootId: uint64(f.livePeers[2].GetBoot())}}, f.checkpoint.Peers)
	})
}

// The cycle in progress may still append entries from the excluded peer.
func TestCheckpointWaitsForTheCycleInProgress(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		resumed := make(chan struct{})
		f.store.workers[0].post(input{action: func() { <-resumed }})
		f.stopPeer(3)
		assert.Nil(f, f.checkpoint.ObservedSync, "the checkpoint preceded the end of the cycle")
		close(resumed)
		f.advanceTime()
		require.NotNil(f, f.checkpoint.ObservedSync)
	})
}

func TestNodeWithoutTheCatalogExcludesNoPeer(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.interceptCheckpoint = func(*wire.Checkpoint) error { return errCatalogDown }
		f.stopPeer(3)
		require.False(f, f.isExcluded(3))
	})
}

func TestPeerIsReadmittedOnlyAfterTheCatalogCommits(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.stopPeer(3)
		f.interceptCheckpoint = refuseUpdates
		f.startPeer(3)
		f.advanceTime()
		require.True(f, f.isExcluded(3), "the peer was readmitted before the commit")
		f.reboot()
		f.advanceTime()
		require.True(f, f.isExcluded(3), "a restart readmitted the peer")
		f.interceptCheckpoint = nil
		f.advanceTime()
		require.False(f, f.isExcluded(3))
		require.Empty(f, f.checkpoint.Spans)
	})
}

func TestCheckpointIsInheritedOnlyUnderThePresentRun(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.stopPeer(3)
		stored := f.checkpoint
		f.interceptCheckpoint = refuseUpdates
		f.reboot()
		f.startPeer(2)
		f.advanceTime()
		require.Nil(f, f.store.readConditions().Checkpoint, "the checkpoint was inherited before the commit")
		f.interceptCheckpoint = nil
		f.advanceTime()
		require.EqualValues(f, f.store.boot, f.checkpoint.ObservedSync.BootId)
		require.EqualExportedValues(f, stored.Peers, f.store.readConditions().Checkpoint.Peers)
		// The replica is unconfirmed, so the next run needs the same proof, and must not get a stronger one.
		require.EqualExportedValues(f, stored.Spans, f.checkpoint.Spans, "the checkpoint lost its spans")
		require.EqualExportedValues(f, stored.Peers, f.checkpoint.Peers, "the checkpoint names the peer's new run")
	})
}

func TestDiskWithoutTheCheckpointsSyncStopsTheStore(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.stopPeer(3)
		f.checkpoint.ObservedSync.Sequence = uint64(f.config.Log.SyncedSequence()) + 1
		f.reboot()
		f.advanceTime()
		require.ErrorIs(f, f.failure, consensus.ErrRolledBack, "the store accepted the checkpoint")
		require.Nil(f, f.store.readConditions().Checkpoint)
	})
}
