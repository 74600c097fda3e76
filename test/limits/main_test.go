// Package limits_test checks that no client exhausts the descriptors or the memory of real node processes.
package limits_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestMain(m *testing.M) {
	if os.Getenv(floodVariable) == "" {
		clustertest.Main(m)
	} else if err := runFlood(); err != nil {
		panic(err)
	}
}

func makeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func connectClient(t *testing.T, cluster *localcluster.Cluster, credentials clientauth.Credentials) *client.Client {
	connection, err := client.Connect(makeContext(t), cluster.Endpoints(), client.WithTLS(credentials.TLS), client.WithToken(credentials.Token))
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// sendHTTP uses a new connection, and returns the status and the length of the response's body.
func sendHTTP(ctx context.Context, credentials clientauth.Credentials, node *localcluster.Node, method, path string, body []byte) (status int, byteCount int64, err error) {
	response, err := credentials.SendHTTP(ctx, method, node.HTTPAddress, path, bytes.NewReader(body))
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	byteCount, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, byteCount, err
}
