// Package framing carries length-prefixed frames over TCP, on the port and with the credentials of a gRPC server.
//
// gRPC passes each message through a writer goroutine and a reader goroutine, and each costs a
// wake-up. Here the owner of a stream reads the socket itself, and can write from the goroutine that
// produced a message. Flow control is TCP's. journal/decisions/peer-transport.md has the measurements.
//
// After the TLS handshake, if any, the dialer sends the preface and a frame that holds a hello. The
// server accepts it with a frame that holds its revision if the hello asks for that. A frame is a 32-bit big-endian length and that many bytes.
// With errorFlag in its length, it holds a gRPC status code and a message, and ends the stream.
package framing

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// HeaderBytes is the size of a frame's length prefix.
	HeaderBytes = 4
	errorFlag   = 1 << 31
	// ProgressRevision is the first revision of a server that sends keepalives while a client's frame arrives.
	ProgressRevision = 1
	// ChunkRevision is the first revision of a dialer that accepts a large response in chunks. It is that of this build.
	ChunkRevision = 2

	// A frame larger than readBufferBytes is read into its own memory directly.
	readBufferBytes = 16 << 10
	// growthBytes is the most that a frame's length alone allocates, before its bytes arrive.
	growthBytes = 8 << 20
)

// Stream is one connection. One goroutine at a time may read; the other methods are safe for concurrent use.
type Stream struct {
	// ctx is done once the stream has failed or been closed. The socket is then closed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// connection is socket, or TLS on top of it.
	connection net.Conn
	socket     *bufferedSocket
	reader     *bufio.Reader
	writer     writer
	// takenSegments belongs to TakeSegmentCounts.
	takenSegments segmentTotals
	// peerRevision is set by the exchange of the hello.
	peerRevision byte
}

func newStream(ctx context.Context, connection net.Conn, socket *bufferedSocket) *Stream {
	s := &Stream{connection: connection, socket: socket, reader: bufio.NewReaderSize(connection, readBufferBytes)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.writer.signal = make(chan struct{}, 1)
	unwrapped := socket.Socket
	context.AfterFunc(s.ctx, func() { _ = unwrapped.Close() })
	return s
}

// Context is done once the stream has been closed or a write has failed.
func (s *Stream) Context() context.Context { return s.ctx }

// GetPeerRevision returns the revision of the other end.
func (s *Stream) GetPeerRevision() byte { return s.peerRevision }

// GetReceivedBytes returns how many bytes have been read from the socket.
func (s *Stream) GetReceivedBytes() int64 { return s.socket.receivedBytes.Load() }

// ObserveReads makes the reading goroutine call onReceive whenever bytes arrive. It must precede the first read of a frame.
func (s *Stream) ObserveReads(onReceive func()) {
	previous := s.socket.onReceive
	s.socket.onReceive = func() {
		if previous != nil {
			previous()
		}
		onReceive()
	}
}

// SetUserTimeout makes Linux end the stream when its data stays unacknowledged for timeout (TCP_USER_TIMEOUT).
func (s *Stream) SetUserTimeout(timeout time.Duration) error { return s.socket.setUserTimeout(timeout) }

// SetReadSchedule makes the stream poll its socket while it is busy, instead of waking for each packet. It must precede the first read of a frame.
func (s *Stream) SetReadSchedule(schedule ReadSchedule) {
	if s.socket.pollable != nil {
		s.socket.pollable.setSchedule(schedule)
	}
}

// Close ends the stream. Once it returns, the Source is no longer called.
func (s *Stream) Close() {
	s.cancel(net.ErrClosed)
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.source = nil
}

// AppendHeader appends the prefix of a frame. The caller appends its size bytes, at most wire.MaxMessageBytes.
func AppendHeader(buffer []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(size))
}

// AppendFrame appends frame with its prefix.
func AppendFrame(buffer, frame []byte) []byte {
	return append(AppendHeader(buffer, len(frame)), frame...)
}

func encodeError(err error) []byte {
	failure := status.Convert(err)
	message := fmt.Appendf([]byte{byte(failure.Code())}, "%.1024s", failure.Message())
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))|errorFlag), message...)
}

// ReadFrame returns the next frame, in buffer if that has the capacity. An error frame, or one above wire.MaxMessageBytes, becomes a gRPC status.
func (s *Stream) ReadFrame(buffer []byte) ([]byte, error) {
	frame, err := s.readFrame(buffer[:0], wire.MaxMessageBytes)
	if err != nil && s.ctx.Err() != nil {
		return nil, context.Cause(s.ctx)
	}
	return frame, err
}

// PeekFrame returns the size of the next frame and up to prefixBytes of its start, which stay valid until the next read.
func (s *Stream) PeekFrame(prefixBytes int) (size int, prefix []byte, err error) {
	if _, size, err = s.peekHeader(wire.MaxMessageBytes); err != nil {
		return 0, nil, err
	}
	if prefix, err = s.reader.Peek(HeaderBytes + min(size, prefixBytes)); err != nil {
		return 0, nil, err
	}
	return size, prefix[HeaderBytes:], nil
}

// OpenFrame returns the bytes of the frame whose size PeekFrame has returned. The caller reads all of them before the next frame.
func (s *Stream) OpenFrame(size int) io.Reader {
	_, _ = s.reader.Discard(HeaderBytes) // Buffered bytes cannot fail.
	return io.LimitReader(s.reader, int64(size))
}

func (s *Stream) peekHeader(maxBytes int) (header uint32, size int, err error) {
	headerBytes, err := s.reader.Peek(HeaderBytes)
	if err != nil {
		return 0, 0, err
	}
	header = binary.BigEndian.Uint32(headerBytes)
	if size = int(header &^ errorFlag); size > maxBytes {
		return 0, 0, status.Errorf(codes.ResourceExhausted, "a frame has %d bytes; the limit is %d", size, maxBytes)
	}
	return header, size, nil
}

func (s *Stream) readFrame(frame []byte, maxBytes int) ([]byte, error) {
	header, size, err := s.peekHeader(maxBytes)
	if err != nil {
		return nil, err
	}
	_, _ = s.reader.Discard(HeaderBytes) // Buffered bytes cannot fail.
	if size <= s.reader.Buffered() {
		// Unlike Grow, append does not zero the memory first.
		buffered, _ := s.reader.Peek(size)
		frame = append(frame, buffered...)
		_, _ = s.reader.Discard(size)
	}
	for start := len(frame); start < size; start = len(frame) {
		end := min(size, max(2*start, growthBytes))
		frame = slices.Grow(frame, end-start)[:end]
		if _, err := io.ReadFull(s.reader, frame[start:]); err != nil {
			return nil, err
		}
	}
	if header&errorFlag == 0 {
		return frame, nil
	}
	if size == 0 || codes.Code(frame[0]) == codes.OK {
		return nil, status.Error(codes.Internal, "an error frame has no status code")
	}
	return nil, status.Error(codes.Code(frame[0]), string(frame[1:]))
}
