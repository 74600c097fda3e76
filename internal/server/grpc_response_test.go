package server

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/wire"
)

// windowValueCaller gives the key "window" a small value whose response exceeds a stream's flow-control window.
type windowValueCaller struct{}

func (windowValueCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if string(request.Key) == "window" {
		return &wire.Response{Timestamp: 2, VersionTimestamp: 1 << 60, Value: make([]byte, windowBytes-12)}, nil
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func dialSlowConnection(t *testing.T, target string) *grpc.ClientConn {
	connection, err := grpc.NewClient(target, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(windowBytes))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startUnreadCall returns once the response is queued or refused.
func startUnreadCall(ctx context.Context, t *testing.T, connection *grpc.ClientConn, method string, request any) {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method)
	require.NoError(t, err)
	_ = stream.SendMsg(request) // It fails if the call is already refused.
	_, _ = stream.Header()
}

func newGet(key string) *pb.GetRequest { return &pb.GetRequest{Tenant: "t", Key: []byte(key)} }

func TestSlowConnectionsLeaveMemoryToAFastOneOfTheirOwner(t *testing.T) {
	config := newCallerConfig(windowValueCaller{})
	config.Account = admission.NewAccount(admission.MinCapacity)
	fast := serveGRPC(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var slow []*grpc.ClientConn
	for range 32 {
		slow = append(slow, dialSlowConnection(t, fast.Target()))
	}
	for range 32 {
		for _, connection := range slow {
			startUnreadCall(ctx, t, connection, pb.Driftproof_Get_FullMethodName, newGet("window"))
		}
	}
	_, err := pb.NewDriftproofClient(slow[0]).Get(t.Context(), newGet("window"))
	require.ErrorContains(t, err, "overloaded")
	for range 300 { // These exceed the share unless each sent response is released.
		_, err := pb.NewDriftproofClient(fast).Get(t.Context(), newGet("window"))
		require.NoError(t, err)
	}
	require.Zero(t, config.Account.GetWaitCount(), "the responses must be small")
	cancel()
	admissiontest.RequireReleased(t, config.Account)
}

// gRPC frees no buffer of a response whose call is canceled just as it is queued.
func TestCanceledCallsHoldNoMemory(t *testing.T) {
	config := newCallerConfig(windowValueCaller{})
	api := pb.NewDriftproofClient(serveGRPC(t, config))
	var callers sync.WaitGroup
	for _, key := range []string{"small", "window", "window", "large"} {
		callers.Go(func() {
			for index := range 1000 {
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(time.Duration(index)*time.Microsecond, cancel)
				_, _ = api.Get(ctx, newGet(key))
			}
		})
	}
	callers.Wait()
	admissiontest.RequireReleased(t, config.Account)
}

func TestStalledGRPCReaderLosesItsMemoryToAWaiter(t *testing.T) {
	t.Parallel()
	config := newLargeValueConfig()
	config.Account = admission.NewAccount(8 << 20)
	other := serveGRPC(t, config)
	startUnreadCall(t.Context(), t, dialSlowConnection(t, other.Target()), pb.Driftproof_Get_FullMethodName, newGet("large"))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := pb.NewDriftproofClient(other).Get(ctx, newGet("large"))
	require.NoError(t, err)
	require.EqualValues(t, 1, config.Account.GetWaitCount())
}
