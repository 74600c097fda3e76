package node

// A graceful stop fails no request, because each step ends one way in which a request can still arrive:
//
//  1. The probes fail and the node transfers its leaderships. It serves as before, until load balancers have noticed.
//  2. The ports refuse new connections, and each HTTP response closes its connection. Callers know that a refused connection has sent nothing.
//  3. The servers close idle connections, send GOAWAY, and complete the requests in progress.
//  4. The store stops. The streams of peers and Go clients end last, and their callers repeat what was in progress.
//
// journal/decisions/graceful-stop.md has the alternatives.

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// drainTimeout bounds the transfer of leaderships.
	drainTimeout = 5 * time.Second
	// probeLifetime is how long a successful probe shows that a load balancer may use the node.
	probeLifetime = time.Minute
	// lingerPeriod lets the request of a connection that was just established or answered arrive.
	lingerPeriod = 500 * time.Millisecond
	// completionTimeout bounds the wait for requests in progress. With the default delay, a stop fits the 30 s that Kubernetes allows.
	completionTimeout = 20 * time.Second
	// closeTimeout bounds the delivery of responses after the store has stopped.
	closeTimeout = time.Second
)

// shutdownState is what a stop shows to the servers. It is safe for concurrent use.
type shutdownState struct {
	isStopping atomic.Bool
	// probedAt is the time of the last successful probe, or nil.
	probedAt atomic.Pointer[time.Time]
	// closing is server.Config.Closing.
	closing chan struct{}
}

// wrapProbe returns a check that also fails during a stop, and that records its successes.
func (s *shutdownState) wrapProbe(checkReady func() error) func() error {
	return func() error {
		if s.isStopping.Load() {
			return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is stopping")
		}
		err := checkReady()
		if err == nil {
			s.probedAt.Store(new(time.Now()))
		}
		return err
	}
}

// failProbes returns how long load balancers may continue to send requests: configuredDelay, or 0 if none polls the node.
func (s *shutdownState) failProbes(configuredDelay time.Duration) time.Duration {
	s.isStopping.Store(true)
	if probedAt := s.probedAt.Load(); probedAt == nil || time.Since(*probedAt) > probeLifetime {
		return 0
	}
	return configuredDelay
}

// servers are the node's three protocols.
type servers struct {
	stream *framing.Server
	grpc   *grpc.Server
	http   *http.Server
}

// stopGracefully performs steps 1 to 3. It returns early once ctx is done.
func (p *process) stopGracefully(ctx context.Context, listeners listeners, servers servers) {
	logger, delay := p.config.Logger, p.shutdown.failProbes(p.config.ShutdownDelay)
	logger.Info("stopping", "shutdown_delay", delay.String())
	delayEnd := time.Now().Add(delay)
	drainContext, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := p.node.Drain(drainContext); err != nil {
		logger.Warn("stopping before every leadership has been handed over", "error", err)
	}
	sleepUntil(ctx, delayEnd)

	if err := errors.Join(connlimit.RefuseNewConnections(listeners.http), connlimit.RefuseNewConnections(listeners.grpc)); err != nil {
		logger.Warn("cannot refuse new connections, so the last ones may be reset", "error", err)
	}
	close(p.shutdown.closing)
	sleepUntil(ctx, time.Now().Add(lingerPeriod))

	if !runConcurrently(ctx, completionTimeout, servers.grpc.GracefulStop, servers.shutDownHTTP) {
		logger.Warn("stopping before every request has completed")
	}
}

// shutDownHTTP returns once the requests in progress have completed, or close has aborted them.
func (s servers) shutDownHTTP() {
	_ = s.http.Shutdown(context.Background()) // It fails only if the listener is closed already.
}

// close aborts what remains. It does not wait for a handler that a stalled disk blocks.
func (s servers) close() {
	runConcurrently(context.Background(), closeTimeout, s.shutDownHTTP, func() {
		s.grpc.Stop()
		s.stream.Close()
	})
	_ = s.http.Close()
}

// runConcurrently reports whether all functions have returned within timeout and before the end of ctx. It does not stop them.
func runConcurrently(ctx context.Context, timeout time.Duration, functions ...func()) bool {
	var running sync.WaitGroup
	for _, function := range functions {
		running.Go(function)
	}
	finished := make(chan struct{})
	go func() {
		running.Wait()
		close(finished)
	}()
	select {
	case <-finished:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	<-ctx.Done()
}
