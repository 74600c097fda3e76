package proxies

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/driftproof/driftproof/test/harness"
)

// Stop fails if the health watch, which never ends by itself, delays the exit until the timeout for requests.
//
//nolint:bodyclose // dialNode closes each body.
func TestStopCompletesASlowUploadAndEndsAHealthWatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	stopping := f.Nodes[0]
	connection, err := grpc.NewClient(stopping.Address, f.credentials.DialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	watch, err := healthpb.NewHealthClient(connection).Watch(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)

	exchange := f.dialNode(t)
	interim, err := exchange("PUT " + keysPath + "key HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + f.credentials.Token +
		"\r\nContent-Length: 5\r\nExpect: 100-continue\r\n\r\n")
	require.NoError(t, err)
	require.Equal(t, http.StatusContinue, interim.StatusCode)

	stopped := make(chan error, 1)
	go func() { stopped <- stopping.Stop() }()
	harness.WaitUntil(t, "the node refuses connections", func() bool {
		probe, err := net.Dial("tcp", stopping.HTTPAddress)
		return err != nil || probe.Close() != nil
	})
	time.Sleep(2 * time.Second)
	final, err := exchange("value")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, final.StatusCode)
	require.True(t, final.Close)
	require.NoError(t, <-stopped)
}
