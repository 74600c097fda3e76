package sim

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

// publicationCaller runs beforePublication just before a restore publishes its tenant.
type publicationCaller struct {
	restore.Node
	beforePublication func()
}

func (p publicationCaller) Printf(format string, _ ...any) {
	if strings.HasPrefix(format, "Publishing tenant") {
		p.beforePublication()
	}
}

// A deposed controller's publication can commit after its successor has found the name free.
func TestResumedRestoreDeniesNoPublicationByItsPredecessor(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, ctx := c.NewClient(), context.Background()
		resumeRestore := func(name string, holdError error) error {
			reserved, err := client.session.ChangeTenantReservation(ctx, &wire.TenantReservationRequest{TtlMs: 5000})
			require.NoError(c, err)
			c.unrecordedTenants = append(c.unrecordedTenants, reserved.ID)
			caller := publicationCaller{Node: restore.Node{Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}, beforePublication: func() {
				_, err := client.session.PublishReservedTenant(ctx, &wire.TenantReservationRequest{TenantId: uint64(reserved.ID), Name: name})
				require.NoError(c, err)
			}}
			target := loading.Target{Caller: caller, Session: client.session, Runtime: &c.driver}
			config := restore.Config{
				Target: target, Options: &wire.RestoreOptions{Tenant: name}, ReservationTTL: 5 * time.Second,
				Executor: &restore.Loader{Reader: restore.Reader{Runtime: &c.driver}, Target: target},
				Hold:     func(context.Context, keyspace.TenantID) (hlc.Timestamp, error) { return 0, holdError },
			}
			progress := &wire.RestoreProgress{Phase: wire.RestorePhase_RESTORE_PHASE_PUBLISHING, TenantId: uint64(reserved.ID)}
			return restore.NewRun(config, progress).Restore(ctx, &restore.Source{
				Plan: archive.Plan{Timestamp: 1}, Catalog: archive.Catalog{Tenants: []*wire.Tenant{{Id: 1, Name: name}}},
			})
		}
		require.NoError(c, resumeRestore("published", nil))
		require.ErrorContains(c, resumeRestore("failed", wire.InvalidArgumentf("injected failure")), "If tenant failed appears with ID")
	})
}
