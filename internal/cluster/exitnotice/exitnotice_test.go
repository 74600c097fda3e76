package exitnotice

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheEndOfThePipeRevealsTheLastToken(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	received := make(chan []byte, 3*sendCount)
	go Serve(t.Context(), socket, func(token []byte) { received <- bytes.Clone(token) })
	reader, writer := io.Pipe()
	go func() {
		for value := range byte(3) {
			line := notice{Token: bytes.Repeat([]byte{value}, tokenBytes), Addresses: []string{"no port", socket.LocalAddr().String()}}
			assert.NoError(t, json.NewEncoder(writer).Encode(line))
		}
		assert.NoError(t, writer.Close())
	}()
	require.NoError(t, Observe(reader))
	require.Equal(t, bytes.Repeat([]byte{2}, tokenBytes), <-received)
}
