package connlimit

import (
	"context"
	"errors"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferAcceptSeconds is when the kernel retransmits its SYN-ACK for the second time.
const deferAcceptSeconds = 3

// ListenTCP returns a listener whose connections stay in the kernel until their first byte, or for deferAcceptSeconds.
// A client that is slow to start its handshake is then not evicted with the silent ones.
func ListenTCP(address *net.TCPAddr) (*net.TCPListener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlError := socket.Control(func(descriptor uintptr) {
			err = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, deferAcceptSeconds)
		})
		return errors.Join(controlError, err)
	}}
	config.SetMultipathTCP(false) // Older kernels lack the option on such sockets.
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// RefuseNewConnections makes the kernel answer each further SYN with a reset, while listener still accepts the connections that have begun.
// Closing it would reset those too, after their callers have sent a request. It binds listener to an interface index that does not exist.
func RefuseNewConnections(listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlError := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32)
	})
	return errors.Join(controlError, err)
}
