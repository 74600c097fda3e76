package proxies

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/node"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	workersPerRoute = 2
	putInterval     = 10 * time.Millisecond
)

// putFunction writes one key once. A nil result means that the cluster acknowledged it.
type putFunction func(ctx context.Context, key string) error

// newHTTPPut tries the next of baseURLs only after a refused connection, which has carried no request.
func (f *fixture) newHTTPPut(disablesKeepAlives bool, baseURLs ...string) putFunction {
	httpClient := f.newHTTPClient(disablesKeepAlives)
	return func(ctx context.Context, key string) (err error) {
		for offset := range baseURLs {
			var result response
			url := baseURLs[(int(key[len(key)-1])+offset)%len(baseURLs)] + keysPath + key
			if result, err = f.sendRequest(ctx, httpClient, http.MethodPut, url, "value"); err == nil && result.status != http.StatusOK {
				return fmt.Errorf("status %d: %.200s", result.status, result.body)
			} else if !errors.Is(err, syscall.ECONNREFUSED) {
				break
			}
		}
		return err
	}
}

// newGRPCPut has no retry policy, so gRPC repeats only the calls that no server has accepted.
func (f *fixture) newGRPCPut(transport credentials.TransportCredentials, addresses ...string) putFunction {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	builder := manual.NewBuilderWithScheme("nodes")
	builder.InitialState(state)
	connection, err := grpc.NewClient("nodes:///localhost", grpc.WithResolvers(builder), grpc.WithTransportCredentials(transport),
		grpc.WithDefaultServiceConfig(`{"loadBalancingConfig": [{"round_robin": {}}]}`))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return func(ctx context.Context, key string) error {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+f.credentials.Token)
		_, err := pb.NewDriftproofClient(connection).Put(ctx, &pb.PutRequest{Tenant: tenantName, Key: []byte(key), Value: []byte("value")})
		return err
	}
}

// requireNoFailedPut runs operation beside puts on every route to the cluster.
func (f *fixture) requireNoFailedPut(operation func()) {
	t, haproxy, nginx := f.t, f.startHAProxy(), f.startNginx()
	var nodeURLs []string
	for _, listed := range f.Nodes {
		nodeURLs = append(nodeURLs, "https://"+listed.HTTPAddress)
	}
	routes := map[string]putFunction{
		"direct-http":            f.newHTTPPut(false, nodeURLs...),
		"direct-http-no-pooling": f.newHTTPPut(true, nodeURLs...),
		"direct-grpc":            f.newGRPCPut(credentials.NewTLS(f.credentials.TLS), f.Endpoints()...),
		"haproxy-http":           f.newHTTPPut(false, haproxy.httpURL),
		"haproxy-grpc":           f.newGRPCPut(insecure.NewCredentials(), haproxy.grpcAddress),
		"nginx-http":             f.newHTTPPut(false, nginx.httpURL),
		"nginx-grpc":             f.newGRPCPut(insecure.NewCredentials(), nginx.grpcAddress),
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	running, stop := context.WithCancel(t.Context())
	defer stop()
	for name, put := range routes {
		require.NoError(t, put(t.Context(), "first"), name)
		for worker := range workersPerRoute {
			workers.Go(func() {
				var failures []error
				putCount := 0
				for ; running.Err() == nil; putCount++ {
					if err := put(t.Context(), fmt.Sprintf("%s-%d-%d", name, worker, putCount)); err != nil {
						failures = append(failures, err)
					}
					time.Sleep(putInterval)
				}
				t.Logf("%s: %d of %d puts failed", name, len(failures), putCount)
				assert.Positive(t, putCount, name)
				assert.NoError(t, errors.Join(failures[:min(len(failures), 3)]...), name)
			})
		}
	}
	operation()
}

// defaultDelayFlag overrides the delay of 0 that a local cluster has.
var defaultDelayFlag = "--shutdown-delay=" + node.DefaultShutdownDelay.String()

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, defaultDelayFlag)
	f.requireNoFailedPut(func() {
		for _, restarted := range f.Nodes {
			require.NoError(t, restarted.Stop())
			harness.RestartNodes(t, f.Cluster, restarted)
		}
	})
}

func TestDecommissionFailsNoRequest(t *testing.T) {
	t.Parallel()
	f := startFixture(t, defaultDelayFlag)
	removed := f.Nodes[0]
	f.requireNoFailedPut(func() {
		_, err := f.AddNode(t.Context())
		require.NoError(t, err)
		output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "cluster", "decommission", removed.Address,
			"--endpoints", strings.Join(f.Endpoints(), ","), "--cert-dir", f.Security.CertDirectory).CombinedOutput()
		require.NoError(t, err, "%s", output)
		harness.WaitUntil(t, "the decommissioned node exits", func() bool { return !removed.IsRunning() })
		time.Sleep(time.Second)
	})
}
