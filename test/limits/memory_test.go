//go:build linux && !race

package limits_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	memoryMiB   = 256
	callerCount = 128
	// Each tenant is in a shard of its own, and has keyCount keys. A batch or multi-get covers them all.
	tenantCount, keyCount = 3, 4
)

var (
	loadDuration = flag.Duration("load-duration", 2*time.Second, "how long the callers of each memory scenario run")
	valueBytes   = flag.Int("value-bytes", client.MaxValueBytes, "the value size of the memory scenarios")
)

// memoryFixture sends all gRPC and HTTP requests to the first node.
type memoryFixture struct {
	*localcluster.Cluster
	t     *testing.T
	keys  [][]byte
	value []byte
	// These are the JSON bodies for all of keys.
	batchBody, multiGetBody []byte
}

// caller has connections of its own.
type caller struct {
	*memoryFixture
	tenant *client.Tenant
	name   string
	key    []byte
	grpc   *grpc.ClientConn
}

func startMemoryFixture(t *testing.T) (*memoryFixture, []*caller) {
	f := &memoryFixture{t: t, value: make([]byte, *valueBytes)}
	f.Cluster = clustertest.Start(t, localcluster.Config{Memory: fmt.Sprint(memoryMiB, "MiB")})
	_, _ = rand.Read(f.value) // It never fails.
	var writes []map[string][]byte
	for index := range keyCount {
		f.keys = append(f.keys, fmt.Append(nil, index))
		writes = append(writes, map[string][]byte{"key": f.keys[index], "value": f.value})
	}
	var err error
	f.batchBody, err = json.Marshal(map[string]any{"writes": writes})
	require.NoError(t, err)
	f.multiGetBody, err = json.Marshal(map[string]any{"keys": f.keys})
	require.NoError(t, err)

	callers := make([]*caller, callerCount)
	for index := range callers {
		c := &caller{memoryFixture: f, name: fmt.Sprint("tenant-", index%tenantCount), key: f.keys[index%keyCount]}
		connection := connectClient(t, f.Cluster, clientauth.Credentials{})
		openTenant := connection.Tenant
		if index < tenantCount {
			openTenant = connection.CreateTenant
		}
		c.tenant, err = openTenant(makeContext(t), c.name)
		require.NoError(t, err)
		if index < tenantCount*keyCount {
			require.NoError(t, c.putWithClient(makeContext(t)))
		}
		c.grpc, err = grpc.NewClient(f.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}), grpc.MaxCallRecvMsgSize(wire.MaxMessageBytes)))
		require.NoError(t, err)
		t.Cleanup(func() { _ = c.grpc.Close() })
		callers[index] = c
	}
	return f, callers
}

func (c *caller) putWithClient(ctx context.Context) error {
	_, err := c.tenant.Put(ctx, c.key, c.value)
	return err
}

func (c *caller) getWithClient(ctx context.Context) error {
	result, err := c.tenant.Get(ctx, c.key)
	assert.True(c.t, err != nil || string(result.Value) == string(c.value), "the value is wrong")
	return err
}

func (c *caller) multiGetWithClient(ctx context.Context) error {
	_, err := c.tenant.MultiGet(ctx, c.keys)
	return err
}

func (c *caller) writeBatchWithClient(ctx context.Context) error {
	var writes []client.Write
	for _, key := range c.keys {
		writes = append(writes, client.Write{Key: key, Value: c.value})
	}
	results, err := c.tenant.WriteBatch(ctx, writes)
	for _, result := range results {
		err = errors.Join(err, result.Err)
	}
	return err
}

// stallStream asks every node for a page of every shard, because it cannot read a redirect.
func (c *caller) stallStream(ctx context.Context) error {
	batch := &wire.RequestBatch{}
	for shard := range uint64(8) {
		batch.Requests = append(batch.Requests, &wire.Request{
			Id: shard + 1, ShardId: shard, Operation: wire.Operation_OPERATION_SCAN, TenantId: uint64(c.tenant.Info().ID), TimeoutMs: 5000,
		})
	}
	for _, node := range c.Nodes {
		stream, err := framingtest.Open(c.t.Context(), c.t, framing.Dialer{}, node.Address, batchwire.ServiceName)
		if !assert.NoError(c.t, err) {
			return err
		}
		stream.SendMessage(c.t, batch)
	}
	<-ctx.Done()
	return ctx.Err()
}

func (c *caller) putWithGRPC(ctx context.Context) error {
	return c.grpc.Invoke(ctx, pb.Driftproof_Put_FullMethodName, &pb.PutRequest{Tenant: c.name, Key: c.key, Value: c.value}, &pb.WriteResponse{})
}

func (c *caller) getWithGRPC(ctx context.Context) error {
	response, err := pb.NewDriftproofClient(c.grpc).Get(ctx, &pb.GetRequest{Tenant: c.name, Key: c.key})
	assert.True(c.t, err != nil || string(response.Value) == string(c.value), "the value is wrong")
	return err
}

