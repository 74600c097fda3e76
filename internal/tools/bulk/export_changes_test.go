package bulk

import (
	"cmp"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/wire"
)

// Every scan is refused, as after the expiry of the run's own snapshot.
func TestNewDirectoryIsAdvisedOnlyIfTheBaseIsLost(t *testing.T) {
	const base, freshTimestamp = 10, 20
	for expected, isBaseLost := range map[string]bool{restartHint: true, "Repeat the command": false} {
		synctest.Test(t, func(t *testing.T) {
			f, directory := startLinkFixture(t), t.TempDir()
			tenant := &wire.Tenant{Id: uint64(f.tenant.Info().ID), Name: f.tenant.Info().Name}
			var snapshotCount atomic.Int64
			f.intercept.Store(new(func(request *wire.Request) *wire.Response {
				if request.Operation == wire.Operation_OPERATION_SCAN {
					return &wire.Response{Code: wire.Code_CODE_BELOW_WATERMARK}
				} else if request.Operation != wire.Operation_OPERATION_CONTROL {
					return nil
				}
				control, result := &wire.ControlRequest{}, &wire.ControlResponse{Tenant: tenant}
				assert.NoError(t, control.UnmarshalVT(request.Value))
				switch creation := control.GetCreateSnapshot(); {
				case creation.GetAt() == base && isBaseLost:
					return &wire.Response{Code: wire.Code_CODE_BELOW_WATERMARK}
				case creation != nil:
					snapshotCount.Add(1)
					result.Snapshot = &wire.Snapshot{Id: 1, TenantId: tenant.Id, Timestamp: cmp.Or(creation.At, freshTimestamp)}
				case control.GetDeleteSnapshot() != nil:
					snapshotCount.Add(-1)
				}
				return &wire.Response{Value: wire.Marshal(result)}
			}))
			state := changesState{TenantID: f.tenant.Info().ID, Timestamp: base, Checksum: new(Checksum)}
			require.NoError(t, writeChangesState(filepath.Join(directory, changesStateName), state))

			_, err := f.ExportChanges(t.Context(), f.tenant, directory, HoldTTL)
			require.ErrorIs(t, err, client.ErrBelowWatermark)
			require.ErrorContains(t, err, expected)
			require.Zero(t, snapshotCount.Load(), "the failed run has left a snapshot")
		})
	}
}
