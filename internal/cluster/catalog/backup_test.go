package catalog_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestManifestOfARoundBeforeTheUpgradeIsContinued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2)
		f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Extended, Required: clusterversion.Extended})
		f.takeOver()
		require.NoError(t, f.catalog.ChangeBackup(f.ctx, f.newOrigin(), func(*wire.BackupRecord) (*wire.BackupSettings, uint64, error) {
			return &wire.BackupSettings{Url: "file:///backup"}, 0, nil
		}))
		beginRound := func() hlc.Timestamp {
			round, err := f.catalog.BeginBackupRound(f.ctx, 1, false)
			require.NoError(t, err)
			return round.Until
		}
		recordProgress := func(until hlc.Timestamp) error {
			return f.catalog.RecordBackupProgress(f.ctx, 1, nil, until, func(hlc.Timestamp, bool) hlc.Timestamp { return 0 })
		}
		earlier, hasStored := beginRound(), map[uint64]bool{}
		for _, node := range f.plan.Nodes {
			hasStored[node.Id] = true
		}
		require.NoError(t, f.catalog.ActivateVersion(f.ctx, clusterversion.Guarded, hasStored))
		later := beginRound()
		require.ErrorContains(t, recordProgress(later+1), "another history")
		require.NoError(t, recordProgress(earlier))
		require.NoError(t, recordProgress(later))
	})
}
