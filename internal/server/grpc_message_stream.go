package server

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/driftproof/driftproof/internal/wire"
)

var errStalled = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the consumer has stopped reading the watch; continue from the last cursor")

// messageStream is the eventStream of gRPC. It is also the pool of the empty buffers that follow the pieces of a message, which gRPC frees as it sends.
type messageStream struct {
	mem.NopBufferPool
	stream    grpc.ServerStream
	sentBytes atomic.Int64
	aborted   chan struct{}
	abortOnce sync.Once
	// freed is closed once the last message, of queuedBytes, has been sent. queuedBytes is 0 unless abort has interrupted it.
	freed       <-chan struct{}
	queuedBytes int64
}

func newMessageStream(stream grpc.ServerStream) *messageStream {
	return &messageStream{stream: stream, aborted: make(chan struct{})}
}

func (s *messageStream) Put(*[]byte) { s.sentBytes.Add(watchPieceBytes) }

func (s *messageStream) getSentBytes() int64 { return s.sentBytes.Load() }

func (s *messageStream) abort() { s.abortOnce.Do(func() { close(s.aborted) }) }

// sendMessage returns once gRPC has sent message.
func (s *messageStream) sendMessage(message any) error {
	buffers, err := wire.Codec{}.Marshal(message)
	if err != nil {
		return err
	}
	byteCount, pieces := buffers.Len(), mem.BufferSlice{}
	for _, rest := range buffers {
		for rest.Len() > watchPieceBytes {
			var piece mem.Buffer
			piece, rest = mem.SplitUnsafe(rest, watchPieceBytes)
			pieces = append(pieces, piece, mem.NewBuffer(&emptyPooledData, s))
		}
		pieces = append(pieces, rest)
	}
	if s.freed, err = queueBuffers(s.stream, pieces); err != nil {
		return err
	}
	select {
	case <-s.freed:
		s.sentBytes.Add(int64(byteCount % watchPieceBytes))
		return nil
	case <-s.aborted:
		s.queuedBytes = int64(byteCount)
		return errStalled
	case <-s.stream.Context().Done():
		return s.stream.Context().Err()
	}
}

// awaitQueuedMessage accounts for an interrupted message until the consumer reads it or leaves.
// A gRPC server cannot reset one stream, so only the end of the connection frees a message for which there is no memory.
func (s *messageStream) awaitQueuedMessage(memory *callMemory, closing <-chan struct{}) {
	if s.queuedBytes == 0 {
		return
	}
	queued := memory.newStreamReservation()
	defer queued.Release()
	if queued.TryResize(s.queuedBytes) {
		select {
		case <-s.freed:
			return
		case <-s.stream.Context().Done():
			return
		case <-closing:
		}
	}
	memory.connection.Abort()
}
