package security_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestNodeBoundsTheTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	location, err := f.admin.OpenTenant(tenant).Locate(f.ctx, []byte("k"))
	require.NoError(t, err)
	for _, distance := range []time.Duration{time.Hour, 55 * time.Second} {
		response := f.sendWire(credentials, &wire.Request{
			Operation: wire.Operation_OPERATION_GET, ShardId: location.ShardID, TenantId: uint64(tenant.ID), Key: []byte("k"),
			At: uint64(tenant.CreatedAt.Add(distance)), TimeoutMs: math.MaxUint32,
		})
		require.Equal(t, wire.Code_CODE_FUTURE_TIMESTAMP, response.Code, distance)
	}
}

// The body of the put ends only after the revocation, so the node has authorized its header before.
func TestHTTPRequestIsAuthorizedAgainAfterItsBody(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("own")
	credentials, id := f.createToken(client.RoleReadWrite, "own")
	connection, err := tls.Dial("tcp", f.Nodes[0].HTTPAddress, credentials.TLS)
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	exchangeText := func(text string) (statusCode int) {
		_, err := io.WriteString(connection, text)
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusContinue, exchangeText(fmt.Sprintf(
		"PUT %s/keys/k HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", ownPath, credentials.Token)))
	f.revokeUntilConfirmed(id)
	require.Equal(t, http.StatusUnauthorized, exchangeText("v"))
	stored, err := f.admin.OpenTenant(tenant).Get(f.ctx, []byte("k"))
	require.NoError(t, err)
	require.Equal(t, "own", string(stored.Value))
}

func TestAdminRevokesItsOwnToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	viaClient, id := f.createToken(client.RoleAdmin, "")
	_, err := f.connect(viaClient).RevokeTokenAndConfirm(f.ctx, id)
	require.NoError(t, err)
	viaHTTP, id := f.createToken(client.RoleAdmin, "")
	code, body := f.sendHTTP(f.Nodes[0], viaHTTP, fmt.Sprint("DELETE /v1/tokens/", id))
	require.Equal(t, "ok", code, body)
}
