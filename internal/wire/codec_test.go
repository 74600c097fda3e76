package wire_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestCodecMessageOwnsItsBytes(t *testing.T) {
	for _, size := range []int{0, 10, 1020, 1024, 4096, 100_000, 5 << 20} {
		expected := &wire.Response{Id: 7, Message: "text", Value: bytes.Repeat([]byte{'v'}, size)}
		encoded, err := wire.Codec{}.Marshal(expected)
		require.NoError(t, err)
		actual := &wire.Response{HasMore: true}
		require.NoError(t, wire.Codec{}.Unmarshal(encoded, actual))
		for _, buffer := range encoded {
			clear(buffer.ReadOnlyData())
		}
		encoded.Free()
		require.True(t, proto.Equal(expected, actual), "size %d", size)
	}
}

func TestCodecHandlesMessagesWithoutGeneratedMethods(t *testing.T) {
	encoded, err := wire.Codec{}.Marshal(&grpc_health_v1.HealthCheckRequest{Service: "name"})
	require.NoError(t, err)
	var actual grpc_health_v1.HealthCheckRequest
	require.NoError(t, wire.Codec{}.Unmarshal(encoded, &actual))
	require.Equal(t, "name", actual.Service)
}

func TestCodecRefusesBadInput(t *testing.T) {
	_, err := wire.Codec{}.Marshal("text")
	require.ErrorContains(t, err, "not a protobuf message")
	truncated := mem.BufferSlice{mem.SliceBuffer{0x2a, 0x10, 1}}
	require.Error(t, wire.Codec{}.Unmarshal(truncated, &wire.Request{}))
}

func BenchmarkCodecRoundTrip(b *testing.B) {
	for _, size := range []int{2 << 10, 40 << 10, 300 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			message := &wire.CallRequest{Payload: make([]byte, size)}
			for b.Loop() {
				encoded, err := wire.Codec{}.Marshal(message)
				if err == nil {
					err = wire.Codec{}.Unmarshal(encoded, &wire.CallRequest{})
				}
				if err != nil {
					b.Fatal(err)
				}
				encoded.Free()
			}
		})
	}
}
