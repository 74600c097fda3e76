package security_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// requireDocument sends request to the first node, and decodes its successful response.
func requireDocument[T any](f *fixture, credentials clientauth.Credentials, request string) (document T) {
	code, body := f.sendHTTP(f.Nodes[0], credentials, request)
	require.Equal(f.t, "ok", code, "%s: %s", request, body)
	require.NoError(f.t, json.Unmarshal([]byte(body), &document))
	return document
}

func TestTokensAreManagedOverHTTPAndGRPC(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1, ExtraFlags: []string{"--log-level", "debug"}})
	own := f.createTenant("own")
	admin := f.GetNodeCredentials()
	service := pb.NewDriftproofClient(f.dial(admin))

	first := requireDocument[apijson.Token](f, admin, fmt.Sprintf(`POST /v1/tokens {"role":"read-only","tenant":"own","tenant_id":"%d","ttl":"1h","description":"d"}`, own.ID))
	require.Equal(t, apijson.Token{
		ID: 2<<32 | first.ID&(1<<32-1), Role: "read-only", Tenant: "own", TenantID: own.ID, Description: "d", CreatedAt: first.CreatedAt, ExpiresAt: first.CreatedAt.Add(time.Hour), Secret: first.Secret,
	}, first)
	second, err := service.CreateToken(f.ctx, &pb.CreateTokenRequest{Role: "write-all"})
	require.NoError(t, err)
	require.Zero(t, second.ExpiresAt)
	for _, secret := range []string{first.Secret, second.Token} {
		_, body := f.sendHTTP(f.Nodes[0], f.withToken(secret), "GET "+ownPath+"/keys/k")
		require.Equal(t, "own", body)
		require.NotContains(t, f.Nodes[0].ReadLogTail(), secret)
	}

	page := requireDocument[apijson.TokenPage](f, admin, "GET /v1/tokens?limit=2")
	first.Secret = ""
	require.Equal(t, []apijson.Token{first}, page.Tokens[1:])
	lastPage, err := service.ListTokens(f.ctx, &pb.ListTokensRequest{PageToken: page.NextPageToken})
	require.NoError(t, err)
	second.Token = ""
	require.EqualExportedValues(t, &pb.ListTokensResponse{Tokens: []*pb.Token{second}}, lastPage)

	for request, expected := range map[string]string{
		`POST /v1/tokens {}`: "the role is",
		`POST /v1/tokens {"role":"write-all","tenant":"own"}`:                 "cannot be limited to a tenant",
		`POST /v1/tokens {"role":"read-only"}`:                                "requires a tenant",
		`POST /v1/tokens {"role":"read-only","tenant":"own","tenant_id":"0"}`: "tenant_not_found",
		`POST /v1/tokens {"role":"read-only","tenant":"own","tenant_id":"9"}`: "tenant_not_found",
		`POST /v1/tokens {"role":"monitor","ttl":""}`:                         "expected a positive duration",
		`POST /v1/tokens {"role":"monitor","ttl":"0s"}`:                       "expected a positive duration",
		`POST /v1/tokens {"role":"monitor","ttl":"1us"}`:                      "expected 1 second to 10 years",
		`POST /v1/tokens {"role":"monitor","ttl":null}`:                       "is null",
		`GET /v1/tokens?page_token=x`:                                         "page_token is not",
	} {
		_, body := f.sendHTTP(f.Nodes[0], admin, request)
		require.Contains(t, body, expected, request)
	}
	require.Len(t, requireDocument[apijson.TokenPage](f, admin, "GET /v1/tokens").Tokens, 3)
}

func TestExpiryEndsOpenConnectionsAndWatches(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	own := f.createTenant("own")
	// The TTL is the deadline for opening the connections.
	secret, token, err := f.admin.CreateToken(f.ctx, client.TokenSpec{Role: client.RoleReadWrite, Tenant: "own", TTL: 15 * time.Second})
	require.NoError(t, err)
	credentials := f.withToken(secret)
	stream := f.openWatch(credentials, ownPath+"/watch", "{}")
	call, err := pb.NewDriftproofClient(f.dial(credentials)).Watch(f.ctx, &pb.WatchRequest{Tenant: "own"})
	require.NoError(t, err)
	_, err = call.Recv()
	require.NoError(t, err)
	tenant := f.connect(credentials).OpenTenant(own)
	_, err = tenant.Get(f.ctx, []byte("k"))
	require.NoError(t, err)

	for _, err = range tenant.Watch(f.ctx, client.WatchQuery{}) {
		if err != nil {
			break
		}
	}
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.ErrorContains(t, err, "expired at")
	// A worker reads the clock once for each cycle, so only the second put is certainly stamped after the refusal.
	f.putKey(own, "after")
	require.GreaterOrEqual(t, f.putKey(own, "after"), token.ExpiresAt.Add(-time.Millisecond), "the token was refused early")
	_, err = tenant.Put(f.ctx, []byte("k"), nil)
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.Equal(t, unauthenticated, stream.SkipResolved().Code)
	for err = nil; err == nil; {
		var response *pb.WatchResponse
		response, err = call.Recv()
		require.NotContains(t, response.String(), "after")
	}
	require.Equal(t, unauthenticated, classifyGRPC(err))
}

func TestNodeWithAWrongClockAcceptsNoExpiringToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	own := f.createTenant("own")
	secret, _, err := f.admin.CreateToken(f.ctx, client.TokenSpec{Role: client.RoleWriteAll, TTL: time.Hour})
	require.NoError(t, err)
	credentials, node := f.withToken(secret), f.Nodes[0]
	isAccepted := func() bool {
		code, _ := f.sendHTTP(node, credentials, "GET /absent")
		require.Contains(t, []string{"not_found", "unavailable"}, code)
		return code == "not_found"
	}
	harness.WaitUntil(t, "the node accepts the token", isAccepted)
	harness.SetClockOffset(t, node, -2*time.Hour)
	require.False(t, isAccepted(), "a clock that is behind could extend the token")
	tenant := f.connect(credentials).OpenTenant(own)
	harness.WaitUntil(t, "the other nodes serve the token", func() bool {
		_, err := tenant.Put(f.ctx, []byte("k"), nil)
		return err == nil
	})
	harness.SetClockOffset(t, node, 0)
	harness.WaitUntil(t, "the node accepts the token again", isAccepted)
}

func TestWriteAllTokenReleasesNoSnapshotOfAnAdministrator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	credentials, _ := f.createToken(client.RoleWriteAll, "")
	snapshot, err := f.admin.CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
	require.ErrorIs(t, f.connect(credentials).DeleteSnapshot(f.ctx, snapshot.ID), client.ErrPermissionDenied)
	code, _ := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf("DELETE /v1/snapshots/%d", snapshot.ID))
	require.Equal(t, denied, code)
}
