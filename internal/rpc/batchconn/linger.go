package batchconn

import (
	"context"
	"net"
)

// dialWithoutLinger returns a connection that discards its unacknowledged data when it is closed, also by the end of the process.
// The kernel would otherwise go on retransmitting abandoned writes, and they would overwrite later ones.
func dialWithoutLinger(ctx context.Context, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}
