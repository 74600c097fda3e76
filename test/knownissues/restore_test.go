//go:build linux && !race

package knownissues_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/bulk"
	"github.com/driftproof/driftproof/internal/knownissue"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// interceptedConnection calls beforeWrite with the data of each write.
type interceptedConnection struct {
	net.Conn
	beforeWrite func(data []byte)
}

func (c interceptedConnection) Write(data []byte) (int, error) {
	c.beforeWrite(data)
	return c.Conn.Write(data)
}

func TestRestoreOfATenantKeepsALimitSetAfterItAppears(t *testing.T) {
	skipUnlessHeavy(t)
	const backedUpRate, operatorRate = 5000.123, 7000.0
	f, directory, ctx := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir(), makeContext(t, harness.WaitTimeout)
	job := bulk.Job{Cluster: f.admin, Timeout: harness.WaitTimeout, Progress: bulk.StartProgress(io.Discard, false)}
	defer job.Progress.Stop()
	require.NoError(t, f.admin.SetTenantLimit(ctx, f.tenant.Info().ID, backedUpRate))
	_, err := backup.Create(ctx, job, directory, backup.Options{})
	require.NoError(t, err)
	source, err := backup.OpenTenant(ctx, directory, 0, "acme", 0)
	require.NoError(t, err)

	var hasOperatorLimit atomic.Bool
	setOperatorLimit := sync.OnceFunc(func() {
		if tenant, err := f.admin.Tenant(ctx, "copy"); assert.NoError(t, err) {
			hasOperatorLimit.Store(assert.NoError(t, f.admin.SetTenantLimit(ctx, tenant.Info().ID, operatorRate)))
		}
	})
	encodedRate := binary.LittleEndian.AppendUint64(nil, math.Float64bits(backedUpRate))
	job.Cluster, err = client.Connect(ctx, f.Endpoints(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return interceptedConnection{Conn: connection, beforeWrite: func(data []byte) {
			if bytes.Contains(data, encodedRate) {
				setOperatorLimit()
			}
		}}, nil
	}))
	require.NoError(t, err)
	defer job.Cluster.Close()
	restored, err := source.RestoreAs(ctx, job, "copy", time.Minute)
	require.NoError(t, err)
	require.True(t, hasOperatorLimit.Load(), "the operator set a limit during the restore")
	settings, err := f.admin.GetSettings(ctx)
	require.NoError(t, err)
	require.Equal(knownissue.ExpectFailure(t), operatorRate, settings.TenantLimits[restored.ID])
}
