package faults

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	clientAddress = "client:1"
	serverAddress = "server:1"
)

type echoServer struct{ wire.UnimplementedShardsServer }

func (echoServer) Stream(stream wire.Shards_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = stream.Send(&wire.ResponseBatch{Responses: []*wire.Response{{Id: batch.Requests[0].Id}}})
		}
		if err != nil {
			return err
		}
	}
}

// fixture is two nodes and an outside client on an in-memory network.
type fixture struct {
	// injector belongs to the node under test, and otherAddress to the other node.
	injector      *Injector
	otherAddress  string
	peer, outside *grpc.ClientConn
}

// runOnBothSides runs test in simulated time, with faults on the calling node and then on the serving node.
func runOnBothSides(t *testing.T, test func(*testing.T, fixture)) {
	for _, otherAddress := range []string{serverAddress, clientAddress} {
		t.Run("other node is "+otherAddress, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clientInjector, serverInjector := NewInjector(hlc.NewSystemClock()), NewInjector(hlc.NewSystemClock())
				listener := bufconn.Listen(1 << 20)
				server := grpc.NewServer(serverInjector.ServerOptions()...)
				wire.RegisterShardsServer(server, echoServer{})
				grpc_health_v1.RegisterHealthServer(server, health.NewServer())
				go func() { _ = server.Serve(listener) }()
				defer server.Stop()
				connect := func(options ...grpc.DialOption) *grpc.ClientConn {
					connection, err := grpc.NewClient("passthrough:///"+serverAddress, append(options,
						grpc.WithTransportCredentials(insecure.NewCredentials()),
						grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))...)
					require.NoError(t, err)
					t.Cleanup(func() { _ = connection.Close() })
					return connection
				}
				nodes := fixture{clientInjector, otherAddress, connect(clientInjector.DialOptions(clientAddress)...), connect()}
				if otherAddress == clientAddress {
					nodes.injector = serverInjector
				}
				test(t, nodes)
			})
		})
	}
}

func callUnary(t *testing.T, connection *grpc.ClientConn) error {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	return err
}

func openEchoStream(t *testing.T, connection *grpc.ClientConn) wire.Shards_StreamClient {
	stream, err := wire.NewShardsClient(connection).Stream(t.Context())
	require.NoError(t, err)
	sendRange(t, stream, 0, 1)
	receiveRange(t, stream, 0, 1)
	return stream
}

func sendRange(t *testing.T, stream wire.Shards_StreamClient, start, end uint64) {
	reused := &wire.RequestBatch{Requests: []*wire.Request{{}}}
	for id := start; id < end; id++ {
		reused.Requests[0].Id = id
		require.NoError(t, stream.Send(reused))
	}
}

func receiveRange(t *testing.T, stream wire.Shards_StreamClient, start, end uint64) {
	for id := start; id < end; id++ {
		batch, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, id, batch.Responses[0].Id)
	}
}

func TestBlockBreaksPeerTrafficOnly(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		peerStream, outsideStream := openEchoStream(t, nodes.peer), openEchoStream(t, nodes.outside)
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{"third:1"}}))
		sendRange(t, peerStream, 1, 2)
		receiveRange(t, peerStream, 1, 2)

		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{nodes.otherAddress}}))
		_, err := peerStream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err), "an idle open stream breaks: %v", err)
		require.Equal(t, codes.Unavailable, status.Code(callUnary(t, nodes.peer)))
		if peerStream, err = wire.NewShardsClient(nodes.peer).Stream(t.Context()); err == nil {
			_, err = peerStream.Recv()
		}
		require.ErrorContains(t, err, "fault injection blocks traffic with "+nodes.otherAddress)

		require.NoError(t, callUnary(t, nodes.outside))
		sendRange(t, outsideStream, 1, 2)
		receiveRange(t, outsideStream, 1, 2)

		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{}}))
		require.NoError(t, callUnary(t, nodes.peer))
		openEchoStream(t, nodes.peer)
	})
}

func TestDelayPipelinesAndKeepsOrder(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		stream := openEchoStream(t, nodes.peer)
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(100))}))
		start := time.Now()
		sendRange(t, stream, 1, 1000)
		receiveRange(t, stream, 1, 1000)
		require.Equal(t, 200*time.Millisecond, time.Since(start), "all messages share one simulated round trip")
		require.NoError(t, callUnary(t, nodes.peer))
		require.Equal(t, 400*time.Millisecond, time.Since(start))
		require.NoError(t, callUnary(t, nodes.outside))
		openEchoStream(t, nodes.outside)
		require.Equal(t, 400*time.Millisecond, time.Since(start), "outside clients are not delayed")

		sendRange(t, stream, 1000, 1010)
		synctest.Wait()
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(0))}))
		sendRange(t, stream, 1010, 1020)
		receiveRange(t, stream, 1000, 1020)
		start = time.Now()
		sendRange(t, stream, 1020, 1030)
		receiveRange(t, stream, 1020, 1030)
		require.Zero(t, time.Since(start))
	})
}

func TestDelayedMessagesPrecedeEndOfStream(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(100))}))
		stream := openEchoStream(t, nodes.peer)
		sendRange(t, stream, 1, 10)
		require.NoError(t, stream.CloseSend())
		receiveRange(t, stream, 1, 10)
		_, err := stream.Recv()
		require.Equal(t, io.EOF, err)
		synctest.Wait()
		require.Empty(t, nodes.injector.exchanges)
	})
}

func TestBlockDiscardsDelayedMessages(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		stream := openEchoStream(t, nodes.peer)
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(100))}))
		sendRange(t, stream, 1, 10)
		synctest.Wait()
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{nodes.otherAddress}}))
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{}}))
		_, err := stream.Recv()
		require.Equal(t, codes.Unavailable, status.Code(err))
	})
}
