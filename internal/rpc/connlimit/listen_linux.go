package connlimit

import (
	"context"
	"errors"
	"net"
	"syscall"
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
