package connlimit

import "golang.org/x/sys/unix"

// LimitUnsentBytes makes the returns of Write follow a slow reader. Otherwise the kernel wakes a writer only once a third of
// its send buffer is free, which can be over 1 MiB. It does not limit the bytes in flight, and does nothing on a nil connection.
func (c *Connection) LimitUnsentBytes(byteCount int) {
	if c == nil {
		return
	}
	if socket, err := c.SyscallConn(); err == nil { // The next write reports a closed socket.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
		})
	}
}
