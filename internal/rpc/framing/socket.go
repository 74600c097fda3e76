package framing

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// maxUnsentBytes is above any one write. Only TLS's replies to a peer that does not read can reach it.
const maxUnsentBytes = 2 * wire.MaxMessageBytes

// Socket is a connection that can also write without blocking. Write and TryWrite are not called concurrently.
type Socket interface {
	net.Conn
	// TryWrite writes as much of data as the connection accepts at once, which may be nothing.
	TryWrite(data []byte) (int, error)
}

// ReadSchedule decides when a busy stream reads its socket. Only the reading goroutine calls it.
type ReadSchedule interface {
	// RecordArrival follows a read that waited for data, and reports whether to poll from now on.
	RecordArrival() (shouldPoll bool)
	// WaitForPoll finishes the previous poll and blocks until the next. It returns false if there is none.
	WaitForPoll() bool
	// FinishPoll follows the last poll.
	FinishPoll()
}

type pollableSocket interface{ setSchedule(ReadSchedule) }

// blockingSocket is a connection without a descriptor. The stream's goroutine does all its writes.
type blockingSocket struct{ net.Conn }

func (blockingSocket) TryWrite([]byte) (int, error) { return 0, nil }

// observedConnection is a TCP connection whose descriptor may be read directly, if RecordUse follows.
type observedConnection interface {
	syscall.Conn
	RecordUse()
	EndHandshake()
}

func newSocket(connection net.Conn) (*bufferedSocket, error) {
	var onReceive func()
	switch connection := connection.(type) {
	case *net.TCPConn:
	case observedConnection:
		onReceive = connection.RecordUse
	default:
		return &bufferedSocket{Socket: blockingSocket{connection}}, nil
	}
	descriptor, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	socket := newTCPSocket(connection, descriptor)
	pollable, _ := Socket(socket).(pollableSocket)
	return &bufferedSocket{Socket: socket, pollable: pollable, descriptor: descriptor, onReceive: onReceive}, nil
}

// bufferedSocket lies below TLS, which cannot resume a partial write. After the handshake its Write
// never blocks: what the socket does not accept is kept in unsent, which flush writes.
type bufferedSocket struct {
	Socket
	// isBuffering is set, and Socket may be replaced, only before the stream is used concurrently.
	isBuffering bool
	// pollable, descriptor and onReceive may be nil.
	pollable   pollableSocket
	descriptor syscall.RawConn
	onReceive  func()
	// readSequence rises before and after each Read, so it is odd while one waits.
	readSequence  atomic.Uint64
	receivedBytes atomic.Int64

	mutex  sync.Mutex
	unsent []byte
	// isFlushing is set while flush writes bytes that precede unsent.
	isFlushing bool
}

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	s.readSequence.Add(1)
	count, err := s.Socket.Read(buffer)
	s.readSequence.Add(1)
	s.receivedBytes.Add(int64(count))
	if count > 0 && s.onReceive != nil {
		s.onReceive()
	}
	return count, err
}

func (s *bufferedSocket) Write(data []byte) (count int, err error) {
	if !s.isBuffering {
		return s.Socket.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > maxUnsentBytes {
		return 0, fmt.Errorf("the connection has %d unsent bytes; the limit is %d", len(s.unsent), maxUnsentBytes)
	}
	if len(s.unsent) == 0 && !s.isFlushing {
		if count, err = s.TryWrite(data); err != nil {
			return count, err
		}
	}
	s.unsent = append(s.unsent, data[count:]...)
	return len(data), nil
}

func (s *bufferedSocket) setUserTimeout(timeout time.Duration) error {
	if s.descriptor == nil {
		return nil
	}
	return setUserTimeout(s.descriptor, timeout)
}

func (s *bufferedSocket) hasUnsentBytes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

// flush blocks until unsent is empty. It is not called concurrently.
func (s *bufferedSocket) flush() error {
	for {
		s.mutex.Lock()
		data := s.unsent
		s.unsent, s.isFlushing = nil, len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			return nil
		}
		if _, err := s.Socket.Write(data); err != nil {
			return err
		}
	}
}
