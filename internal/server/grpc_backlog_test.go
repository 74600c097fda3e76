package server

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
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

// acceptCaller returns both ends of a connection of owner.
func acceptCaller(t *testing.T, owner string) (caller *peer.Peer, client net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	accepted, err := connlimit.New([connlimit.ClassCount]int{1, 1, 1}).WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	require.NoError(t, connlimit.FindConnection(accepted.LocalAddr()).BeginRequest(connlimit.Client, owner))
	return &peer.Peer{Addr: accepted.RemoteAddr(), LocalAddr: accepted.LocalAddr()}, client
}

// newFullBacklog returns a share of 8 MiB that the connections of owner have used up, and one of those.
func newFullBacklog(t *testing.T, owner string) (backlog *responseBacklog, slow *peer.Peer) {
	backlog = newResponseBacklog(8 << 20)
	for range 32 {
		slow, _ = acceptCaller(t, owner)
		t.Cleanup(backlog.addResponse(slow, 256<<10))
	}
	return backlog, slow
}

func TestSlowConnectionsLeaveBacklogToAFastOneOfTheirOwner(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		backlog, _ := newFullBacklog(t, "a")
		fast, _ := acceptCaller(t, "a")
		defer backlog.addResponse(fast, 128<<10)()
		err = backlog.checkCapacity(peer.NewContext(t.Context(), fast))
	})
	require.NoError(knownissue.ExpectFailure(t), err)
}

func TestSlowConnectionsOfOneTenantLeaveBacklogToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog, slow := newFullBacklog(t, "a")
		fast, _ := acceptCaller(t, "b")
		for range 3 { // These exceed the guarantee unless each sent response is removed.
			remove := backlog.addResponse(fast, 512<<10)
			require.NoError(t, backlog.checkCapacity(peer.NewContext(t.Context(), fast)))
			require.ErrorContains(t, backlog.checkCapacity(peer.NewContext(t.Context(), slow)), "overloaded")
			remove()
		}
		defer backlog.addResponse(fast, 1<<20+1)()
		require.ErrorContains(t, backlog.checkCapacity(peer.NewContext(t.Context(), fast)), "overloaded")
	})
}

func TestConnectionWithABacklogStaysOpenWhileItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, client := acceptCaller(t, "a")
		connection := connlimit.FindConnection(caller.LocalAddr)
		defer newResponseBacklog(8<<20).addResponse(caller, 4<<20)()
		sendFrames := func(frameBytes int) error {
			frame := make([]byte, frameBytes)
			for range 30 {
				time.Sleep(transferTimeout / 10)
				if _, err := connection.Write(frame); err != nil {
					return err
				}
				_, err := io.ReadFull(client, frame)
				require.NoError(t, err)
			}
			return nil
		}
		const dataFrameBytes, pingFrameBytes = 16 << 10, 17
		require.NoError(t, sendFrames(dataFrameBytes))
		require.ErrorIs(t, sendFrames(pingFrameBytes), net.ErrClosed)
	})
}
