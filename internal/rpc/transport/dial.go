package transport

import (
	"context"
	"errors"
	"net"
	"time"
)

// These apply to streams and to the connections of calls.
const (
	// dialInterval is the time between two connection attempts to an unreachable address.
	dialInterval = 80 * time.Millisecond
	// dialTimeout ends one attempt where the kernel would first retransmit its SYN.
	dialTimeout = time.Second
	// connectTimeout bounds dialing together with the handshakes.
	connectTimeout = 5 * time.Second
	// acknowledgementTimeout closes a connection whose data stays unacknowledged (it is
	// TCP_USER_TIMEOUT). Without it, TCP's exponential backoff would outlast a silent partition.
	acknowledgementTimeout = time.Second
)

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
