package connlimit

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSentBytesShowAnIncompleteWrite(t *testing.T) {
	listener, err := ListenTCP(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	reader, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer reader.Close()
	accepted, err := New([ClassCount]int{1, 1, 1}).WrapListener(listener).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	go func() { _, _ = accepted.Write(make([]byte, 64<<20)) }() // Close ends it.
	require.Eventually(t, func() bool { return FindConnection(accepted.LocalAddr()).GetSentBytes() > 0 }, 10*time.Second, time.Millisecond)
}
