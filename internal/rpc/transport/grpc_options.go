package transport

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// windowBytes is the HTTP/2 flow-control window. A static window turns off gRPC's bandwidth
	// estimator, which costs a ping and its acknowledgement for almost every call of a lightly used connection.
	windowBytes      = 16 << 20
	writeBufferBytes = 256 << 10
	// unreadBytes is what a caller may send before the handler reads its message, which opens the window to the message's length.
	unreadBytes = 64 << 10
	// handlerGoroutineCount goroutines keep their grown stacks between calls. A call that finds them all busy starts its own.
	handlerGoroutineCount = 128

	// pingInterval is how long a connection receives nothing before it is probed. It is gRPC's minimum.
	pingInterval = 10 * time.Second
)

// ServerOptions returns the options that a gRPC server needs in order to host a Service.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(wire.Codec{}),
		grpc.MaxRecvMsgSize(wire.MaxMessageBytes),
		grpc.NumStreamWorkers(handlerGoroutineCount),
		// Stop waits for every handshake, by default for two minutes. This also bounds the hello of a stream.
		grpc.ConnectionTimeout(connectTimeout),
		grpc.StaticStreamWindowSize(unreadBytes),
		grpc.MaxHeaderListSize(2 * unreadBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingInterval / 2, PermitWithoutStream: true}),
		// Releases the calls of a peer or client that disappeared without closing them.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * pingInterval, Timeout: 2 * pingInterval, MaxConnectionIdle: wire.IdleTimeout}),
	}
}

func makeDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}), grpc.MaxCallRecvMsgSize(wire.MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDisableRetry(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: acknowledgementTimeout}),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialOverlapping(ctx, func(ctx context.Context) (net.Conn, error) { return dialOnce(ctx, address) })
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: dialInterval, Multiplier: 1, Jitter: 0.2, MaxDelay: dialInterval},
			MinConnectTimeout: connectTimeout,
		}),
	}
}
