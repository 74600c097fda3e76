package security_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestTenantTokenSeesNoKeyOfAnotherTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{ShardCount: 1})
	// In key order, the tenants are 2, 1 and 3.
	own, before, after := f.createTenant("own"), f.createTenant("before"), f.createTenant("after")
	operator := f.NewOperator()
	defer operator.Close()
	for _, key := range []keyspace.Key{
		keyspace.MakeKey(before.ID, []byte("confidential")), keyspace.MakeKey(after.ID, []byte("confidential")), keyspace.MakeKey(own.ID, []byte("m")),
	} {
		require.Eventually(t, func() bool {
			_ = operator.Split(f.ctx, key) // A repeat is refused, so the route decides.
			route, err := operator.Locate(f.ctx, key)
			return err == nil && string(route.Shard.StartKey) == string(key)
		}, testTimeout, pollInterval)
	}
	credentials, _ := f.createToken(client.RoleReadWrite, "own")

	readDirectory := &wire.Request{Operation: wire.Operation_OPERATION_DIRECTORY}
	presented := f.GetNodeCredentials()
	// The node's directory follows the splits with a delay. Each of the two keys ends one shard and starts another.
	require.Eventually(t, func() bool {
		return bytes.Count(f.sendWire(presented, readDirectory).Value, []byte("confidential")) == 4
	}, testTimeout, pollInterval)
	presented.Token = credentials.Token // A token takes precedence over the certificate.
	encoded, directory := f.sendWire(presented, readDirectory).Value, &wire.Directory{}
	require.NotContains(t, string(encoded), "confidential")
	require.NoError(t, directory.UnmarshalVT(encoded))
	require.Empty(t, directory.Nodes[0].DiskToken)
	routeCount := 0
	for _, route := range directory.Routes {
		for _, key := range []string{"a", "z"} {
			response := f.sendWire(presented, &wire.Request{
				Operation: wire.Operation_OPERATION_READ_TIMESTAMP, ShardId: route.Shard.ShardId, TenantId: uint64(own.ID), Key: []byte(key),
			})
			require.NotContains(t, response.String(), "confidential")
			if response.Route != nil {
				routeCount++
			}
		}
	}
	require.Positive(t, routeCount)

	// The client works from the clipped routes, across the tenant's two shards.
	tenant, err := f.connect(credentials).Tenant(f.ctx, "own")
	require.NoError(t, err)
	_, err = tenant.Put(f.ctx, []byte("z"), []byte("last"))
	require.NoError(t, err)
	snapshot, err := tenant.CreateSnapshot(f.ctx, time.Minute)
	require.NoError(t, err)
	var values []string
	for item, err := range tenant.Scan(f.ctx, client.ScanQuery{}) {
		require.NoError(t, err)
		values = append(values, string(item.Value))
	}
	require.Equal(t, []string{"own", "last"}, values)
	_, err = tenant.Watermark(f.ctx)
	require.NoError(t, err)
	location, err := tenant.Locate(f.ctx, []byte("z"))
	require.NoError(t, err)
	require.Contains(t, f.Endpoints(), location.Leader)
	require.NoError(t, tenant.DeleteSnapshot(f.ctx, snapshot.ID))
}

func TestTokenReachesNeitherSuccessorNorPredecessor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	node, first := f.Nodes[0], f.createTenant("own")
	firstCredentials, _ := f.createToken(client.RoleReadWrite, "own")
	beforeDeletion := f.admin.SessionTimestamp()
	location, err := f.admin.OpenTenant(first).Locate(f.ctx, []byte("k"))
	require.NoError(t, err)
	deletedAt, err := f.admin.DeleteTenant(f.ctx, "own", first.ID)
	require.NoError(t, err)
	second := f.createTenant("own")
	secondCredentials, _ := f.createToken(client.RoleReadWrite, "own")

	for _, request := range []string{
		"GET " + ownPath, "GET " + ownPath + "/keys/k", "GET " + ownPath + "/keys", "GET " + ownPath + "/history/k", "PUT " + ownPath + "/keys/k v",
		"POST " + ownPath + `/multi-get {"keys":["aw=="]}`, "POST " + ownPath + `/snapshots {"ttl":"1m"}`,
		fmt.Sprintf("GET %s/keys/k?at=%d", ownPath, f.admin.SessionTimestamp()),
	} {
		code, _ := f.sendHTTP(node, firstCredentials, request)
		require.Equal(t, "tenant_not_found", code, request)
	}
	readEarlier := fmt.Sprintf("GET %s/keys/k?at=%d", ownPath, beforeDeletion)
	code, _ := f.sendHTTP(node, secondCredentials, readEarlier)
	require.Equal(t, "tenant_not_found", code)
	code, _ = f.sendHTTP(node, firstCredentials, readEarlier)
	require.Equal(t, "ok", code, "a tenant's own history stays readable")

	firstClient := f.connect(firstCredentials)
	_, err = firstClient.Tenant(f.ctx, "own")
	require.ErrorIs(t, err, client.ErrTenantNotFound)
	_, err = firstClient.OpenTenant(second).Get(f.ctx, []byte("k"))
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = f.connect(secondCredentials).TenantAt(f.ctx, "own", beforeDeletion)
	require.ErrorIs(t, err, client.ErrTenantNotFound)

	for _, at := range []client.Timestamp{0, deletedAt} {
		request := &wire.Request{
			Operation: wire.Operation_OPERATION_GET, ShardId: location.ShardID, TenantId: uint64(first.ID), Key: []byte("k"), At: uint64(at), Resolved: true,
		}
		require.Equal(t, wire.Code_CODE_OK, f.sendWire(f.GetNodeCredentials(), request).Code, "the data is not purged yet")
		require.Equal(t, wire.Code_CODE_TENANT_NOT_FOUND, f.sendWire(firstCredentials, request).Code)
	}
}
