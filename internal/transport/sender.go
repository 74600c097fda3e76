package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxQueueBytes bounds one queue, and so one message: maxQueueBytes < wire.MaxMessageBytes.
	maxQueueBytes = 48 << 20
	// frameOverheadBytes is charged for each frame. It exceeds the encoding overhead and bounds the frame count.
	frameOverheadBytes = 64
	// streamRetryInterval is the shortest time between two attempts to open a stream, unless the connection's state changes.
	streamRetryInterval = 100 * time.Millisecond
)

var errIdle = errors.New("no frame was sent within the idle timeout")

// sender owns the queue and the stream of one class of frames to one peer.
type sender struct {
	transport *Transport
	key       senderKey
	class     trafficClass
	logger    *slog.Logger
	// notify receives a token when the queue stops being empty.
	notify chan struct{}

	mutex sync.Mutex
	queue [][]byte
	// queueBytes <= maxQueueBytes.
	queueBytes int

	// The remaining fields belong to the goroutine in run.
	batch      wire.FrameBatch
	idleTicker *time.Ticker
	// isActive is set if frames were queued since the previous idle tick.
	isActive bool
	// lastFailure is the error last logged, or empty while the stream works.
	lastFailure string
}

func newSender(transport *Transport, key senderKey) *sender {
	class := classNormal
	if key.isUrgent {
		class = classUrgent
	}
	return &sender{
		transport: transport,
		key:       key,
		class:     class,
		logger:    transport.config.Logger.With("peer", key.to, "class", class),
		notify:    make(chan struct{}, 1),
	}
}

func (s *sender) enqueue(frame []byte) {
	size := len(frame) + frameOverheadBytes
	s.mutex.Lock()
	if s.queueBytes+size > maxQueueBytes {
		s.mutex.Unlock()
		s.transport.framesDropped.Add(1)
		return
	}
	wasEmpty := len(s.queue) == 0
	s.queue = append(s.queue, frame)
	s.queueBytes += size
	s.mutex.Unlock()
	if wasEmpty {
		select {
		case s.notify <- struct{}{}:
		default:
		}
	}
}

func (s *sender) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) == 0
}

// takeBatch moves the whole queue into batch, and reuses the previous batch's slice as the queue.
func (s *sender) takeBatch() {
	s.mutex.Lock()
	s.batch.Frames, s.queue, s.queueBytes = s.queue, s.batch.Frames[:0], 0
	s.mutex.Unlock()
}

// run keeps a stream open while there are frames to send, until the sender is idle or the transport closes.
func (s *sender) run() {
	ctx := s.transport.ctx
	s.idleTicker = time.NewTicker(s.transport.config.IdleTimeout)
	defer s.idleTicker.Stop()
	for s.waitForFrames(ctx) == nil {
		if errors.Is(s.attemptStream(ctx), errIdle) {
			return
		}
	}
}

// waitForFrames returns nil once the queue is not empty. After errIdle the sender has been removed.
func (s *sender) waitForFrames(ctx context.Context) error {
	for s.isEmpty() {
		select {
		case <-s.notify:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.idleTicker.C:
			if !s.isActive && s.transport.removeIfEmpty(s) {
				return errIdle
			}
			s.isActive = false
		}
	}
	s.isActive = true
	return context.Cause(ctx)
}

// attemptStream runs one stream to its end. After a failure it returns once the next attempt may start.
func (s *sender) attemptStream(ctx context.Context) error {
	retryContext, cancel := context.WithTimeout(ctx, streamRetryInterval)
	defer cancel()
	connection, err := s.transport.acquireConnection(s.key.to, s.class)
	if err != nil {
		s.handleFailure(err)
		<-retryContext.Done()
		return err
	}
	defer s.transport.connections.release(connection)
	if err = s.runStream(ctx, connection); ctx.Err() == nil && !errors.Is(err, errIdle) {
		s.handleFailure(fmt.Errorf("stream to %s: %w", connection.key.address, err))
		connection.WaitForStateChange(retryContext, connection.GetState())
	}
	return err
}

// handleFailure drops the queue, whose frames would be stale when the peer returns, and logs a new error once.
func (s *sender) handleFailure(err error) {
	s.takeBatch()
	s.transport.framesDropped.Add(uint64(len(s.batch.Frames)))
	clear(s.batch.Frames)
	if message := err.Error(); message != s.lastFailure {
		s.lastFailure = message
		s.logger.Warn("cannot send to peer", "error", message)
	}
}

// runStream opens a stream and sends the queue on it. It always returns an error.
func (s *sender) runStream(ctx context.Context, connection *connection) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	openTimer := time.AfterFunc(connectTimeout, func() { cancel(fmt.Errorf("not accepted within %s", connectTimeout)) })
	stream, err := openStream(s.transport.attachIdentity(ctx, s.key.to), connection)
	if !openTimer.Stop() {
		<-ctx.Done()
		return context.Cause(ctx)
	}
	if err != nil {
		return err
	}
	if s.lastFailure != "" {
		s.lastFailure = ""
		s.logger.Info("connected to peer", "address", connection.key.address)
	}
	s.transport.running.Go(func() { cancel(receiveStatus(stream)) })

	for {
		if err := s.waitForFrames(ctx); err != nil {
			return err
		}
		s.takeBatch()
		err := stream.Send(&s.batch)
		frameCount := uint64(len(s.batch.Frames))
		clear(s.batch.Frames)
		if err != nil {
			s.transport.framesDropped.Add(frameCount)
			if errors.Is(err, io.EOF) { // The status is on the receiving side.
				<-ctx.Done()
				return context.Cause(ctx)
			}
			return err
		}
		s.transport.messagesSent.Add(1)
		s.transport.framesSent.Add(frameCount)
	}
}

// openStream returns a stream that the peer has accepted.
func openStream(ctx context.Context, connection grpc.ClientConnInterface) (wire.Peer_StreamFramesClient, error) {
	stream, err := wire.NewPeerClient(connection).StreamFrames(ctx)
	if err != nil {
		return nil, err
	}
	if header, _ := stream.Header(); header == nil { // gRPC reports the error through Recv.
		return nil, receiveStatus(stream)
	}
	return stream, nil
}

// receiveStatus blocks until the stream ends and returns the reason.
func receiveStatus(stream wire.Peer_StreamFramesClient) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return errors.New("unexpected message on a frame stream")
}
