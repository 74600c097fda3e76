package connlimit

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimitedConnectionQueuesLittleForAStalledReader(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	writer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer writer.Close()
	(&Connection{TCPConn: writer.(*net.TCPConn)}).LimitUnsentBytes(64 << 10)
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	byteCount, err := writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, byteCount, 1<<20)
}
