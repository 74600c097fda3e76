package batchconn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	// maxRefusedDelay replaces maxReconnectDelay while either side refuses the other's credentials. Each redial costs the node a TLS handshake.
	maxRefusedDelay = 10 * time.Second
	// demandTimeout is how long an unreachable address is remembered after the last call to it.
	demandTimeout = 10 * time.Second
)

// run opens one stream after another until ctx is done, or the node is unreachable and no longer called.
func (c *connection) run(ctx context.Context) {
	backoff := task.NewBackoff(minReconnectDelay, task.NoLimit)
	maxDelay, lastDemand := maxReconnectDelay, time.Now() // The first dial may fail before its call is added.
	for {
		cause := c.runStream(ctx)
		if ctx.Err() != nil {
			cause = router.ErrClosed
		}
		c.mutex.Lock()
		if c.failure == nil {
			backoff.Reset()
			maxDelay = maxReconnectDelay
		}
		c.failCalls(cause)
		c.timedPingID = 0
		c.appendPing() // Its response, on the next stream, ends the failure.
		c.mutex.Unlock()
		maxDelay = selectMaxDelay(cause, maxDelay)
		backoff.Clamp(0, maxDelay)
		if !c.awaitRedial(ctx, backoff.Get(), &lastDemand) {
			return
		}
		backoff.Double()
	}
}

// selectMaxDelay keeps previous after a timeout or a closed connection, because a full handshake queue causes both.
// A failed TCP dial costs the node no handshake, and the next process at the address may have other credentials.
func selectMaxDelay(cause error, previous time.Duration) time.Duration {
	var verificationError *tls.CertificateVerificationError
	if refusal, _ := convertCallError(cause); refusal != nil || errors.As(cause, &verificationError) {
		return maxRefusedDelay
	}
	var networkError *net.OpError
	if errors.As(cause, &networkError) && networkError.Op == "dial" {
		return maxReconnectDelay
	}
	return previous
}

// awaitRedial returns false if run must end. Each redial but the first needs a new call,
// or else a whole cluster would dial a failed catalog replica ten times a second.
func (c *connection) awaitRedial(ctx context.Context, delay time.Duration, lastDemand *time.Time) bool {
	isDue := delay == minReconnectDelay
	recordDemand := func() {
		if c.isInDemand.Swap(false) {
			*lastDemand, isDue = time.Now(), true
		}
	}
	for {
		recordDemand()
		if ctx.Err() != nil || time.Since(*lastDemand) > demandTimeout {
			return false
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
		}
		recordDemand()
		if isDue {
			return true
		}
	}
}

// runStream returns the reason why the stream ended, once its goroutines have.
func (c *connection) runStream(ctx context.Context) error {
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog.Go(func() { cancel(c.runWatchdog(ctx)) })
	stream, err := c.config.Dialer.Open(attachHeaders(ctx, c.config), c.address, batchwire.ServiceName)
	if err == nil {
		c.setStream(stream)
		stream.StartWriter(c.takeBatch)
		err = c.receiveBatches(stream)
		c.setStream(nil)
		stream.Close()
	}
	cancel(err)
	return context.Cause(ctx)
}

func (c *connection) setStream(stream *framing.Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
}

func (c *connection) receiveBatches(stream *framing.Stream) (err error) {
	batch, partial := &wire.ResponseBatch{}, partialResponses{}
	defer c.isDelivering.Store(false)
	var frame []byte
	var buffer []*call
	for {
		c.isDelivering.Store(false)
		if frame, err = stream.ReadFrame(frame); err != nil {
			return err
		}
		c.isDelivering.Store(true)
		if err = partial.decodeFrame(frame, batch); err != nil {
			return fmt.Errorf("decode a batch of responses: %w", err)
		}
		if cap(frame) > 2*maxBatchBytes {
			frame = nil
		}
		buffer = c.deliverResponses(batch.Responses, buffer)
		clear(batch.Responses)
	}
}
