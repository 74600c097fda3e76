//go:build unix

package connlimit

import (
	"errors"
	"syscall"
)

// isClosedByCaller reports whether the next read would fail because the caller has closed or reset the socket.
func (c *Connection) isClosedByCaller() (isClosed bool) {
	socket, err := c.SyscallConn()
	if err != nil {
		return true
	}
	err = socket.Control(func(descriptor uintptr) {
		count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK) // The socket is non-blocking.
		isClosed = (err == nil && count == 0) || errors.Is(err, syscall.ECONNRESET)
	})
	return isClosed || err != nil
}
