package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/framing"
)

const (
	// maxQueueBytes bounds one queue, and so one frame: maxQueueBytes < wire.MaxMessageBytes.
	maxQueueBytes = 48 << 20
	// frameOverheadBytes is charged for each frame. It exceeds the encoding overhead and bounds the frame count.
	frameOverheadBytes = 64
	// maxDirectBytes is the largest frame that Send writes itself. A larger one would delay its caller by more than a wake-up does.
	maxDirectBytes = 16 << 10
)

var errIdle = errors.New("no frame was sent within the idle timeout")

// sender owns the queue and the stream of one class of frames to one peer.
type sender struct {
	transport *Transport
	key       senderKey
	logger    *slog.Logger
	// notify receives a token when the queue stops being empty while no stream is open.
	notify chan struct{}

	mutex sync.Mutex
	queue [][]byte
	// queueBytes <= maxQueueBytes.
	queueBytes int
	// stream is nil unless one is open.
	stream *framing.Stream
	// isActive is set if frames were queued since the previous idle tick.
	isActive atomic.Bool

	// The remaining fields belong to the goroutine in run.
	idleTicker *time.Ticker
	// lastFailure is the error last logged, or empty while the stream works.
	lastFailure string
}

func newSender(transport *Transport, key senderKey) *sender {
	logger := transport.config.Logger.With("peer", key.to, "urgent", key.isUrgent)
	return &sender{transport: transport, key: key, logger: logger, notify: make(chan struct{}, 1)}
}

// enqueue returns the open stream if frame is the first in the queue, and otherwise nil.
func (s *sender) enqueue(frame []byte) *framing.Stream {
	size := len(frame) + frameOverheadBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queueBytes+size > maxQueueBytes {
		s.transport.framesDropped.Add(1)
		return nil
	}
	s.isActive.Store(true)
	s.queue, s.queueBytes = append(s.queue, frame), s.queueBytes+size
	if len(s.queue) > 1 {
		return nil
	}
	if s.stream == nil {
		select {
		case s.notify <- struct{}{}:
		default:
		}
	}
	return s.stream
}

func (s *sender) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue) == 0
}

// takeFrames is the stream's framing.Source.
func (s *sender) takeFrames(buffer []byte) (extended []byte, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := 0
	for ; count < len(s.queue) && len(buffer) < framing.WriteBytes; count++ {
		buffer = framing.AppendFrame(buffer, s.queue[count])
		s.queueBytes -= len(s.queue[count]) + frameOverheadBytes
	}
	if count > 0 {
		s.queue = slices.Delete(s.queue, 0, count)
		s.transport.messagesSent.Add(1)
		s.transport.framesSent.Add(uint64(count))
	}
	return buffer, len(s.queue) > 0
}

// dropQueue drops frames that would be stale when the peer returns.
func (s *sender) dropQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transport.framesDropped.Add(uint64(len(s.queue)))
	s.queue, s.queueBytes = nil, 0
}

func (s *sender) setStream(stream *framing.Stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stream = stream
}

// run keeps a stream open while there are frames to send, until the sender is idle or the transport closes.
func (s *sender) run() {
	ctx := s.transport.ctx
	s.idleTicker = time.NewTicker(s.transport.config.IdleTimeout)
	defer s.idleTicker.Stop()
	for s.waitForFrames(ctx) == nil {
		nextAttempt := time.After(dialInterval)
		err := s.runStream(ctx)
		if ctx.Err() != nil || errors.Is(err, errIdle) {
			return
		}
		s.dropQueue()
		s.logFailure(err)
		select {
		case <-nextAttempt:
		case <-ctx.Done():
		}
	}
}

// logFailure logs a new error once.
func (s *sender) logFailure(err error) {
	if message := err.Error(); message != s.lastFailure {
		s.lastFailure = message
		s.logger.Warn("cannot send to peer", "error", message)
	}
}

// waitForFrames returns nil once the queue is not empty.
func (s *sender) waitForFrames(ctx context.Context) error {
	for s.isEmpty() {
		if err := s.waitForEvent(ctx); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// waitForEvent returns nil after a notification or an idle tick. After errIdle the sender has been removed.
func (s *sender) waitForEvent(ctx context.Context) error {
	select {
	case <-s.notify:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.idleTicker.C:
		if !s.isActive.Swap(false) && s.transport.removeIfEmpty(s) {
			return errIdle
		}
	}
	return nil
}

// runStream opens a stream and keeps it until it fails or the sender is idle. It always returns an error.
func (s *sender) runStream(ctx context.Context) error {
	address, err := s.transport.resolveAddress(s.key.to)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	openTimer := time.AfterFunc(connectTimeout, func() { cancel(fmt.Errorf("not accepted within %s", connectTimeout)) })
	dialer := s.transport.config.Dialer
	dialer.Connect = s.connect
	stream, err := dialer.Open(s.transport.attachIdentity(ctx, s.key.to), address, ServiceName)
	openTimer.Stop()
	if err != nil {
		return fmt.Errorf("stream to %s: %w", address, cmp.Or(context.Cause(ctx), err))
	}
	defer stream.Close()
	if s.lastFailure != "" {
		s.lastFailure = ""
		s.logger.Info("connected to peer", "address", address)
	}
	s.transport.running.Go(func() {
		_, err := stream.ReadFrame(nil)
		cancel(cmp.Or(err, errors.New("the receiver sent a frame")))
	})
	s.setStream(stream)
	defer s.setStream(nil)
	for stream.StartWriter(s.takeFrames); err == nil; {
		err = s.waitForEvent(ctx)
	}
	return fmt.Errorf("stream to %s: %w", address, err)
}

// connect does not collect frames for a peer that has failed and is silent.
func (s *sender) connect(ctx context.Context, address string) (net.Conn, error) {
	hasFailed := s.lastFailure != ""
	var attemptCount atomic.Int64
	return dialOverlapping(ctx, func(ctx context.Context) (net.Conn, error) {
		if attemptCount.Add(1) > 1 && hasFailed {
			s.dropQueue()
		}
		return dialOnce(ctx, address)
	})
}
