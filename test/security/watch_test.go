package security_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

func (f *fixture) openWatch(credentials clientauth.Credentials, path, body string) *harness.WatchStream {
	response, err := credentials.SendHTTP(f.ctx, "POST", f.Nodes[0].HTTPAddress, path, strings.NewReader(body)) //nolint:bodyclose // ReadHTTPWatch closes it.
	return harness.ReadHTTPWatch(f.t, response, err)
}

func (f *fixture) putKey(tenant client.TenantInfo, key string) client.Timestamp {
	timestamp, err := f.admin.OpenTenant(tenant).Put(f.ctx, []byte(key), []byte("v"))
	require.NoError(f.t, err)
	return timestamp
}

func TestRevocationEndsAWatchOnEveryInterface(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	own, other := f.createTenant("own"), f.createTenant("other")
	credentials, id := f.createToken(client.RoleReadOnly, "own")
	stream := f.openWatch(credentials, ownPath+"/watch", `{"hold": "1m"}`)
	call, err := pb.NewDriftproofClient(f.dial(credentials)).Watch(f.ctx, &pb.WatchRequest{Tenant: "own"})
	require.NoError(t, err)
	_, err = call.Recv()
	require.NoError(t, err)

	var keys []string
	var watchErr error
	for event, err := range f.connect(credentials).OpenTenant(own).Watch(f.ctx, client.WatchQuery{}) {
		if watchErr = err; event.Type == client.EventResolved && keys == nil {
			keys = []string{}
			f.putKey(other, "foreign")
			f.putKey(own, "before")
			require.Equal(t, "before", string(stream.SkipResolved().Key))
		} else if event.Type == client.EventPut {
			keys = append(keys, string(event.Key))
			_, err := f.admin.RevokeTokenAndConfirm(f.ctx, id)
			require.NoError(t, err)
			f.putKey(own, "after")
		}
	}
	require.ErrorIs(t, watchErr, client.ErrUnauthenticated)
	require.Equal(t, []string{"before"}, keys)
	require.Equal(t, unauthenticated, stream.SkipResolved().Code)
	stream.RequireEnd()
	for err == nil {
		var response *pb.WatchResponse
		response, err = call.Recv()
		require.NotContains(t, response.String(), "after")
	}
	require.Equal(t, unauthenticated, classifyGRPC(err), err)
}

func TestOnlyReadAllWatchesAllTenantsAndSeesNoToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	own := f.createTenant("own")
	tenantToken, _ := f.createToken(client.RoleReadWrite, "own")
	readAll, _ := f.createToken(client.RoleReadAll, "")
	var types []client.EventType
	for event, err := range f.connect(readAll).Watch(f.ctx, client.WatchQuery{WithInitialScan: true}) {
		require.NoError(t, err)
		if event.Type != client.EventResolved {
			types = append(types, event.Type)
		} else if event.Timestamp != 0 {
			break
		}
	}
	require.ElementsMatch(t, []client.EventType{client.EventTenantCreated, client.EventPut}, types, "the tenant and its one key")

	cursor := f.openWatch(readAll, "/v1/watch", "{}").Cursor
	for _, query := range []client.WatchQuery{{}, {Since: own.CreatedAt}, {Cursor: cursor}} {
		for _, err := range f.connect(tenantToken).Watch(f.ctx, query) {
			require.ErrorIs(t, err, client.ErrPermissionDenied)
		}
	}
	call, err := pb.NewDriftproofClient(f.dial(tenantToken)).Watch(f.ctx, &pb.WatchRequest{AllTenants: true})
	require.NoError(t, err)
	_, err = call.Recv()
	require.Equal(t, denied, classifyGRPC(err))

	sendPoll := func(credentials clientauth.Credentials, tenant keyspace.TenantID, key, end string, spansTenants bool) string {
		return classifyCode(f.sendWire(credentials, &wire.Request{
			Operation: wire.Operation_OPERATION_POLL, TenantId: uint64(tenant), Key: []byte(key), EndKey: []byte(end), Poll: &wire.Poll{SpansTenants: spansTenants},
		}).Code.Name())
	}
	require.Equal(t, denied, sendPoll(tenantToken, own.ID, "", "", true))
	require.Equal(t, denied, sendPoll(tenantToken, keyspace.CatalogTenant, "tenant/", "tenant0", false))
	require.Equal(t, permitted, sendPoll(readAll, keyspace.CatalogTenant, "tenant/", "tenant0", false))
	for _, bounds := range [][2]string{{"tenant/", ""}, {"", "tenant0"}, {keyspace.TokenLogPrefix, "b"}, {"tenant/", "tenant1"}} {
		for _, spansTenants := range []bool{false, true} {
			require.Equal(t, denied, sendPoll(readAll, keyspace.CatalogTenant, bounds[0], bounds[1], spansTenants), bounds)
		}
	}
}

func TestTenantTokenWatchesNoOtherTenantOfItsName(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	first := f.createTenant("own")
	firstToken, _ := f.createToken(client.RoleReadOnly, "own")
	stream := f.openWatch(firstToken, ownPath+"/watch", "{}")
	f.putKey(first, "first")
	_, err := f.admin.DeleteTenant(f.ctx, "own", first.ID)
	require.NoError(t, err)
	second := f.createTenant("own")
	secondToken, _ := f.createToken(client.RoleReadOnly, "own")
	f.putKey(second, "second")
	firstCursor := stream.Cursor
	require.Equal(t, "first", string(stream.SkipResolved().Key))
	require.Equal(t, "tenant_deleted", stream.SkipResolved().Type)
	stream.RequireEnd()

	stream = f.openWatch(secondToken, ownPath+"/watch", fmt.Sprintf(`{"since": "%d"}`, first.CreatedAt))
	for event := (harness.WatchEvent{}); string(event.Key) != "second"; {
		event = stream.SkipResolved()
		require.EqualValues(t, second.ID, event.TenantID)
	}
	for cursor, credentials := range map[string]clientauth.Credentials{firstCursor: secondToken, stream.Cursor: firstToken} {
		code, _ := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf(`POST %s/watch {"cursor":%q}`, ownPath, cursor))
		require.Equal(t, "history_changed", code)
	}
	code, _ := f.sendHTTP(f.Nodes[0], firstToken, "POST "+ownPath+"/watch {}")
	require.Equal(t, "tenant_not_found", code)
}

func TestRevocationEndsAWatchOfAllTenants(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	own := f.createTenant("own")
	credentials, id := f.createToken(client.RoleReadAll, "")
	stream := f.openWatch(credentials, "/v1/watch", "{}")
	_, err := f.admin.RevokeTokenAndConfirm(f.ctx, id)
	require.NoError(t, err)
	f.putKey(own, "after")
	require.Equal(t, unauthenticated, stream.SkipResolved().Code)
	stream.RequireEnd()
}

func TestRefusedHoldNamesTheLimitOfATenantToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	code, body := f.sendHTTP(f.Nodes[0], credentials, "POST "+ownPath+`/watch {"hold": "134h24m1s"}`)
	require.Equal(t, "invalid_argument", code)
	require.Contains(t, body, "hold must be at most 134h24m0s")
	stream := f.openWatch(credentials, ownPath+"/watch", `{"hold": "134h24m", "initial_scan": true}`)
	require.Equal(t, "k", string(stream.SkipResolved().Key))
}
