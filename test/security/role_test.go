package security_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestDeletedTenantReleasesOnlyItsOwnSnapshots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	own, err := f.connect(credentials).OpenTenant(tenant).CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
	deletedAt, err := f.admin.DeleteTenant(f.ctx, "own", tenant.ID)
	require.NoError(t, err)
	retained, err := f.admin.OpenTenant(tenant).CreateSnapshot(f.ctx, time.Hour, client.At(deletedAt-1))
	require.NoError(t, err)

	for id, expected := range map[uint64]string{retained.ID: denied, own.ID: "ok"} {
		code, body := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf("DELETE %s/snapshots/%d", ownPath, id))
		require.Equal(t, expected, code, body)
	}
}

func TestTokenCannotDetectAnotherTenantOfItsName(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	unusedAt := f.createTenant("other").CreatedAt
	predecessor := f.createTenant("own")
	_, err := f.admin.DeleteTenant(f.ctx, "own", predecessor.ID)
	require.NoError(t, err)
	own := f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	connection := f.connect(credentials)
	timestampPattern := regexp.MustCompile(`\d{15,}`)
	sendRequests := func(at client.Timestamp) (results []string) {
		for _, format := range []string{"GET %s/keys/k?at=%d", "GET %s/keys?unchecked_since=%d", `POST %s/snapshots {"ttl":"1m","at":"%d"}`} {
			_, body := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf(format, ownPath, at))
			results = append(results, timestampPattern.ReplaceAllString(body, "T"))
		}
		_, resolutionErr := connection.TenantAt(f.ctx, "own", at)
		_, snapshotErr := connection.OpenTenant(own).CreateSnapshot(f.ctx, time.Minute, client.At(at))
		return append(results, timestampPattern.ReplaceAllString(fmt.Sprint(resolutionErr, snapshotErr), "T"))
	}
	require.Equal(t, sendRequests(predecessor.CreatedAt), sendRequests(unusedAt))

	deletedAt, err := f.admin.DeleteTenant(f.ctx, "own", own.ID)
	require.NoError(t, err)
	successor := f.createTenant("own")
	require.Equal(t, sendRequests(successor.CreatedAt), sendRequests(deletedAt))
}
