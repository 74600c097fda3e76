package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
)

func TestSyncIsAcknowledgedOnlyAfterTheBootRecord(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		recorded := f.config.Log.SyncedSequence()
		f.bootMemoryFault.On()
		f.advanceTime()
		require.ErrorIs(f, f.failure, errorfs.ErrInjected)
		require.Greater(f, f.config.Log.SyncedSequence(), recorded)
		require.Equal(f, recorded, f.store.readConditions().SyncedSequence, "the boot record lacks an acknowledged sync")
	})
}

// Otherwise an older engine would revive the replica without its log, and the boot record would not show it.
func TestDestroyedReplicaKeepsItsLogUntilTheTombstoneIsRecorded(t *testing.T) {
	for _, isRecordSaved := range []bool{false, true} {
		runWithStore(t, func(f *storeFixture) {
			if !isRecordSaved {
				f.bootMemoryFault.On()
			}
			f.removeReplica()
			f.advanceTime()
			require.Equal(f, !isRecordSaved, f.config.Log.HasGroup(raftlog.GroupID{Shard: testShard, Replica: 1}), "whether the log exists")
		})
	}
}

func TestConfirmationOutlastsTheProcessWithItsFloor(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.reboot()
		span, floor := keyspace.TenantSpan(7), f.Read().Timestamp()
		require.False(f, f.store.confirmations.covers(span))
		require.Less(f, f.store.peers.GetView().EndedFloor, floor)
		f.runUnlocked(func() { f.store.workers[0].ConfirmSpan(span, floor) })
		f.runUnlocked(f.store.Close)
		f.openStore()
		require.True(f, f.store.confirmations.covers(span))
		require.False(f, f.store.confirmations.covers(keyspace.TenantSpan(8)))
		require.GreaterOrEqual(f, f.store.peers.GetView().EndedFloor, floor, "the restart lost the floor")
	})
}

func TestConfirmationsSurviveACrashAfterTheFirstSyncOfARun(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.runUnlocked(f.store.Close)
		f.bootMemoryFault.Injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				return errorfs.ErrInjected
			}
			return nil
		})
		f.bootMemoryFault.On()
		_, err := Open(f.config)
		require.ErrorIs(f, err, errorfs.ErrInjected)
		f.bootMemoryFault.Off()
		f.openStore()
		require.True(f, f.store.confirmations.covers(keyspace.FullSpan()), "the crash voided the proof")
	})
}
