package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 2 * time.Millisecond
)

// testNode is a Transport behind real servers. Its handler echoes calls.
type testNode struct {
	*Transport
	net.Listener
	stopServers func()
	service     Service
	// peerAddress is the address of every other node.
	peerAddress atomic.Value
	frames      chan []byte
	lastSender  atomic.Uint64

	// acceptedCount omits a connection that carried no byte, as the spare attempt of a slow dial does.
	acceptedCount, openCount atomic.Int64
}

func startNode(t testing.TB, config Config) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &testNode{Listener: listener, frames: make(chan []byte)}
	config.Handler, config.Logger = node, slog.New(slog.DiscardHandler)
	config.CheckAddress = func(keyspace.NodeID, string) error { return nil }
	config.ResolveAddress = func(keyspace.NodeID) (string, bool) {
		address, ok := node.peerAddress.Load().(string)
		return address, ok
	}
	node.Transport = New(config)
	streamServer := framing.NewServer(map[string]framing.Service{ServiceName: node.service.AcceptStream}, nil)
	grpcServer := grpc.NewServer(append(ServerOptions(), streamServer.ShareListener(insecure.NewCredentials()))...)
	node.service.Register(grpcServer)
	node.service.Attach(node.Transport)
	node.stopServers = framingtest.Run(t, node, streamServer, grpcServer)
	t.Cleanup(node.Transport.Close)
	return node
}

func startPair(t testing.TB) (source, destination *testNode) {
	source, destination = startNode(t, Config{Self: 1}), startNode(t, Config{Self: 2})
	source.peerAddress.Store(destination.Addr().String())
	return source, destination
}

// startBlockablePair is startPair with streams that outlast a blocked receiver.
func startBlockablePair(t testing.TB) (source, destination *testNode) {
	source, destination = startNode(t, Config{Self: 1, StallTimeout: time.Hour}), startNode(t, Config{Self: 2, StallTimeout: time.Hour})
	source.peerAddress.Store(destination.Addr().String())
	return source, destination
}

func (n *testNode) Close() error { return n.Listener.Close() }

func (n *testNode) Accept() (net.Conn, error) {
	accepted, err := n.Listener.Accept()
	if err != nil {
		return nil, err
	}
	n.openCount.Add(1)
	return &countedConnection{accepted, sync.OnceFunc(func() { n.acceptedCount.Add(1) }), sync.OnceFunc(func() { n.openCount.Add(-1) })}, nil
}

type countedConnection struct {
	net.Conn
	onReceive, onClose func()
}

func (c *countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.onReceive()
	}
	return count, err
}