func (c *caller) multiGetWithGRPC(ctx context.Context) error {
	return c.grpc.Invoke(ctx, pb.Driftproof_MultiGet_FullMethodName, &pb.MultiGetRequest{Tenant: c.name, Keys: c.keys}, &pb.MultiGetResponse{})
}

func (c *caller) writeBatchWithGRPC(ctx context.Context) error {
	request := &pb.WriteBatchRequest{Tenant: c.name}
	for _, key := range c.keys {
		request.Writes = append(request.Writes, &pb.Write{Key: key, Value: c.value})
	}
	return c.grpc.Invoke(ctx, pb.Driftproof_WriteBatch_FullMethodName, request, &pb.WriteBatchResponse{})
}

func (c *caller) stallGRPC(ctx context.Context) error {
	stream, err := c.grpc.NewStream(c.t.Context(), &grpc.StreamDesc{}, pb.Driftproof_Scan_FullMethodName)
	if assert.NoError(c.t, err) && assert.NoError(c.t, stream.SendMsg(&pb.ScanRequest{Tenant: c.name})) {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (c *caller) callHTTP(ctx context.Context, method, path string, body []byte) error {
	status, _, err := sendHTTP(ctx, clientauth.Credentials{}, c.Nodes[0], method, "/v1/tenants/"+c.name+path, body)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("the status is %d", status)
	}
	return err
}

func (c *caller) putWithHTTP(ctx context.Context) error {
	return c.callHTTP(ctx, http.MethodPut, "/keys/"+string(c.key), c.value)
}

func (c *caller) getWithHTTP(ctx context.Context) error {
	return c.callHTTP(ctx, http.MethodGet, "/keys/"+string(c.key), nil)
}

func (c *caller) multiGetWithHTTP(ctx context.Context) error {
	return c.callHTTP(ctx, http.MethodPost, "/multi-get", c.multiGetBody)
}

func (c *caller) writeBatchWithHTTP(ctx context.Context) error {
	return c.callHTTP(ctx, http.MethodPost, "/write-batch", c.batchBody)
}

func (c *caller) stallHTTP(ctx context.Context) error {
	connection, err := net.Dial("tcp", c.Nodes[0].HTTPAddress)
	if !assert.NoError(c.t, err) {
		return err
	}
	c.t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "GET /v1/tenants/%s/keys HTTP/1.1\r\nHost: localhost\r\n\r\n", c.name)
	assert.NoError(c.t, err)
	<-ctx.Done()
	return ctx.Err()
}

func readPeakMemoryMiB(t *testing.T, node *localcluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

func TestLargeValuesStayWithinTheMemorySetting(t *testing.T) {
	for _, scenario := range []struct {
		name string
		call func(*caller, context.Context) error
	}{
		{"client/put", (*caller).putWithClient}, {"client/get", (*caller).getWithClient}, {"client/multi-get", (*caller).multiGetWithClient},
		{"client/batch", (*caller).writeBatchWithClient}, {"client/stalled-scan", (*caller).stallStream},
		{"grpc/put", (*caller).putWithGRPC}, {"grpc/get", (*caller).getWithGRPC}, {"grpc/multi-get", (*caller).multiGetWithGRPC},
		{"grpc/batch", (*caller).writeBatchWithGRPC}, {"grpc/stalled-scan", (*caller).stallGRPC},
		{"http/put", (*caller).putWithHTTP}, {"http/get", (*caller).getWithHTTP}, {"http/multi-get", (*caller).multiGetWithHTTP},
		{"http/batch", (*caller).writeBatchWithHTTP}, {"http/stalled-scan", (*caller).stallHTTP},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f, callers := startMemoryFixture(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(*loadDuration, cancel).Stop()
			var running sync.WaitGroup
			var successCount, failureCount atomic.Int64
			for _, c := range callers {
				running.Go(func() {
					for ctx.Err() == nil {
						if scenario.call(c, ctx) == nil {
							successCount.Add(1)
						} else if ctx.Err() == nil {
							failureCount.Add(1)
							time.Sleep(100 * time.Millisecond)
						}
					}
				})
			}
			running.Wait()
			// Stalled readers are still connected, and must not keep the memory from other callers.
			for _, call := range []func(context.Context) error{callers[0].multiGetWithClient, callers[1].multiGetWithGRPC, callers[2].multiGetWithHTTP} {
				assert.NoError(t, localcluster.PollUntilNil(makeContext(t), call))
			}
			var peaks []int
			for _, node := range f.Nodes {
				peaks = append(peaks, readPeakMemoryMiB(t, node))
				assert.LessOrEqual(t, peaks[len(peaks)-1], memoryMiB*11/10, "peak resident MiB of %s", node.Name)
			}
			t.Logf("%s: peak resident MiB %d; %d calls succeeded and %d failed", scenario.name, peaks, successCount.Load(), failureCount.Load())
		})
	}
}
