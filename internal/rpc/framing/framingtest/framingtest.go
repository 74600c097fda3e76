// Package framingtest serves and opens streams for tests.
package framingtest

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/rpc/framing"
)

// Serve accepts every stream of service on listener, in plaintext, until stop is called or the test ends.
func Serve(t testing.TB, listener net.Listener, service string, handle framing.Handler) (stop func()) {
	server := framing.NewServer(map[string]framing.Service{service: AcceptAll(handle)}, nil)
	return Run(t, listener, server, grpc.NewServer(server.ShareListener(insecure.NewCredentials())))
}

// AcceptAll returns a service that refuses no caller.
func AcceptAll(handle framing.Handler) framing.Service {
	return func(context.Context) (framing.Handler, error) { return handle, nil }
}

// Run serves listener with a gRPC server that shares it with server, until stop is called or the test ends.
func Run(t testing.TB, listener net.Listener, server *framing.Server, grpcServer *grpc.Server) (stop func()) {
	go func() { _ = grpcServer.Serve(listener) }()
	stop = func() {
		grpcServer.Stop()
		server.Close()
	}
	t.Cleanup(stop)
	return stop
}

// Stream is a framing.Stream with an unbounded queue.
type Stream struct {
	*framing.Stream
	mutex sync.Mutex
	queue []byte
}

// Wrap starts the writer of stream.
func Wrap(stream *framing.Stream) *Stream {
	s := &Stream{Stream: stream}
	stream.StartWriter(func(buffer []byte) ([]byte, bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		buffer, s.queue = append(buffer, s.queue...), nil
		return buffer, false
	})
	return s
}

// Open returns a stream that lasts until ctx is done or the test ends.
func Open(ctx context.Context, t testing.TB, dialer framing.Dialer, address, service string) (*Stream, error) {
	stream, err := dialer.Open(ctx, address, service)
	if err != nil {
		return nil, err
	}
	t.Cleanup(stream.Close)
	return Wrap(stream), nil
}

// Echo is a framing.Handler that returns each frame.
func Echo(stream *framing.Stream) error {
	for wrapped := Wrap(stream); ; {
		frame, err := stream.ReadFrame(nil)
		if err != nil {
			return err
		}
		wrapped.SendFrame(frame)
	}
}

// SendBytes sends data without a frame's prefix.
func (s *Stream) SendBytes(data []byte) {
	s.mutex.Lock()
	s.queue = append(s.queue, data...)
	s.mutex.Unlock()
	s.WriteNow()
}

// SendFrame sends one frame.
func (s *Stream) SendFrame(frame []byte) { s.SendBytes(framing.AppendFrame(nil, frame)) }

// SendMessage sends message as one frame.
func (s *Stream) SendMessage(t testing.TB, message proto.Message) {
	frame, err := proto.Marshal(message)
	require.NoError(t, err)
	s.SendFrame(frame)
}

// ReceiveMessage decodes the next frame.
func (s *Stream) ReceiveMessage(t testing.TB, message proto.Message) {
	frame, err := s.ReadFrame(nil)
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(frame, message))
}
