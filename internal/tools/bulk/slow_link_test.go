package bulk

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/test/bufconn"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	jobTimeout     = 30 * time.Second
	packetBytes    = 4 << 10
	valueBytes     = 16 << 10
	usagePageCount = 50
	burstDuration  = 600 * time.Millisecond
)

// linkFixture is a job whose client reaches one fake node over a limited link, in the virtual time of synctest.
type linkFixture struct {
	Job
	tenant *client.Tenant
	// A rate of 0 is no limit.
	uplinkBytesPerSecond, downlinkBytesPerSecond atomic.Int64
	putCount, responseDelay                      atomic.Int64
	isUnavailable, isDroppingRequests, isEmpty   atomic.Bool
	usageLimiter                                 *rate.Limiter
	// downlinkGap follows each burstDuration of the downlink, as if other nodes' bytes were ahead in its buffer.
	downlinkGap atomic.Int64
	// lacksBulkWrites makes the client send single puts, as it does before cluster version 4.
	lacksBulkWrites atomic.Bool
	// intercept, if set, answers each request for which it does not return nil.
	intercept atomic.Pointer[func(*wire.Request) *wire.Response]
}

type limitedConnection struct {
	net.Conn
	fixture *linkFixture
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c limitedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c limitedConnection) delayPacket(byteCount int, bytesPerSecond *atomic.Int64) {
	if limit := bytesPerSecond.Load(); limit > 0 {
		_ = task.System{}.Sleep(c.ctx, time.Duration(byteCount)*time.Second/time.Duration(limit)) // The closed connection reports the error.
	}
}

func (c limitedConnection) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, packetBytes) {
		c.delayPacket(len(packet), &c.fixture.uplinkBytesPerSecond)
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c limitedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	c.delayPacket(byteCount, &c.fixture.downlinkBytesPerSecond)
	if gap := time.Duration(c.fixture.downlinkGap.Load()); gap > 0 {
		_ = task.System{}.Sleep(c.ctx, gap-time.Duration(time.Now().UnixNano())%(gap+burstDuration))
	}
	return byteCount, err
}

func startLinkFixture(t *testing.T) *linkFixture {
	const address = "node:1"
	f, span, listener := &linkFixture{usageLimiter: rate.NewLimiter(1, 1)}, keyspace.FullSpan(), bufconn.Listen(64<<10)
	route := &wire.Route{LeaderNodeId: 1, Term: 1, Shard: &wire.Descriptor{
		ShardId: 1, Generation: 1, StartKey: span.Start, EndKey: span.End, Replicas: []*wire.Replica{{NodeId: 1}},
	}}
	directory, err := (&wire.Directory{Nodes: []*wire.Node{{Id: 1, Address: address}}, Routes: []*wire.Route{route}}).MarshalVT()
	require.NoError(t, err)
	framingtest.Serve(t, listener, batchwire.ServiceName, batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			if intercept := f.intercept.Load(); intercept != nil {
				if response := (*intercept)(request); response != nil {
					respond(response.WithID(request.Id))
					continue
				}
			}
			response := &wire.Response{Id: request.Id, Timestamp: 1}
			switch operation := request.Operation; {
			case operation == wire.Operation_OPERATION_DIRECTORY:
				response.Value = directory
			case operation == wire.Operation_OPERATION_READ_TIMESTAMP:
				response.AcceptsBulkWrites, response.Route = !f.lacksBulkWrites.Load(), route
			case f.isDroppingRequests.Load():
				continue
			case f.isUnavailable.Load():
				response.Code = wire.Code_CODE_UNAVAILABLE
			case operation == wire.Operation_OPERATION_PUT:
				f.putCount.Add(1)
			case operation == wire.Operation_OPERATION_BULK_WRITE:
				response.ItemCount = uint64(len(request.Steps))
				f.putCount.Add(int64(len(request.Steps)))
			case request.UsageOnly && !f.usageLimiter.Allow():
				response.Code = wire.Code_CODE_OVERLOADED
			case request.UsageOnly:
				response.ItemCount = 1
				if len(request.Key)+1 < usagePageCount {
					response.ResumeKey = append(slices.Clone(request.Key), 'k')
				}
			case operation == wire.Operation_OPERATION_SCAN && !f.isEmpty.Load():
				response.Items = []*wire.Item{{Key: []byte("key"), Value: make([]byte, 1<<20)}}
			}
			if delay := time.Duration(f.responseDelay.Load()); delay > 0 {
				time.AfterFunc(delay, func() { respond(response) })
				continue
			}
			respond(response)
		}
	}, admission.NewAccount(1<<30), nil))
	cluster, err := client.Connect(t.Context(), []string{address}, client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		connection, err := listener.DialContext(ctx)
		openContext, cancel := context.WithCancel(context.Background())
		return limitedConnection{connection, f, openContext, cancel}, err
	}))
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Close()
		time.Sleep(time.Minute) // The link's delays must end before virtual time stops.
	})
	f.Job = Job{Cluster: cluster, Timeout: jobTimeout, Progress: &Progress{}}
	f.tenant = cluster.OpenTenant(client.TenantInfo{ID: 2, Name: "acme"})
	return f
}

