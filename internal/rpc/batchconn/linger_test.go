package batchconn

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A reset shows that the kernel has dropped the socket, and so retransmits none of its data.
func TestClosedConnectionIsReset(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := newConnection("", Config{}).config.Dialer.Connect(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, dialed.Close())
	_, err = io.ReadAll(accepted)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
