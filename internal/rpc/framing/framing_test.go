package framing_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const serviceName = "test"

type fixture struct {
	address string
	dialer  framing.Dialer
	stop    func()
}

func createTLSCredentials() credentials.TransportCredentials {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(source.Certificate())
	return credentials.NewTLS(&tls.Config{Certificates: source.TLS.Certificates, RootCAs: authorities})
}

// runWithBothCredentials runs test against service in plaintext and with TLS.
func runWithBothCredentials(t *testing.T, service framing.Service, test func(*testing.T, fixture)) {
	for name, transport := range map[string]credentials.TransportCredentials{"plaintext": insecure.NewCredentials(), "TLS": createTLSCredentials()} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server := framing.NewServer(map[string]framing.Service{serviceName: service}, nil)
			grpcServer := grpc.NewServer(server.ShareListener(transport))
			grpc_health_v1.RegisterHealthServer(grpcServer, health.NewServer())
			test(t, fixture{listener.Addr().String(), framing.Dialer{Credentials: transport}, framingtest.Run(t, listener, server, grpcServer)})
		})
	}
}

func (f fixture) openStream(t *testing.T) *framingtest.Stream {
	stream, err := framingtest.Open(t.Context(), t, f.dialer, f.address, serviceName)
	require.NoError(t, err)
	return stream
}

func TestFramesOfEverySizeShareThePortWithGRPC(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		stream, sizes := f.openStream(t), []int{0, 1, 64<<10 - 5, 3, 64 << 10, 20<<20 + 1, 0, 7}
		makeFrame := func(index int) []byte {
			return bytes.Repeat([]byte{byte(index), 1, 2}, sizes[index]/3+1)[:sizes[index]]
		}
		for index := range sizes {
			stream.SendFrame(makeFrame(index))
		}
		var frame []byte
		for index := range sizes {
			var err error
			frame, err = stream.ReadFrame(frame)
			require.NoError(t, err)
			require.True(t, bytes.Equal(makeFrame(index), frame), "frame %d", index)
		}
		channel, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(f.dialer.Credentials))
		require.NoError(t, err)
		defer channel.Close()
		_, err = grpc_health_v1.NewHealthClient(channel).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
	})
}

// The frames exceed any socket buffer, and the receiver reads none until all senders have returned.
func TestWriteNowNeverWaitsForTheReceiver(t *testing.T) {
	const senderCount, frameCount, frameBytes = 4, 1000, 10 << 10
	resumed := make(chan struct{})
	runWithBothCredentials(t, framingtest.AcceptAll(func(stream *framing.Stream) error {
		<-resumed
		return framingtest.Echo(stream)
	}), func(t *testing.T, f fixture) {
		stream := f.openStream(t)
		var senders sync.WaitGroup
		for sender := range senderCount {
			senders.Go(func() {
				for index := range frameCount {
					stream.SendFrame(bytes.Repeat([]byte{byte(sender), byte(index)}, frameBytes/2))
				}
			})
		}
		senders.Wait()
		resumed <- struct{}{}
		var receivedCounts [senderCount]int
		for range senderCount * frameCount {
			frame, err := stream.ReadFrame(nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(bytes.Repeat([]byte{frame[0], byte(receivedCounts[frame[0]])}, frameBytes/2), frame))
			receivedCounts[frame[0]]++
		}
	})
}

func TestSourceIsNotCalledBeyondTheSocketBuffer(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(func(stream *framing.Stream) error {
		<-stream.Context().Done()
		return nil
	}), func(t *testing.T, f fixture) {
		stream, err := f.dialer.Open(t.Context(), f.address, serviceName)
		require.NoError(t, err)
		var takenCount atomic.Int64
		stream.StartWriter(func(buffer []byte) ([]byte, bool) {
			takenCount.Add(1)
			return framing.AppendFrame(buffer, make([]byte, 1<<20)), true
		})
		for range 100_000 {
			stream.WriteNow()
		}
		stream.Close()
		finalCount := takenCount.Load()
		require.Less(t, finalCount, int64(64))
		stream.WriteNow()
		require.Equal(t, finalCount, takenCount.Load())
	})
}