// runWithBothWriteOperations runs test with bulk writes and with single puts.
func runWithBothWriteOperations(t *testing.T, test func(*testing.T, *linkFixture)) {
	for name, lacksBulkWrites := range map[string]bool{"bulk writes": false, "single puts": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startLinkFixture(t)
				f.lacksBulkWrites.Store(lacksBulkWrites)
				test(t, f)
			})
		})
	}
}

func (f *linkFixture) writeValues(ctx context.Context, count int) error {
	writer, value := f.StartWriter(ctx, f.tenant, WriteOptions{}), make([]byte, valueBytes)
	for index := range count {
		if writer.Submit(Write{Key: fmt.Append(nil, index), Value: value}) != nil {
			break
		}
	}
	return writer.Close()
}

func (f *linkFixture) readConcurrentPages(ctx context.Context) error {
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			_, err := f.ReadPages(ctx, f.tenant, client.ScanQuery{}, []client.ReadOption{client.At(1)}, func([]client.Item) error { return nil })
			return err
		})
	}
	return group.Wait()
}

// simulateRenewal shares the link as the renewal of a snapshot or a reservation does.
func (f *linkFixture) simulateRenewal(ctx context.Context) error {
	return f.Call(ctx, func(ctx context.Context) error {
		_, err := f.tenant.Delete(ctx, []byte("key"))
		return err
	})
}

func TestWritesCompleteOverASlowUplink(t *testing.T) {
	runWithBothWriteOperations(t, func(t *testing.T, f *linkFixture) {
		f.uplinkBytesPerSecond.Store(100 << 10)
		var writes errgroup.Group
		writes.Go(func() error { return f.writeValues(t.Context(), 512) })
		time.Sleep(20 * time.Second)
		err := f.simulateRenewal(t.Context())
		require.NoError(t, writes.Wait())
		require.NoError(t, err)
	})
}

func TestWritesCompleteAfterTheUplinkSlows(t *testing.T) {
	runWithBothWriteOperations(t, func(t *testing.T, f *linkFixture) {
		const writeCount = 2048
		for _, bytesPerSecond := range []int64{100 << 20, 100 << 10} {
			f.uplinkBytesPerSecond.Store(bytesPerSecond)
			require.NoError(t, f.writeValues(t.Context(), writeCount))
		}
		require.EqualValues(t, 2*writeCount, f.putCount.Load(), "no write is sent twice")
	})
}

func TestPagesCompleteOverASlowDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		f.downlinkBytesPerSecond.Store(100 << 10)
		require.NoError(t, f.readConcurrentPages(t.Context()))
		require.EqualValues(t, 16, f.Progress.GetTotals().RecordCount)
	})
}

func TestPagesCompleteAfterTheDownlinkSlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		for _, bytesPerSecond := range []int64{100 << 20, 100 << 10} {
			f.downlinkBytesPerSecond.Store(bytesPerSecond)
			require.NoError(t, f.readConcurrentPages(t.Context()))
		}
	})
}

// A page arrives this slowly if the window has grown on small pages, and connections to many nodes then share the link.
func TestArrivingPageOutlastsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		f.Timeout = 4 * time.Second
		f.downlinkBytesPerSecond.Store(100 << 10)
		page, err := f.fetchPage(t.Context(), f.tenant, client.ScanQuery{}, []client.ReadOption{client.At(1)})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
	})
}

