package batchconn

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const linkAddress = "node:1"

// simulatedLink is a client's link in the virtual time of synctest.
type simulatedLink struct {
	// roundTrip delays the dial and each write.
	roundTrip time.Duration
	// uplinkBytesPerSecond and downlinkBytesPerSecond apply to each connection, and are 0 for no limit.
	uplinkBytesPerSecond, downlinkBytesPerSecond int
	// isCut discards what the client writes.
	isCut atomic.Bool
}

type linkConnection struct {
	net.Conn
	link *simulatedLink
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c linkConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c linkConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if rate := c.link.downlinkBytesPerSecond; rate > 0 && err == nil {
		err = task.System{}.Sleep(c.ctx, time.Duration(byteCount)*time.Second/time.Duration(rate))
	}
	return byteCount, err
}

func (c linkConnection) Write(data []byte) (int, error) {
	const packetBytes = 4 << 10
	delay := c.link.roundTrip
	for packet := range slices.Chunk(data, packetBytes) {
		if rate := c.link.uplinkBytesPerSecond; rate > 0 {
			delay += time.Duration(len(packet)) * time.Second / time.Duration(rate)
		}
		err := c.ctx.Err()
		if delay > 0 { // With the race detector, a select on an expired timer in a synctest bubble can crash the Go runtime.
			err = task.System{}.Sleep(c.ctx, delay)
		}
		if err == nil && !c.link.isCut.Load() {
			_, err = c.Conn.Write(packet)
		}
		if err != nil {
			return 0, err
		}
		delay = 0
	}
	return len(data), nil
}

func (l *simulatedLink) startPool(t *testing.T, handler framing.Handler) *Pool {
	listener := bufconn.Listen(64 << 10)
	framingtest.Serve(t, listener, batchwire.ServiceName, handler)
	pool := NewPool(Config{Dialer: framing.Dialer{Connect: func(ctx context.Context, _ string) (net.Conn, error) {
		time.Sleep(l.roundTrip)
		connection, err := listener.DialContext(ctx)
		openContext, cancel := context.WithCancel(context.Background())
		return linkConnection{connection, l, openContext, cancel}, err
	}}})
	t.Cleanup(func() {
		pool.Close()
		time.Sleep(time.Minute) // Virtual time stops when the test returns, so the link's delays must end before.
	})
	return pool
}

// callWithRetry repeats a put of value for a minute, and returns the last error.
func callWithRetry(t *testing.T, pool *Pool, value []byte) (err error) {
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if _, err = pool.Call(t.Context(), linkAddress, newPut(value)); err == nil {
			break
		}
	}
	return err
}

func TestLargePutCompletesOverASlowUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := (&simulatedLink{uplinkBytesPerSecond: 512 << 10}).startPool(t, newDefaultHandler(echoValues))
		require.NoError(t, callWithRetry(t, pool, nil))
		for _, valueBytes := range []int{maxBatchBytes / 2, 4 << 20} {
			require.NoError(t, callWithRetry(t, pool, make([]byte, valueBytes)))
		}
	})
}

func TestStreamOpensWithARoundTripBelowTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := func(roundTrip time.Duration) error {
			return callWithRetry(t, (&simulatedLink{roundTrip: roundTrip}).startPool(t, newDefaultHandler(echoValues)), nil)
		}
		require.NoError(t, connect(800*time.Millisecond))
		require.NoError(t, connect(1500*time.Millisecond))
		require.NoError(t, connect(1900*time.Millisecond))
	})
}

func TestLargePutDoesNotDelayTheFailoverOfOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &simulatedLink{}
		pool := link.startPool(t, newDefaultHandler(echoValues))
		require.NoError(t, callWithRetry(t, pool, nil))
		link.isCut.Store(true)
		startCall(t.Context(), pool, linkAddress, newPut(make([]byte, 4<<20)))
		synctest.Wait()
		start := time.Now()
		_, err := pool.Call(t.Context(), linkAddress, newPut(nil))
		require.Error(t, err)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestLargePutLeavesASilentNodeWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, value := &simulatedLink{}, make([]byte, 4<<20)
		pool := link.startPool(t, newDefaultHandler(echoValues))
		require.NoError(t, callWithRetry(t, pool, value))
		link.isCut.Store(true)
		start := time.Now()
		_, err := pool.Call(t.Context(), linkAddress, newPut(value))
		require.ErrorContains(t, err, "no response for")
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

// startExhaustedPool returns a pool on whose node the holders, which are tenant IDs, take all the memory that they can, with puts that get no answer.
func startExhaustedPool(t *testing.T, holders ...uint64) *Pool {
	held := make(chan heldRequest, 64)
	handler := batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			if slices.Contains(holders, request.TenantId) {
				held <- heldRequest{request, respond}
			} else {
				respond(&wire.Response{Id: request.Id})
			}
		}
	}, admission.NewAccount(admission.MinCapacity), nil)

	holder := (&simulatedLink{}).startPool(t, handler)
	t.Cleanup(func() {
		for len(held) > 0 {
			put := <-held
			put.respond(&wire.Response{Id: put.request.Id})
		}
	})
	for _, tenant := range slices.Repeat(holders, 4) {
		put := newPut(make([]byte, 1<<20))
		put.TenantId = tenant
		startCall(t.Context(), holder, linkAddress, put)
	}
	time.Sleep(2 * wire.DefaultTimeout)
	require.NotEmpty(t, held)
	return (&simulatedLink{}).startPool(t, handler)
}

func TestSmallCallDoesNotWaitBehindLargeOnesThatWaitForMemory(t *testing.T) {
	// Tenant 1 waits for its own share, and then for the whole budget.
	for _, holders := range [][]uint64{{1}, {2, 3, 4}} {
		synctest.Test(t, func(t *testing.T) {
			pool := startExhaustedPool(t, holders...)
			require.NoError(t, callWithRetry(t, pool, nil))
			waiting := newPut(make([]byte, 1<<20))
			waiting.TenantId = 1
			result := startCall(t.Context(), pool, linkAddress, waiting)
			synctest.Wait()
			start := time.Now()
			require.NoError(t, callWithRetry(t, pool, nil))
			require.Less(t, time.Since(start), time.Second)
			require.Empty(t, result, "the large put does not wait")
		})
	}
}

func TestOneTenantCannotHoldAllMemoryForLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response, err := startExhaustedPool(t, 1).Call(t.Context(), linkAddress, newPut(make([]byte, 1<<20)))
		require.NoError(t, err)
		require.NoError(t, response.Err())
	})
}
