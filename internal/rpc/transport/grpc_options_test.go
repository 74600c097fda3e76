package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A server cannot stop during a handshake, so a connection that sends nothing must not stay in one.
func TestHandshakeTimeoutClosesOnlySilentConnections(t *testing.T) {
	source, destination := startPair(t)
	source.sendUntilDelivered(t, destination)
	silent, err := net.Dial("tcp", destination.Addr().String())
	require.NoError(t, err)
	defer silent.Close()
	require.NoError(t, silent.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = silent.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	source.Send(2, []byte("last"))
	for frame := ""; frame != "last"; {
		frame = string(destination.receiveFrame(t))
	}
	require.EqualValues(t, 1, destination.acceptedCount.Load(), "the stream was opened again")
}
