//go:build linux && !race

package knownissues_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// makePutCall returns a call that overwrites the keys of tenants at putsPerSecond in all.
func makePutCall(tenants []*client.Tenant, putsPerSecond rate.Limit, valueBytes int) func(context.Context, int) {
	limiter, value := rate.NewLimiter(putsPerSecond, 100), makeRandomBytes(valueBytes)
	return func(ctx context.Context, _ int) {
		if limiter.Wait(ctx) == nil {
			_, _ = tenants[rand.IntN(len(tenants))].Put(ctx, fmt.Append(nil, rand.IntN(4)), value)
		}
	}
}

func TestDiskStallStopsNoOtherNodeAtTheMinimumOfOpenFiles(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFixture(t, localcluster.Config{ShardCount: 1, DescriptorLimit: 512})
	harness.SetDiskStall(t, time.Hour, f.Nodes[2])
	for _, node := range f.Nodes[:2] {
		t.Cleanup(node.HoldIdleConnections(t.Context(), f.GetNodeCredentials(), 512))
	}
	value := makeRandomBytes(1 << 20)
	hasExited := func() bool { return !f.Nodes[0].IsRunning() || !f.Nodes[1].IsRunning() }
	var putCount atomic.Int64
	runCallers(makeContext(t, 3*time.Minute), 4, func(ctx context.Context, _ int) {
		if _, err := f.tenant.Put(ctx, fmt.Append(nil, rand.IntN(1000)), value); err == nil {
			putCount.Add(1)
		}
		_, _ = f.tenant.Get(ctx, fmt.Append(nil, rand.IntN(1000)))
	}, func() bool { return hasExited() || putCount.Load() > 1500 })
	require.NotContains(t, f.Nodes[0].ReadLogTail()+f.Nodes[1].ReadLogTail(), "too many open files")
	require.Greater(t, putCount.Load(), int64(1500), "the log has not reached its largest size")
}

func TestTenantTokenCannotBlockControlRequests(t *testing.T) {
	skipUnlessHeavy(t)
	f := startFixture(t, localcluster.Config{NodeCount: 1, IsSecure: true, Memory: "2GiB"})
	dialer := f.createReadOnlyCredentials().NewDialer()
	resolve := wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ResolveTenant{ResolveTenant: &wire.ResolveTenantRequest{Name: "acme"}}})
	isOverloaded := false
	runCallers(makeContext(t, 30*time.Second), 68, func(ctx context.Context, _ int) {
		batch, after := &wire.RequestBatch{}, uint64(client.TimestampFromTime(time.Now().Add(4*time.Second)))
		for id := range uint64(1000) {
			batch.Requests = append(batch.Requests, &wire.Request{Id: id + 1, Operation: wire.Operation_OPERATION_CONTROL, Value: resolve, After: after, TimeoutMs: 60_000})
		}
		if stream, err := framingtest.Open(ctx, t, dialer, f.Nodes[0].Address, batchwire.ServiceName); err == nil {
			defer stream.Close()
			stream.SendFrame(wire.Marshal(batch))
		}
		time.Sleep(time.Second)
	}, func() bool {
		response, err := f.GetNodeCredentials().SendHTTP(t.Context(), http.MethodGet, f.Nodes[0].HTTPAddress, "/v1/status?timeout=200ms", nil)
		require.NoError(t, err)
		defer response.Body.Close()
		isOverloaded = response.StatusCode == http.StatusTooManyRequests
		return isOverloaded
	})
	require.False(t, isOverloaded, "the administrator's status request is refused as overloaded")
}

func TestHandshakesWithoutATokenLeaveHalfTheThroughput(t *testing.T) {
	skipUnlessHeavy(t)
	t.Setenv("GOMAXPROCS", "1")
	f := startFixture(t, securedNode)
	dialer := tls.Dialer{Config: f.loadAnonymousCredentials().TLS}
	countPuts := func(handshakerCount int) int64 {
		var putCount atomic.Int64
		runCallers(makeContext(t, 5*time.Second), 1+handshakerCount, func(ctx context.Context, callerIndex int) {
			if callerIndex > 0 {
				if connection, err := dialer.DialContext(ctx, "tcp", f.Nodes[0].HTTPAddress); err == nil {
					_ = connection.Close()
				}
			} else if _, err := f.tenant.Put(ctx, []byte("key"), []byte("value")); err == nil {
				putCount.Add(1)
			}
		}, nil)
		return putCount.Load()
	}
	baseline := countPuts(0)
	require.GreaterOrEqual(t, countPuts(256), baseline/2)
}

func TestCatchUpAfterADiskStallStaysWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	const memoryMiB = 512
	f := startFixture(t, localcluster.Config{ShardCount: 256, Memory: fmt.Sprint(memoryMiB, "MiB")})
	put := makePutCall(f.createTenants(256), 2000, 16<<10)
	harness.SetDiskStall(t, 25*time.Second, f.Nodes[2])
	runCallers(makeContext(t, 40*time.Second), 128, put, nil)
	require.LessOrEqual(t, f.readPeakMiB(), memoryMiB*11/10)
}

func TestLargestBatchesStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	for name, writeCount := range map[string]int{"largest accepted": 7, "largest valid": 10} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, localcluster.Config{})
			write := `{"key":"a2V5","value":"` + strings.Repeat("AAAA", 1<<20) + `"}`
			body := `{"writes":[` + strings.Repeat(write+",", writeCount-1) + write + `]}`
			peakMiB := f.measurePeakMiB(16, func(ctx context.Context, _ int) {
				harness.Request{Method: http.MethodPost, Path: "/v1/tenants/acme/write-batch", Body: body}.Send(ctx, f.Nodes[0])
			})
			require.LessOrEqual(t, peakMiB, maxResidentMiB)
		})
	}
}

func TestLargestGRPCBatchesStayWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	const maxAcceptedCount, maxValidCount = 7, 15
	for name, writeCount := range map[string]int{"largest accepted": maxAcceptedCount, "largest valid": maxValidCount} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, localcluster.Config{Retention: 5 * time.Second, GCInterval: time.Second}) // The default retention would keep over 50 GB.
			connection, err := grpc.NewClient(f.Nodes[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
			require.NoError(t, err)
			defer connection.Close()
			var writes []*pb.Write
			for index := range maxValidCount {
				writes = append(writes, &pb.Write{Key: fmt.Append(nil, index), Value: makeRandomBytes(4 << 20)})
			}
			sendBatch := func(ctx context.Context, length int) error {
				_, err := pb.NewDriftproofClient(connection).WriteBatch(ctx, &pb.WriteBatchRequest{Tenant: "acme", Writes: writes[:length]})
				return err
			}
			require.ErrorContains(t, sendBatch(t.Context(), maxAcceptedCount+1), "this node's --memory limits one to")
			require.NoError(t, sendBatch(t.Context(), maxAcceptedCount))
			var servedCount atomic.Int64
			runCallers(makeContext(t, 5*time.Minute), 16, func(ctx context.Context, _ int) {
				if sendBatch(ctx, writeCount) == nil {
					servedCount.Add(1)
				}
			}, func() bool { return f.readPeakMiB() > maxResidentMiB })
			t.Logf("the peak is %d MiB after %d batches", f.readPeakMiB(), servedCount.Load())
			require.Equal(t, writeCount == maxAcceptedCount, servedCount.Load() > 0, "whether a batch was served")
			require.LessOrEqual(t, f.readPeakMiB(), maxResidentMiB)
		})
	}
}

// startNodeWithLongBounds returns one node whose descriptors exceed 64 MiB.
func startNodeWithLongBounds(t *testing.T) *fixture {
	f := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 32, Memory: "2GiB"})
	splits, ctx := errgroup.WithContext(makeContext(t, 8*time.Minute))
	for _, tenant := range f.createTenants(32) {
		splits.Go(func() (err error) {
			for index := 0; index < 265 && err == nil; index++ {
				_, err = tenant.SplitShard(ctx, fmt.Appendf(nil, "%04096d", index))
			}
			return err
		})
	}
	require.NoError(t, splits.Wait())
	return f
}

func TestNodeWithDescriptorsAbove64MiBReportsAndAnswersARebuild(t *testing.T) {
	skipUnlessHeavy(t)
	f, ctx := startNodeWithLongBounds(t), makeContext(t, 5*time.Minute)
	// The cluster grows only once the first node's --join names the second.
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	_, err := f.AddNode(canceled)
	require.ErrorIs(t, err, context.Canceled)
	command := f.Nodes[0].Command
	command[slices.Index(command, "--join")+1] += "," + f.Nodes[1].Address
	f.Nodes[1].Kill()
	require.NoError(t, f.Nodes[0].Restart())
	require.Eventually(t, func() bool {
		status, err := f.Nodes[0].GetStatus(ctx)
		return err == nil && status.ShardCount > 32*265 && status.UnavailableShardCount == 0
	}, 2*time.Minute, time.Second, "the controller accepts no report")
	require.NoError(t, f.Nodes[1].Restart())
	require.Eventually(t, func() bool {
		status, err := f.admin.Status(ctx)
		return err == nil && len(status.Nodes) == 2
	}, time.Minute, time.Second, "the second node has not joined")
	third, err := f.AddNode(ctx)
	require.NoError(t, err)
	third.Kill()
	// A node's request to itself has no size limit, so the second node coordinates.
	coordinator, err := client.Connect(ctx, []string{f.Nodes[1].Address})
	require.NoError(t, err)
	defer coordinator.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(ctx, 55*time.Second)
		defer cancel()
		_, err := coordinator.PlanRebuild(ctx, 3)
		assert.NoError(t, err)
	}, time.Minute, time.Second)
}

func TestClientConnectsWithADirectoryAbove64MiB(t *testing.T) {
	skipUnlessHeavy(t)
	f := startNodeWithLongBounds(t)
	connection, err := client.Connect(makeContext(t, 10*time.Second), f.Endpoints())
	require.NoError(t, err)
	defer connection.Close()
	shards, err := connection.ListShards(makeContext(t, time.Minute))
	require.NoError(t, err)
	require.Greater(t, len(shards), 32*265)
}

func TestNodeWith4000ShardsCatchesUpWithin30Seconds(t *testing.T) {
	skipUnlessHeavy(t)
	t.Setenv("GOMAXPROCS", "2")
	f := startFixture(t, localcluster.Config{ShardCount: 4000, Memory: "512MiB"})
	put := makePutCall(f.createTenants(4000), 1500, 4<<10)
	f.Nodes[2].Kill()
	runCallers(makeContext(t, 25*time.Second), 128, put, nil)
	require.NoError(t, f.Nodes[2].Restart())
	isReplicated, restartedAt := false, time.Now()
	runCallers(makeContext(t, 30*time.Second), 128, put, func() bool {
		time.Sleep(time.Second)
		status, err := f.Nodes[0].GetStatus(t.Context())
		isReplicated = err == nil && status.UnderReplicatedShardCount == 0
		return isReplicated
	})
	require.True(t, isReplicated, "shards are under-replicated 30 s after the restart")
	t.Logf("the node has caught up after %v", time.Since(restartedAt))
}
