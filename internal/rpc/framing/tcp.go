//go:build unix

package framing

import (
	"io"
	"net"
	"os"
	"syscall"
)

// tcpSocket makes its own system calls. The arguments and results of the two callbacks are fields, so that no call allocates.
type tcpSocket struct {
	net.Conn
	descriptor syscall.RawConn

	read, write   transfer
	readCallback  func(descriptor uintptr) bool
	writeCallback func(descriptor uintptr)
	// wasReadable is false if the last read returned EAGAIN.
	wasReadable bool
	polling
}

type transfer struct {
	data  []byte
	count int
	err   error
}

// run reports false if the socket is not ready.
func (t *transfer) run(name string, call func(int, []byte) (int, error), descriptor uintptr) bool {
	count, err := call(int(descriptor), t.data)
	for err == syscall.EINTR { //nolint:errorlint // A system call's error is not wrapped.
		count, err = call(int(descriptor), t.data)
	}
	if err == syscall.EAGAIN { //nolint:errorlint // As above.
		return false
	}
	t.count, t.err = max(count, 0), os.NewSyscallError(name, err)
	return true
}

func (t *transfer) finish(pollError error) (int, error) {
	count, err := t.count, t.err
	*t = transfer{}
	if pollError != nil {
		return 0, pollError
	}
	return count, err
}

func newTCPSocket(connection net.Conn, descriptor syscall.RawConn) *tcpSocket {
	s := &tcpSocket{Conn: connection, descriptor: descriptor}
	s.readCallback = func(descriptor uintptr) bool {
		s.wasReadable = s.read.run("read", readDescriptor, descriptor)
		return s.wasReadable || s.isPolling
	}
	s.writeCallback = func(descriptor uintptr) { s.write.run("write", writeDescriptor, descriptor) }
	return s
}

// readOnce waits for data, unless the socket is being polled. It then returns 0 and nil if there is none.
func (s *tcpSocket) readOnce(buffer []byte) (int, error) {
	s.read.data = buffer
	count, err := s.read.finish(s.descriptor.Read(s.readCallback))
	s.isDrained = count < len(buffer)
	if count == 0 && err == nil && s.isDrained && s.wasReadable {
		return 0, io.EOF
	}
	return count, err
}

// maxTransferBytes bounds one system call, which the runtime cannot preempt.
const maxTransferBytes = 4 * TargetWriteBytes

func (s *tcpSocket) TryWrite(data []byte) (int, error) {
	s.write.data = data[:min(len(data), maxTransferBytes)]
	return s.write.finish(s.descriptor.Control(s.writeCallback))
}
