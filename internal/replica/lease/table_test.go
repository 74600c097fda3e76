package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceEndsTheEpochAndRaisesTheFloor(t *testing.T) {
	network, holder, grantor := startPair()
	grant, before := holder.findPeer(grantor).Grant, grantor.GetView()
	require.NotZero(t, grant.Ceiling)
	require.Zero(t, before.EndedFloor)

	network.elapsed += Period - 1
	grantor.EndSilentEpochs(grantor.read())
	require.Equal(t, grant.Epoch, grantor.findPeer(holder).Epoch)

	network.elapsed++
	grantor.EndSilentEpochs(grantor.read())
	require.False(t, grantor.findPeer(holder).IsAlive())
	require.Equal(t, grant.Ceiling, grantor.GetView().EndedFloor)
	require.Greater(t, grantor.GetView().Version, before.Version)
	require.True(t, before.GetPeer(holder.id).IsAlive(), "a snapshot is immutable")

	holderVersion := holder.GetView().Version
	reaction, _ := grantor.receive(holder.send(grantor))
	require.True(t, reaction.IsFirst)
	holder.receive(grantor.send(holder))
	require.Greater(t, holder.findPeer(grantor).Grant.Epoch, grant.Epoch)
	require.Greater(t, holder.GetView().Version, holderVersion)
}

func TestFramesWithoutHeartbeatsExtendAnEpochForALimitedTime(t *testing.T) {
	network, holder, grantor := startPair()
	for _, isAlive := range []bool{true, true, false} {
		network.elapsed += Period
		grantor.Admit(holder.id, holder.origin, grantor.read())
		grantor.EndSilentEpochs(grantor.read())
		require.Equal(t, isAlive, grantor.findPeer(holder).IsAlive(), "the epoch has the wrong length")
	}
}

// Idle replicas are ticked whenever the version changes.
func TestRenewalsKeepTheVersion(t *testing.T) {
	network, first, second := startPair()
	version := first.GetView().Version
	network.runRounds(20, first, second)
	first.EndSilentEpochs(first.read())
	require.Equal(t, version, first.GetView().Version)
}

func TestTheHistoryOfANewBootEndsTheEpoch(t *testing.T) {
	_, holder, grantor := startPair()
	grant := holder.findPeer(grantor).Grant
	holder.restart()
	before := *grantor.findPeer(holder)
	_, admission := grantor.Admit(holder.id, Origin{Boot: holder.origin.Boot, Sequence: holder.origin.Sequence}, grantor.read())
	require.Equal(t, Unproven, admission)
	require.Equal(t, before, *grantor.findPeer(holder))
	_, admission = grantor.Admit(holder.id, holder.origin, grantor.read())
	require.Equal(t, Admitted, admission)
	require.False(t, grantor.findPeer(holder).IsAlive())
	require.Zero(t, grantor.findPeer(holder).Grant)
	require.Equal(t, grant.Ceiling, grantor.GetView().EndedFloor)
}

// The earlier run may continue on a copy of the disk.
func TestLeaseOfAnEarlierRunBindsUntilItExpires(t *testing.T) {
	network, holder, grantor := startPair()
	epoch := holder.findPeer(grantor).Grant.Epoch
	holder.restart()
	grantor.Admit(holder.id, holder.origin, grantor.read())
	network.elapsed += Period - 1
	grantor.EndSilentEpochs(grantor.read())
	require.True(t, grantor.findPeer(holder).HasEpoch(epoch))
	network.elapsed++
	grantor.EndSilentEpochs(grantor.read())
	require.False(t, grantor.findPeer(holder).HasEpoch(epoch))
}

func TestRestartKeepsTheFloorAndStartsANewEpoch(t *testing.T) {
	network, holder, grantor := startPair()
	grant := holder.findPeer(grantor).Grant
	grantor.wallOffset = -600 * time.Millisecond
	grantor.restart()
	require.GreaterOrEqual(t, grantor.GetView().EndedFloor, grant.Ceiling)
	network.runRounds(2, holder, grantor)
	require.NotContains(t, []Epoch{0, grant.Epoch}, holder.findPeer(grantor).Grant.Epoch)
}

func TestRolledBackDiskIsRefusedAcrossTheObserverRestart(t *testing.T) {
	network, node, observer := startPair()
	oldSequence := node.origin.Sequence
	network.runRounds(1, node, observer)
	advertised := node.origin.Sequence
	node.origin.Sequence = oldSequence
	node.restart()
	node.origin.Sequence += 100 // Syncs of the new run must not hide the rollback.
	for range 2 {
		remembered, admission := observer.Admit(node.id, node.origin, observer.read())
		require.Equal(t, RolledBack, admission)
		require.Equal(t, advertised, remembered)
		node.receive(observer.send(node))
		require.Zero(t, node.findPeer(observer).Grant)
		observer.restart()
		node.restart() // Nor must a restart from above the remembered number.
	}
}

func TestFramesWithoutHistoryNeitherExtendTheEpochNorRaiseTheSequence(t *testing.T) {
	network, node, observer := startPair()
	advertised := node.origin.Sequence
	node.restart()
	network.elapsed += Period
	remembered, admission := observer.Admit(node.id, Origin{Boot: node.origin.Boot, Sequence: advertised + 100}, observer.read())
	require.Equal(t, Unproven, admission)
	require.Equal(t, advertised, remembered)
	observer.EndSilentEpochs(observer.read())
	require.False(t, observer.findPeer(node).IsAlive())
}

func TestRollbackToAnEarlierRunIsRefused(t *testing.T) {
	network, node, observer := startPair()
	oldRecord, oldSequence := node.record, node.origin.Sequence
	node.restart()
	network.runRounds(2, node, observer)
	node.record, node.origin.Sequence = oldRecord, oldSequence
	for range maxRunCount {
		node.restart()
		_, admission := observer.Admit(node.id, node.origin, observer.read())
		require.Equal(t, RolledBack, admission)
		node.sync()
	}
}

func TestIntactDiskIsAdmittedAfterRestartsInIsolation(t *testing.T) {
	for _, restartCount := range []int{2, maxRunCount + 1} {
		network, node, observer := startPair()
		for range restartCount {
			node.restart()
			node.sync()
		}
		require.LessOrEqual(t, len(node.record.Runs), maxRunCount)
		network.runRounds(1, node, observer)
		require.NotZero(t, node.findPeer(observer).Grant.Epoch, "after %d restarts", restartCount)
	}
}

func TestIntactDiskIsAdmittedAndItsEarlierRunIsRefused(t *testing.T) {
	network, node, observer := startPair()
	lateFrame := node.send(observer)
	node.restart()
	network.runRounds(1, node, observer)
	require.NotZero(t, node.findPeer(observer).Grant.Epoch)

	epoch := observer.findPeer(node).Epoch
	_, isAdmitted := observer.receive(lateFrame)
	require.False(t, isAdmitted)
	require.Equal(t, epoch, observer.findPeer(node).Epoch)
}
