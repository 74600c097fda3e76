package transport

import (
	"context"
	"errors"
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
	// estimator, which costs a ping and its acknowledgement for almost every message of a sparse stream.
	windowBytes      = 16 << 20
	writeBufferBytes = 256 << 10

	// dialInterval is the time between two connection attempts to an unreachable address.
	dialInterval = 80 * time.Millisecond
	// dialTimeout ends one attempt where the kernel would first retransmit its SYN.
	dialTimeout = time.Second
	// connectTimeout bounds dialing together with the handshakes.
	connectTimeout = 5 * time.Second
	// acknowledgementTimeout closes a connection whose data stays unacknowledged (it is
	// TCP_USER_TIMEOUT). Without it, TCP's exponential backoff would outlast a silent partition.
	acknowledgementTimeout = time.Second
	// pingInterval is how long a connection receives nothing before it is probed. It is gRPC's minimum.
	pingInterval = 10 * time.Second
)

// ServerOptions returns the options that a gRPC server needs in order to host a Service.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(wire.Codec{}),
		grpc.MaxRecvMsgSize(wire.MaxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingInterval / 2, PermitWithoutStream: true}),
		// Releases the calls of a peer or client that disappeared without closing them.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * pingInterval, Timeout: 2 * pingInterval}),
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

func dialOnce(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
}

// dialOverlapping starts an attempt every dialInterval and returns the first result that is not a
// timeout. The end of a silent partition is then noticed within dialInterval rather than at the next
// SYN retransmission, and a link whose round trip exceeds dialInterval still connects.
func dialOverlapping(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	ticker := time.NewTicker(dialInterval)
	defer ticker.Stop()
	for {
		go func() {
			connection, err := dial(ctx)
			if networkError, ok := errors.AsType[net.Error](err); ok && networkError.Timeout() {
				return
			}
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}
