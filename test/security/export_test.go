package security_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestReadOnlyTokenExportsOneIncarnation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	predecessor := f.createTenant("acme")
	_, err := f.admin.DeleteTenant(f.ctx, "acme", predecessor.ID)
	require.NoError(t, err)
	info := f.createTenant("acme")
	writtenAt, err := f.admin.OpenTenant(info).Put(f.ctx, []byte("k"), []byte("value"))
	require.NoError(t, err)
	credentials, _ := f.createToken(client.RoleReadOnly, "acme")
	job := bulk.Job{Cluster: f.connect(credentials), Timeout: testTimeout, Progress: bulk.StartProgress(io.Discard, false)}
	defer job.Progress.Stop()

	var output strings.Builder
	_, err = job.Export(f.ctx, job.Cluster.OpenTenant(info), bulk.Interval{Since: info.CreatedAt}, &output)
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"key": "k", "value": "value", "timestamp": "%d"}`, writtenAt), output.String())

	// The token cannot see the predecessor, yet its changes must not span the re-creation.
	_, err = job.Export(f.ctx, job.Cluster.OpenTenant(info), bulk.Interval{Since: predecessor.CreatedAt}, io.Discard)
	require.ErrorContains(t, err, "re-created")
	_, body := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf("GET /v1/tenants/acme/keys?unchecked_since=%d", predecessor.CreatedAt))
	require.Contains(t, body, "re-created")
}
