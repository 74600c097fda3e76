package limits_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	// http2Preface ends with an empty SETTINGS frame.
	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	// The answer to a PING frame repeats its payload.
	pingHeader, pingPayload = "\x00\x00\x08\x06\x00\x00\x00\x00\x00", "12345678"
)

// A gRPC client sends its first call only after the server's SETTINGS, so a round trip after its handshake.
func TestPeerConnectionIsNotEvictedBeforeItsFirstCall(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, IsSecure: true, DescriptorLimit: descriptorLimit})
	node, config := cluster.Nodes[0], cluster.GetNodeCredentials().TLS.Clone()
	config.NextProtos = []string{"h2"}
	connection, err := (&tls.Dialer{Config: config}).DialContext(makeContext(t), "tcp", node.Address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2Preface)
	require.NoError(t, err)
	requirePingAnswer := func() {
		require.NoError(t, connection.SetDeadline(time.Now().Add(harness.WaitTimeout)))
		_, err := io.WriteString(connection, pingHeader+pingPayload)
		require.NoError(t, err)
		for received, buffer := []byte{}, make([]byte, 1024); !bytes.Contains(received, []byte(pingPayload)); {
			byteCount, err := connection.Read(buffer)
			require.NoError(t, err, "the node has closed the connection of a peer")
			received = append(received, buffer[:byteCount]...)
		}
	}
	requirePingAnswer()

	startFlood(t, cluster, "", []tls.CurveID{tls.CurveP256})
	waitForEvictions(t, node, "unauthenticated", idleConnectionCount/2)
	requirePingAnswer()
}
