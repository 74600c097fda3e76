package sim

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

// failingCaller fails the first request after the cluster has a tenant, while fails is set.
type failingCaller struct {
	restore.Node
	session *kvclient.Session
	fails   bool
}

func (f *failingCaller) Call(ctx context.Context, request func(context.Context) error) error {
	if tenants, _ := f.session.ListTenants(ctx); f.fails && len(tenants) > 0 {
		f.fails = false
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "injected outage")
	}
	return f.Node.Call(ctx, request)
}

func TestRestoreOfSettingsIsRepeatableAfterAnOutageAndContinuesAfterARefusal(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		caller := &failingCaller{Node: restore.Node{Runtime: &c.driver, Logger: slog.New(slog.DiscardHandler)}, session: client.session, fails: true}
		target := loading.Target{Caller: caller, Session: client.session, Runtime: &c.driver}
		runRestore := func() error {
			config := restore.Config{Target: target, Options: &wire.RestoreOptions{}, Executor: &restore.Loader{Reader: restore.Reader{Runtime: &c.driver}, Target: target}}
			return restore.NewRun(config, nil).Restore(context.Background(), &restore.Source{
				Plan: archive.Plan{ClusterID: "source", Timestamp: 1, LastTenantID: 1},
				Catalog: archive.Catalog{
					Tenants:  []*wire.Tenant{{Id: 1, Name: "acme"}},
					Settings: &wire.Settings{RetentionNs: 1, Limits: []*wire.TenantRate{{TenantId: 1, Rate: 5000}}}, // The retention is below the minimum.
				},
			})
		}
		require.ErrorContains(c, runRestore(), "Repeat it")
		require.ErrorContains(c, runRestore(), "has refused 1 settings")
		settings, err := client.session.GetSettings(context.Background())
		require.NoError(c, err)
		require.Len(c, settings.Limits, 1)
		client.deleteUnrecordedTenant(kvclient.TenantInfo{ID: 1, Name: "acme"})
	})
}
