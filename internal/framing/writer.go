package framing

import (
	"runtime"
	"sync"
)

const (
	// TargetWriteBytes is the size at which a Source should stop appending frames.
	TargetWriteBytes = 256 << 10
	// maxPooledBytes is the capacity above which a write buffer is not reused.
	maxPooledBytes = 16 * TargetWriteBytes
)

// Source moves frames from its owner's queue to buffer, and reports whether more are queued. It is never called concurrently.
type Source func(buffer []byte) (extended []byte, hasMore bool)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writer takes frames from the source only when the socket has accepted all earlier ones, so
// the owner's queue is where a slow receiver shows, and where a batch grows.
type writer struct {
	// wake has capacity 1.
	wake chan struct{}

	// mutex is held while writing. The socket has a backlog only while the goroutine holds mutex or has been woken.
	mutex sync.Mutex
	// source is nil before StartWriter and after Close.
	source Source
}

// StartWriter sends what source has queued now, and again after each Wake and WriteNow. It may be called once.
func (s *Stream) StartWriter(source Source) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.source = source
	s.Wake()
	go s.runWriter()
}

// Wake makes the stream's goroutine write the queue, after the other runnable goroutines have added to it.
func (s *Stream) Wake() {
	select {
	case s.writer.wake <- struct{}{}:
	default:
	}
}

// WriteNow is Wake for a message that no other is likely to join. If the socket is idle, it writes
// on the calling goroutine, which must not hold a lock that the Source needs. It never waits for the receiver.
func (s *Stream) WriteNow() {
	if !s.writer.mutex.TryLock() {
		s.Wake()
		return
	}
	needsGoroutine := s.socket.hasBacklog() || s.writeOnce() || s.socket.hasBacklog()
	s.writer.mutex.Unlock()
	if needsGoroutine {
		s.Wake()
	}
}

func (s *Stream) runWriter() {
	for done := s.ctx.Done(); ; {
		select {
		case <-s.writer.wake:
		case <-done:
			return
		}
		runtime.Gosched() // Go runs a woken goroutine ahead of the other runnable ones.
		s.writer.mutex.Lock()
		for hasMore := true; s.flushBacklog() && hasMore; {
			hasMore = s.writeOnce()
		}
		s.writer.mutex.Unlock()
	}
}

func (s *Stream) flushBacklog() bool {
	err := s.socket.flush()
	if err != nil {
		s.cancel(err)
	}
	return err == nil
}

// writeOnce requires the writer's mutex, and does not block.
func (s *Stream) writeOnce() (hasMore bool) {
	if s.writer.source == nil || s.ctx.Err() != nil {
		return false
	}
	buffer := writeBuffers.Get().(*[]byte)
	if *buffer, hasMore = s.writer.source((*buffer)[:0]); len(*buffer) > 0 {
		if _, err := s.connection.Write(*buffer); err != nil {
			s.cancel(err)
		}
	}
	if cap(*buffer) <= maxPooledBytes {
		writeBuffers.Put(buffer)
	}
	return hasMore
}

// reportError tells the other end why the stream ends, if the socket accepts that at once. It cannot
// split a frame: each Write holds whole frames, and TLS and the socket both serialize them.
func (s *Stream) reportError(err error) {
	if s.ctx.Err() == nil {
		_, _ = s.connection.Write(encodeError(err))
	}
}