func TestHelloIsRefusedWithItsCause(t *testing.T) {
	runWithBothCredentials(t, func(ctx context.Context) (framing.Handler, error) {
		return nil, status.Errorf(codes.PermissionDenied, "refused %v", metadata.ValueFromIncomingContext(ctx, "name"))
	}, func(t *testing.T, f fixture) {
		f.dialer.Headers = metadata.Pairs("name", "dialer")
		_, err := f.dialer.Open(metadata.AppendToOutgoingContext(t.Context(), "name", "context"), f.address, serviceName)
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		require.ErrorContains(t, err, "refused [dialer context]")
		_, err = f.dialer.Open(t.Context(), f.address, "other")
		require.ErrorContains(t, err, `service "other" is unknown`)
		_, err = f.dialer.Open(t.Context(), f.address, strings.Repeat("x", 17<<10))
		require.ErrorContains(t, err, "the limit is 16384")
	})
}

func TestOversizedFrameIsRefusedOnItsLength(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		stream := f.openStream(t)
		stream.SendBytes(framing.AppendHeader(nil, wire.MaxMessageBytes+1))
		_, err := stream.ReadFrame(nil)
		require.ErrorContains(t, err, "a frame has 67108865 bytes; the limit is 67108864")
	})
}

func TestErrorFrameWithoutCodeIsAnError(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		for _, body := range [][]byte{nil, {byte(codes.OK)}} {
			stream := f.openStream(t)
			stream.SendBytes(append(binary.BigEndian.AppendUint32(nil, 1<<31|uint32(len(body))), body...))
			_, err := stream.ReadFrame(nil)
			require.ErrorContains(t, err, "an error frame has no status code")
		}
	})
}

func TestClosingEitherEndInterruptsARead(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		closed, remaining := f.openStream(t), f.openStream(t)
		go closed.Close()
		_, err := closed.ReadFrame(nil)
		require.ErrorIs(t, err, net.ErrClosed)
		f.stop()
		_, err = remaining.ReadFrame(nil)
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestSegmentCountsCoverOneStreamOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux counts segments")
	}
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		const frameCount = 100
		busy, idle := f.openStream(t), f.openStream(t)
		for range frameCount {
			busy.SendFrame([]byte("frame"))
			_, err := busy.ReadFrame(nil)
			require.NoError(t, err)
		}
		sentCount, _ := busy.TakeSegmentCounts()
		require.GreaterOrEqual(t, sentCount, uint32(frameCount))
		for _, stream := range []*framingtest.Stream{busy, idle} {
			sentCount, _ = stream.TakeSegmentCounts()
			require.Less(t, sentCount, uint32(frameCount))
		}
	})
}

func TestOnlyADialerThatAsksGetsTheRevision(t *testing.T) {
	runWithBothCredentials(t, framingtest.AcceptAll(framingtest.Echo), func(t *testing.T, f fixture) {
		stream, err := f.dialer.Open(t.Context(), f.address, serviceName)
		require.NoError(t, err)
		defer stream.Close()
		require.EqualValues(t, framing.ChunkRevision, stream.GetPeerRevision())

		socket, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		defer socket.Close()
		connection, _, err := f.dialer.Credentials.ClientHandshake(t.Context(), f.address, socket)
		require.NoError(t, err)
		_, err = connection.Write(framing.AppendFrame([]byte("DRIFTP1\n"), []byte(`{"service":"`+serviceName+`"}`)))
		require.NoError(t, err)
		header := make([]byte, framing.HeaderBytes)
		_, err = io.ReadFull(connection, header)
		require.NoError(t, err)
		require.Equal(t, framing.AppendHeader(nil, 0), header)
	})
}
