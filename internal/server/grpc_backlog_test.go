package server

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/membudget"
	"github.com/driftproof/driftproof/internal/wire"
)

// windowValueCaller gives the key "window" a small value that exceeds a stream's flow-control window.
type windowValueCaller struct{}

func (windowValueCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if string(request.Key) == "window" {
		return &wire.Response{Timestamp: 2, Value: make([]byte, 68<<10)}, nil
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func TestUnsentSmallResponsesLimitOnlyTheirConnection(t *testing.T) {
	config := newCallerConfig(windowValueCaller{})
	config.Budget = membudget.New(1 << 20)
	other := serveGRPC(t, config)
	slow, err := grpc.NewClient(other.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer slow.Close()
	getValue := func(connection *grpc.ClientConn, key string) error {
		_, err := pb.NewDriftproofClient(connection).Get(t.Context(), &pb.GetRequest{Tenant: "t", Key: []byte(key)})
		return err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 32 {
		stream, err := slow.NewStream(ctx, &grpc.StreamDesc{}, pb.Driftproof_Get_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&pb.GetRequest{Tenant: "t", Key: []byte("window")}))
		_, _ = stream.Header() // It returns once the response is queued or refused.
	}
	require.ErrorContains(t, getValue(slow, "small"), "overloaded: the connection has")
	for range 300 { // These exceed the share unless each sent response is removed.
		require.NoError(t, getValue(other, "small"))
		require.NoError(t, getValue(other, "window"))
	}
	cancel()
	require.Eventually(t, func() bool { return getValue(slow, "window") == nil }, transferTimeout/2, time.Millisecond)
}

func TestFullBacklogKeepsTheResponseOfAWriteAndEndsAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog, caller := newResponseBacklog(1<<20), &peer.Peer{Addr: &net.TCPAddr{}}
		ctx, remove := peer.NewContext(t.Context(), caller), backlog.addResponse(caller, 1<<20)
		_, err := backlog.encodeResponse(ctx, &pb.GetResponse{})
		require.ErrorContains(t, err, "overloaded")
		_, err = backlog.encodeResponse(ctx, &pb.WriteResponse{})
		require.NoError(t, err)
		time.Sleep(2 * transferTimeout)
		require.NoError(t, backlog.checkCapacity(ctx))
		remove()
		require.Zero(t, backlog.totalBytes)
	})
}