func (c *countedConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

// HandleFrame blocks until the test receives the frame, which lets a test congest one stream.
func (n *testNode) HandleFrame(from keyspace.NodeID, frame []byte) {
	n.lastSender.Store(uint64(from))
	select {
	case n.frames <- frame:
	case <-n.ctx.Done():
	}
}

func (n *testNode) HandleCall(_ context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	if len(payload) == 0 {
		return nil, wire.Errorf(wire.Code_CODE_OVERLOADED, "refused node %d", from)
	}
	return payload, nil
}

func (n *testNode) receiveFrame(t testing.TB) []byte {
	select {
	case frame := <-n.frames:
		return frame
	case <-time.After(testTimeout):
		t.Fatalf("no frame arrived within %s", testTimeout)
		return nil
	}
}

// sendUntilDelivered sends frames to node 2 until destination receives one.
func (n *testNode) sendUntilDelivered(t testing.TB, destination *testNode) {
	require.Eventually(t, func() bool {
		n.Send(2, []byte("probe"))
		select {
		case <-destination.frames:
			return true
		default:
			return false
		}
	}, testTimeout, pollInterval)
}

// The receiver is blocked during the sends, and most frames do not fit in the socket buffers.
func TestFramesArriveInOrderAndBatched(t *testing.T) {
	source, destination := startBlockablePair(t)
	const frameCount = 20_000
	for index := range uint32(frameCount) {
		source.Send(2, append(binary.BigEndian.AppendUint32(nil, index), make([]byte, 2<<10)...))
	}
	for index := range uint32(frameCount) {
		require.Equal(t, index, binary.BigEndian.Uint32(destination.receiveFrame(t)))
	}
	require.EqualValues(t, 1, destination.lastSender.Load())
	require.EqualValues(t, 1, destination.acceptedCount.Load(), "unused classes are not dialed")
	require.Less(t, source.Stats().MessagesSent, uint64(frameCount/2))
}

func TestReplyUsesTheStreamThatThePeerOpened(t *testing.T) {
	for _, ids := range [][2]keyspace.NodeID{{1, 2}, {2, 1}} {
		source, destination := startNode(t, Config{Self: ids[0]}), startNode(t, Config{Self: ids[1]})
		source.peerAddress.Store(destination.Addr().String())
		for _, send := range []func(*Transport, keyspace.NodeID, []byte){(*Transport).Send, (*Transport).SendUrgent} {
			send(source.Transport, ids[1], []byte("request"))
			require.Equal(t, "request", string(destination.receiveFrame(t)))
			send(destination.Transport, ids[0], []byte("reply"))
			require.Equal(t, "reply", string(source.receiveFrame(t)))
		}
		require.EqualValues(t, ids[1], source.lastSender.Load())
		require.EqualValues(t, 2, destination.acceptedCount.Load())
		require.Zero(t, source.acceptedCount.Load())
	}
}

// exchangeUntilDelivered sends frames in both directions until each node has received one.
func exchangeUntilDelivered(t *testing.T, nodes ...*testNode) {
	receivers := map[*testNode]bool{}
	require.Eventually(t, func() bool {
		for index, node := range nodes {
			node.Send(nodes[1-index].config.Self, []byte("probe"))
		}
		for _, node := range nodes {
			for ; len(node.frames) > 0; <-node.frames {
				receivers[node] = true
			}
		}
		return len(receivers) == len(nodes)
	}, testTimeout, pollInterval)
}

func connectNodes(first, second *testNode) {
	first.peerAddress.Store(second.Addr().String())
	second.peerAddress.Store(first.Addr().String())
}

func startBufferedNode(t *testing.T, id keyspace.NodeID) *testNode {
	node := startNode(t, Config{Self: id})
	node.frames = make(chan []byte, 1<<16)
	return node
}

func TestSimultaneousDialsLeaveOneConnection(t *testing.T) {
	for range 20 {
		lower, higher := startBufferedNode(t, 1), startBufferedNode(t, 2)
		connectNodes(lower, higher)
		exchangeUntilDelivered(t, lower, higher)
		require.Eventually(t, func() bool { return lower.openCount.Load()+higher.openCount.Load() == 1 }, testTimeout, pollInterval)
		exchangeUntilDelivered(t, lower, higher)
	}
}

// The first incarnation stays connected, as a node whose machine lost power appears to be.
func TestNewStreamOfAPeerReplacesItsAdoptedOne(t *testing.T) {
	for _, ids := range [][2]keyspace.NodeID{{1, 2}, {2, 1}} {
		survivor := startNode(t, Config{Self: ids[0]})
		for range 3 {
			restarted := startBufferedNode(t, ids[1])
			restarted.peerAddress.Store(survivor.Addr().String())
			restarted.Send(ids[0], []byte("request"))
			survivor.receiveFrame(t)
			require.Eventually(t, func() bool {
				survivor.Send(ids[1], []byte("reply"))
				return len(restarted.frames) > 0
			}, testTimeout, pollInterval)
		}
	}
}

func TestLargePayloads(t *testing.T) {
	source, destination := startPair(t)
	payload := bytes.Repeat([]byte("0123456789abcdef"), 1<<20+1)
	source.Send(2, payload)
	require.True(t, bytes.Equal(payload, destination.receiveFrame(t)))
	response, err := source.Call(t.Context(), 2, payload)
	require.NoError(t, err)
	require.True(t, bytes.Equal(payload, response))
}

func TestCongestedStreamDropsFramesAndDelaysNoOtherClass(t *testing.T) {
	source, destination := startBlockablePair(t)
	source.Send(2, []byte("first"))
	require.Eventually(t, func() bool { return destination.lastSender.Load() == 1 }, testTimeout, pollInterval)
	for source.Stats().FramesDropped == 0 {
		source.Send(2, make([]byte, 1<<20))
	}
	_, err := source.Call(t.Context(), 2, []byte("chunk"))
	require.NoError(t, err)
	destination.lastSender.Store(0)
	source.SendUrgent(2, []byte("heartbeat"))
	require.Eventually(t, func() bool { return destination.lastSender.Load() == 1 }, testTimeout, pollInterval)
	require.EqualValues(t, 3, destination.acceptedCount.Load())
}

func TestCallReturnsHandlerError(t *testing.T) {
	source, _ := startPair(t)
	_, err := source.Call(t.Context(), 2, nil)
	require.Equal(t, &wire.Error{Code: wire.Code_CODE_OVERLOADED, Message: "refused node 1"}, err)
}

func TestMismatchedIdentityIsRefused(t *testing.T) {
	for expectedMessage, receiver := range map[string]Config{
		`expects node ID "2", but this node has "3"`:        {Self: 3, ClusterID: "x"},
		`expects cluster ID "x", but this node has "other"`: {Self: 2, ClusterID: "other"},
	} {
		source, destination := startNode(t, Config{Self: 1, ClusterID: "x"}), startNode(t, receiver)
		source.peerAddress.Store(destination.Addr().String())
		_, err := source.Call(t.Context(), 2, []byte("chunk"))
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.ErrorContains(t, err, expectedMessage)

		source.Send(2, []byte("append"))
		require.Eventually(t, func() bool { return source.Stats().FramesDropped == 1 }, testTimeout, pollInterval)
		require.Zero(t, destination.lastSender.Load())
	}
}

func TestMalformedIdentityIsRefused(t *testing.T) {
	node := startNode(t, Config{Self: 2, ClusterID: "x"})
	for expectedMessage, headers := range map[string][]string{
		`stop all nodes`:                               {senderHeader, "1"},
		`a build without cluster version 4`:            {versionsHeader, "2-2", senderHeader, "1"},
		`the sender can use cluster versions 98-99`:    {versionsHeader, "98-99", senderHeader, "1"},
		`cluster versions "2-3x" do not have the form`: {versionsHeader, "2-3x", senderHeader, "1"},
		`sender "one" is not a positive node ID`:       {versionsHeader, "2-99", senderHeader, "one"},
	} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(append(headers, clusterHeader, "x", receiverHeader, "2")...))
		_, err := node.service.Call(ctx, &wire.CallRequest{})
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestServiceRefusesUntilAttached(t *testing.T) {
	source, destination := startPair(t)
	destination.service.Attach(nil)
	_, err := source.Call(t.Context(), 2, []byte("chunk"))
	require.Equal(t, codes.Unavailable, status.Code(err))
	source.Send(2, []byte("append"))
	require.Eventually(t, func() bool { return source.Stats().FramesDropped == 1 }, testTimeout, pollInterval)

	destination.service.Attach(destination.Transport)
	source.sendUntilDelivered(t, destination)
}

func TestSenderFollowsAddressChange(t *testing.T) {
	source := startNode(t, Config{Self: 1})
	_, err := source.Call(t.Context(), 2, []byte("chunk"))
	require.ErrorContains(t, err, "no address is known for node 2")
	source.Send(2, []byte("append"))
	for range 3 {
		destination := startNode(t, Config{Self: 2})
		source.peerAddress.Store(destination.Addr().String())
		source.sendUntilDelivered(t, destination)
		destination.Transport.Close()
		destination.stopServers()
	}
}

func TestIdlePeerIsReleased(t *testing.T) {
	source, destination := startNode(t, Config{Self: 1, IdleTimeout: 20 * time.Millisecond}), startNode(t, Config{Self: 2})
	source.peerAddress.Store(destination.Addr().String())
	for range 2 {
		source.Send(2, []byte("append"))
		require.Equal(t, "append", string(destination.receiveFrame(t)))
		_, err := source.Call(t.Context(), 2, []byte("chunk"))
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			source.mutex.RLock()
			defer source.mutex.RUnlock()
			return len(source.senders) == 0 && destination.openCount.Load() == 0
		}, testTimeout, pollInterval)
	}
}

