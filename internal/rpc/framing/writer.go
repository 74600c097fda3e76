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
	// signal has capacity 1.
	signal chan struct{}
	// offerWrite is nil without a write schedule.
	offerWrite func() (isTaken bool)

	// mutex is held while writing. The socket has unsent bytes only while the goroutine holds mutex or has been woken.
	mutex sync.Mutex
	// source is nil before StartWriter and after Close.
	source Source
	// buffer is the source's last result while unsent, its end, is not empty. hasMore came with it.
	buffer  *[]byte
	hasMore bool

	// partMutex guards writes of unsent, and is never held while blocking.
	partMutex sync.Mutex
	unsent    []byte
}

// StartWriter sends what source has queued now, and again after each ScheduleWrite and WriteNow. It may be called once.
func (s *Stream) StartWriter(source Source) {
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	s.writer.source = source
	s.ScheduleWrite()
	go s.runWriter()
}

// ScheduleWrite makes the stream's goroutine write the queue, after the other runnable goroutines have added to it.
func (s *Stream) ScheduleWrite() {
	select {
	case s.writer.signal <- struct{}{}:
	default:
	}
}

// SetWriteSchedule must precede StartWriter. If takeWrite returns true, a goroutine that is running anyway must soon call write.
func (s *Stream) SetWriteSchedule(takeWrite func(write func()) bool) {
	write := s.WriteNow
	s.writer.offerWrite = func() bool { return takeWrite(write) }
}

// OfferWrite is ScheduleWrite for a short message, whose write the schedule may take.
func (s *Stream) OfferWrite() {
	if s.writer.offerWrite == nil || !s.writer.offerWrite() {
		s.ScheduleWrite()
	}
}

// WriteNow is ScheduleWrite for a message that no other is likely to join. If the socket is idle, it writes
// on the calling goroutine, which must not hold a lock that the Source needs. It never waits for the receiver.
func (s *Stream) WriteNow() {
	if !s.writer.mutex.TryLock() {
		s.ScheduleWrite()
		return
	}
	needsGoroutine := s.socket.hasUnsentBytes() || s.writeOnce() || s.socket.hasUnsentBytes()
	s.writer.mutex.Unlock()
	if needsGoroutine {
		s.ScheduleWrite()
	}
}

func (s *Stream) runWriter() {
	for done := s.ctx.Done(); ; {
		select {
		case <-s.writer.signal:
		case <-done:
			return
		}
		runtime.Gosched() // Go runs a woken goroutine ahead of the other runnable ones.
		s.writer.mutex.Lock()
		for hasMore := true; s.flushUnsentBytes() && hasMore; {
			hasMore = s.writeOnce()
		}
		s.writer.mutex.Unlock()
	}
}

func (s *Stream) flushUnsentBytes() bool {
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
	w := &s.writer
	w.partMutex.Lock()
	defer w.partMutex.Unlock()
	if len(w.unsent) == 0 {
		w.buffer = writeBuffers.Get().(*[]byte)
		*w.buffer, w.hasMore = w.source((*w.buffer)[:0])
		w.unsent = *w.buffer
	}
	// A large frame is written in parts, because the socket copies its unsent bytes.
	if part := w.unsent[:min(len(w.unsent), 2*TargetWriteBytes)]; len(part) > 0 {
		if _, err := s.connection.Write(part); err != nil {
			s.cancel(err)
		}
		w.unsent = w.unsent[len(part):]
		if len(w.unsent) > 0 {
			return true
		}
	}
	if cap(*w.buffer) <= maxPooledBytes {
		writeBuffers.Put(w.buffer)
	}
	w.buffer, w.unsent = nil, nil
	return w.hasMore
}

// reportError tells the other end why the stream ends, if the socket accepts that at once and it splits no frame.
func (s *Stream) reportError(err error) {
	s.writer.partMutex.Lock()
	defer s.writer.partMutex.Unlock()
	if s.ctx.Err() == nil && len(s.writer.unsent) == 0 {
		_, _ = s.connection.Write(encodeError(err))
	}
}
