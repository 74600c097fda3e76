package faults

import (
	"context"
	"encoding/binary"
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

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
)

const (
	clientAddress = "client:1"
	serverAddress = "server:1"
)

// fixture is two nodes and an outside client on an in-memory network.
type fixture struct {
	// injector belongs to the node under test, and otherAddress to the other node.
	injector      *Injector
	otherAddress  string
	peer, outside endpoint
}

// endpoint reaches the serving node with both protocols.
type endpoint struct {
	*grpc.ClientConn
	dialer framing.Dialer
}

// runOnBothSides runs test in simulated time, with faults on the calling node and then on the serving node.
func runOnBothSides(t *testing.T, test func(*testing.T, fixture)) {
	for _, otherAddress := range []string{serverAddress, clientAddress} {
		t.Run("other node is "+otherAddress, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clientInjector, serverInjector := NewInjector(hlc.NewSystemClock()), NewInjector(hlc.NewSystemClock())
				listener := bufconn.Listen(1 << 20)
				streamServer := framing.NewServer(map[string]framing.Service{"echo": framingtest.AcceptAll(framingtest.Echo)}, serverInjector.WrapAccepted)
				server := grpc.NewServer(grpc.UnaryInterceptor(serverInjector.ServeUnary), streamServer.ShareListener(insecure.NewCredentials()))
				grpc_health_v1.RegisterHealthServer(server, health.NewServer())
				framingtest.Run(t, listener, streamServer, server)
				connect := func(dialer framing.Dialer, options ...grpc.DialOption) endpoint {
					dialer.Connect = func(context.Context, string) (net.Conn, error) { return listener.Dial() }
					connection, err := grpc.NewClient("passthrough:///"+serverAddress, append(options,
						grpc.WithTransportCredentials(insecure.NewCredentials()),
						grpc.WithContextDialer(dialer.Connect))...)
					require.NoError(t, err)
					t.Cleanup(func() { _ = connection.Close() })
					return endpoint{connection, dialer}
				}
				nodes := fixture{clientInjector, otherAddress, connect(clientInjector.NewDialer(clientAddress), clientInjector.DialOptions(clientAddress)...), connect(framing.Dialer{})}
				if otherAddress == clientAddress {
					nodes.injector = serverInjector
				}
				test(t, nodes)
			})
		})
	}
}

func callUnary(t *testing.T, connection endpoint) error {
	_, err := grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	return err
}

func openEchoStream(t *testing.T, connection endpoint) *framingtest.Stream {
	stream, err := framingtest.Open(t.Context(), t, connection.dialer, serverAddress, "echo")
	require.NoError(t, err)
	sendRange(stream, 0, 1)
	receiveRange(t, stream, 0, 1)
	return stream
}

func sendRange(stream *framingtest.Stream, start, end uint64) {
	for id := start; id < end; id++ {
		stream.SendFrame(binary.BigEndian.AppendUint64(nil, id))
	}
}

func receiveRange(t *testing.T, stream *framingtest.Stream, start, end uint64) {
	for id := start; id < end; id++ {
		frame, err := stream.ReadFrame(nil)
		require.NoError(t, err)
		require.Equal(t, id, binary.BigEndian.Uint64(frame))
	}
}

func TestBlockBreaksPeerTrafficOnly(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		peerStream, outsideStream := openEchoStream(t, nodes.peer), openEchoStream(t, nodes.outside)
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{"third:1"}}))
		sendRange(peerStream, 1, 2)
		receiveRange(t, peerStream, 1, 2)

		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{nodes.otherAddress}}))
		_, err := peerStream.ReadFrame(nil)
		require.Error(t, err, "an idle open stream breaks")
		require.Equal(t, codes.Unavailable, status.Code(callUnary(t, nodes.peer)))
		_, err = nodes.peer.dialer.Open(t.Context(), serverAddress, "echo")
		require.ErrorContains(t, err, "fault injection blocks traffic with "+nodes.otherAddress)

		require.NoError(t, callUnary(t, nodes.outside))
		sendRange(outsideStream, 1, 2)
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
		sendRange(stream, 1, 1000)
		receiveRange(t, stream, 1, 1000)
		require.Equal(t, 200*time.Millisecond, time.Since(start), "all messages share one simulated round trip")
		require.NoError(t, callUnary(t, nodes.peer))
		require.Equal(t, 400*time.Millisecond, time.Since(start))
		require.NoError(t, callUnary(t, nodes.outside))
		openEchoStream(t, nodes.outside)
		require.Equal(t, 400*time.Millisecond, time.Since(start), "outside clients are not delayed")

		sendRange(stream, 1000, 1010)
		synctest.Wait()
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(0))}))
		sendRange(stream, 1010, 1020)
		receiveRange(t, stream, 1000, 1020)
		start = time.Now()
		sendRange(stream, 1020, 1030)
		receiveRange(t, stream, 1020, 1030)
		require.Zero(t, time.Since(start))
	})
}

func TestSendDelayAppliesToOneDirection(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		require.NoError(t, nodes.injector.Apply(Settings{PeerSendDelayMS: new(int64(100))}))
		start := time.Now()
		stream := openEchoStream(t, nodes.peer)
		require.Equal(t, 100*time.Millisecond, time.Since(start))
		require.NoError(t, callUnary(t, nodes.peer))
		require.Equal(t, 200*time.Millisecond, time.Since(start))
		stream.Close()
		synctest.Wait()
		require.Empty(t, nodes.injector.exchanges)
	})
}

func TestBlockDiscardsDelayedMessages(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, nodes fixture) {
		stream := openEchoStream(t, nodes.peer)
		require.NoError(t, nodes.injector.Apply(Settings{PeerDelayMS: new(int64(100))}))
		sendRange(stream, 1, 10)
		synctest.Wait()
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{nodes.otherAddress}}))
		require.NoError(t, nodes.injector.Apply(Settings{BlockedPeers: &[]string{}}))
		_, err := stream.ReadFrame(nil)
		require.Error(t, err)
	})
}
