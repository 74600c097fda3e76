package connlimit

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusingListenerServesAConnectionThatHasSentNothingYet(t *testing.T) {
	for _, listenIP := range []net.IP{net.IPv4(127, 0, 0, 1), nil} {
		listener, err := ListenTCP(&net.TCPAddr{IP: listenIP})
		require.NoError(t, err)
		defer listener.Close()
		address := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: listener.Addr().(*net.TCPAddr).Port}
		earlier, err := net.DialTCP("tcp", nil, address)
		require.NoError(t, err)
		defer earlier.Close()

		require.NoError(t, RefuseNewConnections(listener))
		_, err = net.DialTCP("tcp", nil, address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		deadline := time.Now().Add(10 * time.Second)
		require.NoError(t, listener.SetDeadline(deadline))
		require.NoError(t, earlier.SetDeadline(deadline))
		_, err = earlier.Write([]byte("request"))
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		_, err = io.CopyN(accepted, accepted, int64(len("request")))
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		echoed, err := io.ReadAll(earlier)
		require.NoError(t, err)
		require.Equal(t, "request", string(echoed))
	}
}
