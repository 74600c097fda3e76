package server

import (
	"bytes"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestClientThatReadsNoErrorsCannotStartMoreCalls(t *testing.T) {
	// The sockets' buffers hold the requests and responses of far fewer calls.
	const maxCallCount = 200_000
	connection, err := net.Dial("tcp", serveGRPC(t, newUninitializedConfig()).Target())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.(*net.TCPConn).SetWriteBuffer(64<<10))
	_, err = connection.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer, block := http2.NewFramer(connection, nil), &bytes.Buffer{}
	require.NoError(t, framer.WriteSettings())
	encoder := hpack.NewEncoder(block)
	for index := uint32(0); index < maxCallCount && err == nil; index++ {
		block.Reset()
		for _, header := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "node"}, {":path", fmt.Sprintf("/%0500d/Get", index)}, {"content-type", "application/grpc"},
		} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: header[0], Value: header[1]}))
		}
		require.NoError(t, connection.SetWriteDeadline(time.Now().Add(time.Second)))
		// The error quotes the unknown service, so few calls fill the buffers.
		err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
	}
	require.Error(t, err, "the server kept reading calls whose responses it could not send")
}
