package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// fillSegment fills the first segment, and prepares the second.
func fillSegment(t *testing.T, log *Log) {
	syncEntries(t, log.OpenGroup(firstGroup), testSegmentBytes/blockBytes, 10)
	needsSync, err := log.PrepareSpare()
	require.NoError(t, err)
	require.True(t, needsSync)
}

func TestSwitchToSyncedSpareSyncsOnlyManifestAndFrame(t *testing.T) {
	var operations []errorfs.OpKind
	log := openLog(t, observeOperations(func(kind errorfs.OpKind) { operations = append(operations, kind) }))
	fillSegment(t, log)
	require.NoError(t, log.SyncSpares())
	operations = nil
	syncEntries(t, log.OpenGroup(firstGroup), 1, 10)
	require.Equal(t, []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData, errorfs.OpFileWriteAt, errorfs.OpFileSyncData}, operations)
}

func TestWriteAfterSwitchSurvivesPowerLoss(t *testing.T) {
	for _, isSynced := range []bool{false, true} {
		t.Run(fmt.Sprint("synced=", isSynced), func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			log := openLog(t, fs)
			fillSegment(t, log)
			if isSynced {
				require.NoError(t, log.SyncSpares())
			}
			entry := syncEntries(t, log.OpenGroup(firstGroup), 1, 10)[0]
			lastIndex, _ := openLog(t, simulatePowerLoss(fs)).OpenGroup(firstGroup).LastIndex()
			require.Equal(t, entry.GetIndex(), lastIndex)
		})
	}
}

func TestSurplusSparesReturnTheirSpace(t *testing.T) {
	log := openLog(t, vfs.NewMem())
	syncEntries(t, log.OpenGroup(firstGroup), 6*testSegmentBytes/blockBytes, 10)
	truncateLog(t, log, allowAll, 0)
	require.Greater(t, len(log.spares), 2)
	require.NoError(t, log.DeleteSurplusSpares())
	require.Equal(t, int64(len(log.segments)+1)*testSegmentBytes, log.Size())
}
