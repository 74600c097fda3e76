package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
)

func TestRecreatedTenants(t *testing.T) {
	f := startAtomicFixture(t)
	t.Run("snapshot", f.testSnapshotAcrossRecreation)
}

func (f atomicFixture) testSnapshotAcrossRecreation(t *testing.T) {
	path, firstID := f.http.createTenant(t, "held")
	at := f.http.send(t, "PUT", path+"/keys/k", "v").requireWrite(t)
	f.http.send(t, "DELETE", path+"?id="+firstID, "").requireJSON(t, 200)
	_, secondID := f.http.createTenant(t, "held")

	body := fmt.Sprintf(`{"ttl": "1h", "at": "%d"}`, at)
	f.http.send(t, "POST", path+"/snapshots?tenant_id="+secondID, body).requireError(t, 404, "tenant_not_found", "")
	_, err := f.grpc.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Tenant: "held", TenantId: parseDecimal(t, secondID), Ttl: "1h", At: &at})
	requireStatus(t, err, codes.NotFound, "tenant_not_found")
	store, err := client.Connect(t.Context(), f.http.cluster.Endpoints())
	require.NoError(t, err)
	defer store.Close()
	second, err := store.Tenant(t.Context(), "held")
	require.NoError(t, err)
	_, err = second.CreateSnapshot(t.Context(), time.Hour, client.At(client.Timestamp(at)))
	require.ErrorIs(t, err, client.ErrTenantNotFound)

	for _, query := range []string{"", "?tenant_id=" + firstID} {
		require.Equal(t, firstID, f.http.send(t, "POST", path+"/snapshots"+query, body).requireJSON(t, 201)["tenant_id"])
	}
	require.Equal(t, firstID, f.readJSON(t, "snapshot create --tenant held --at", formatDecimal(at))["tenant_id"])
	require.Empty(t, f.http.send(t, "GET", path+"/snapshots", "").requireJSON(t, 200).getList(t, "snapshots"))
}