// growWindow reads empty pages until the job admits concurrent full ones.
func (f *linkFixture) growWindow(t *testing.T) {
	f.isEmpty.Store(true)
	f.responseDelay.Store(int64(time.Millisecond)) // The reads overlap.
	for range 2 {
		require.NoError(t, f.readConcurrentPages(t.Context()))
	}
	f.isEmpty.Store(false)
}

func readPagesInBursts(t *testing.T, gap time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		f.downlinkBytesPerSecond.Store(200 << 10)
		f.growWindow(t)
		f.downlinkGap.Store(int64(gap))
		err = f.readConcurrentPages(t.Context())
	})
	return err
}

func TestPagesCompleteAfterAGapFailsTheirFirstAttempts(t *testing.T) {
	require.NoError(t, readPagesInBursts(t, 1200*time.Millisecond))
}

func TestPagesCompleteWithGapsOfSeveralSeconds(t *testing.T) {
	require.NoError(t, readPagesInBursts(t, 10*time.Second))
}

func TestRenewalPassesFullPagesThatFollowEmptyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		f.downlinkBytesPerSecond.Store(100 << 10)
		f.growWindow(t)
		var reads errgroup.Group
		reads.Go(func() error { return f.readConcurrentPages(t.Context()) })
		time.Sleep(time.Second)
		require.NoError(t, f.simulateRenewal(t.Context()))
		require.NoError(t, reads.Wait())
	})
}

func TestFirstWriteOutlastsTheAttemptTimeout(t *testing.T) {
	runWithBothWriteOperations(t, func(t *testing.T, f *linkFixture) {
		startedAt := time.Now()
		f.Timeout = 170 * time.Second
		f.uplinkBytesPerSecond.Store(16 << 10)
		writer := f.StartWriter(t.Context(), f.tenant, WriteOptions{})
		f.responseDelay.Store(int64(time.Second))
		require.NoError(t, writer.Submit(Write{Key: []byte("key"), Value: make([]byte, 1<<20)}))
		require.NoError(t, writer.Close())
		require.Greater(t, time.Since(startedAt), wire.MaxAttemptTimeout)
		require.EqualValues(t, 1, f.putCount.Load())
	})
}

func TestTransfersFailIfTheNodeAnswersOnlyPings(t *testing.T) {
	runWithBothWriteOperations(t, func(t *testing.T, f *linkFixture) {
		startedAt := time.Now()
		f.isDroppingRequests.Store(true)
		require.ErrorIs(t, f.writeValues(t.Context(), 16), client.ErrOutcomeUnknown)
		require.Less(t, time.Since(startedAt), jobTimeout+time.Second)
	})
}

func TestTransfersWithoutProgressFail(t *testing.T) {
	runWithBothWriteOperations(t, func(t *testing.T, f *linkFixture) {
		startedAt := time.Now()
		f.Timeout = time.Second
		f.isUnavailable.Store(true)
		require.ErrorIs(t, f.readConcurrentPages(t.Context()), client.ErrUnavailable)
		require.LessOrEqual(t, time.Since(startedAt), 2*f.Timeout)
		startedAt = time.Now()
		require.ErrorIs(t, f.writeValues(t.Context(), 16), client.ErrUnavailable)
		require.LessOrEqual(t, time.Since(startedAt), f.Timeout)
	})
}

func TestUsageContinuesWhileTheRateLimitAdmitsPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startLinkFixture(t)
		f.Timeout += time.Millisecond // No retry coincides with the deadline in virtual time.
		var usage client.Usage
		readUsage := func(ctx context.Context) (err error) {
			usage, err = f.tenant.GetUsage(ctx, client.At(1))
			return err
		}
		require.NoError(t, f.CallWithoutDeadline(t.Context(), readUsage))
		require.EqualValues(t, usagePageCount, usage.KeyCount)
		f.usageLimiter.SetBurst(0)
		startedAt := time.Now()
		require.ErrorIs(t, f.CallWithoutDeadline(t.Context(), readUsage), client.ErrOverloaded)
		require.InDelta(t, jobTimeout.Seconds(), time.Since(startedAt).Seconds(), 1)
	})
}
