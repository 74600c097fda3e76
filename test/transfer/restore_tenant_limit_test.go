package transfer

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/backup"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// interceptedConnection calls afterRead before it returns any data.
type interceptedConnection struct {
	net.Conn
	afterRead func()
}

func (c interceptedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.afterRead()
	}
	return byteCount, err
}

func TestRestoreOfATenantKeepsALimitSetAfterItAppears(t *testing.T) {
	t.Parallel()
	const backedUpRate = 5000.0
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	require.NoError(t, f.store.SetTenantLimit(t.Context(), f.createTenant("acme").Info().ID, backedUpRate))
	f.runBackup(directory)
	source, err := backup.OpenTenant(t.Context(), directory, 0, "acme", 0)
	require.NoError(t, err)

	for name, operatorRate := range map[string]float64{"raised": 7000, "removed": 0} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			var once sync.Once
			// The restore receives the result of its publication only after the operator's change.
			setLimitIfPublished := func() {
				if tenant, err := f.store.Tenant(ctx, name); err == nil {
					once.Do(func() { assert.NoError(t, f.store.SetTenantLimit(ctx, tenant.Info().ID, operatorRate)) })
				}
			}
			cluster, err := client.Connect(ctx, f.Endpoints(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
				if err != nil {
					return nil, err
				}
				return interceptedConnection{Conn: connection, afterRead: setLimitIfPublished}, nil
			}))
			require.NoError(t, err)
			defer cluster.Close()
			job := bulk.Job{Cluster: cluster, Timeout: waitTimeout, Progress: bulk.StartProgress(io.Discard, false)}
			defer job.Progress.Stop()
			restored, err := source.RestoreAs(ctx, job, name, time.Minute)
			require.NoError(t, err)
			once.Do(func() { t.Error("the operator set no limit during the restore") })
			settings, err := f.store.GetSettings(ctx)
			require.NoError(t, err)
			require.Equal(t, operatorRate, settings.TenantLimits[restored.ID])
		})
	}
}