func TestIdleUrgentStreamIsReleasedFirst(t *testing.T) {
	source, destination := startNode(t, Config{Self: 1, IdleTimeout: 5 * time.Second}), startNode(t, Config{Self: 2})
	source.peerAddress.Store(destination.Addr().String())
	source.Send(2, []byte("append"))
	destination.receiveFrame(t)
	source.SendUrgent(2, []byte("clock query"))
	destination.receiveFrame(t)
	var remaining []senderKey
	require.Eventually(t, func() bool {
		source.mutex.RLock()
		defer source.mutex.RUnlock()
		remaining = slices.Collect(maps.Keys(source.senders))
		return len(remaining) < 2
	}, time.Minute, pollInterval)
	require.Equal(t, []senderKey{{to: 2}}, remaining)
}

func TestClosedTransportRefusesTraffic(t *testing.T) {
	source, destination := startPair(t)
	destination.peerAddress.Store(source.Addr().String())
	source.sendUntilDelivered(t, destination)
	source.Transport.Close()
	droppedCount := source.Stats().FramesDropped
	source.Send(2, []byte("append"))
	require.Equal(t, droppedCount+1, source.Stats().FramesDropped)
	_, err := source.Call(t.Context(), 2, []byte("chunk"))
	require.ErrorIs(t, err, errClosed)
	_, err = destination.Call(t.Context(), 1, []byte("chunk"))
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestDialOverlappingDoesNotWaitForSilentAttempts(t *testing.T) {
	expected, _ := net.Pipe()
	var attemptCount atomic.Int64
	actual, err := dialOverlapping(t.Context(), func(ctx context.Context) (net.Conn, error) {
		switch attemptCount.Add(1) {
		case 1:
			return nil, os.ErrDeadlineExceeded
		case 3:
			return expected, nil
		}
		<-ctx.Done()
		return nil, context.DeadlineExceeded
	})
	require.NoError(t, err)
	require.Same(t, expected, actual)

	_, err = dialOverlapping(t.Context(), func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

// BenchmarkSend reports the cost of a 1 KiB frame, on both nodes, with a fixed number in flight.
func BenchmarkSend(b *testing.B) {
	for _, inFlightCount := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(inFlightCount), func(b *testing.B) {
			source, destination := startPair(b)
			destination.frames = make(chan []byte, inFlightCount)
			const frameBytes = 1 << 10
			for range inFlightCount {
				source.Send(2, wire.GetBuffer(frameBytes)[:frameBytes])
			}
			b.ReportAllocs()
			for b.Loop() {
				<-destination.frames
				source.Send(2, wire.GetBuffer(frameBytes)[:frameBytes])
			}
			b.ReportMetric(float64(source.Stats().FramesSent)/float64(source.Stats().MessagesSent), "frames/message")
		})
	}
}
