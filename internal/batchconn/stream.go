package batchconn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/driftproof/driftproof/internal/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// windowBytes is the HTTP/2 flow-control window. A static one avoids gRPC's bandwidth-estimation pings.
	windowBytes       = 16 << 20
	socketBufferBytes = 128 << 10

	minReconnectDelay = 5 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	// demandTimeout is how long an unreachable address is redialed after the last call to it.
	demandTimeout = 10 * time.Second
)

// run opens one stream after another until ctx is done, or the node is unreachable and no longer called.
func (c *connection) run(ctx context.Context) {
	delay, lastDemand := minReconnectDelay, time.Time{}
	for {
		cause := c.runStream(ctx)
		if ctx.Err() != nil {
			cause = router.ErrClosed
		}
		c.mutex.Lock()
		if c.failure == nil {
			delay = minReconnectDelay
		}
		c.failCalls(cause)
		c.timedPingID = 0
		c.appendPing() // Its response, on the next stream, ends the failure.
		c.mutex.Unlock()
		if c.isInDemand.Swap(false) {
			lastDemand = time.Now()
		}
		if ctx.Err() != nil || time.Since(lastDemand) > demandTimeout {
			return
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
		}
		delay = min(2*delay, maxReconnectDelay)
	}
}

// runStream returns the reason why the stream ended, once its goroutines have. Each stream has its
// own gRPC channel, so neither gRPC's nor TCP's exponential backoff delays a reconnection.
func (c *connection) runStream(ctx context.Context) error {
	channel, err := grpc.NewClient("passthrough:///"+c.address, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(c.dial),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithWriteBufferSize(socketBufferBytes),
		grpc.WithReadBufferSize(socketBufferBytes),
		grpc.WithDisableRetry(),
	}, c.dialOptions...)...)
	if err != nil {
		return err
	}
	defer func() { _ = channel.Close() }() // Fails only if it is already closed.
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	tasks.Go(func() { cancel(c.runWatchdog(ctx)) })
	stream, err := wire.NewShardsClient(channel).Stream(ctx,
		grpc.ForceCodecV2(&copyingCodec{}), grpc.MaxCallRecvMsgSize(wire.MaxMessageBytes))
	if err == nil {
		tasks.Go(func() { c.sendBatches(ctx, stream) })
		err = c.receiveBatches(stream)
	}
	cancel(err)
	return context.Cause(ctx)
}

func (c *connection) sendBatches(ctx context.Context, stream grpc.ClientStream) {
	message := &wire.RequestBatch{}
	for ctx.Err() == nil {
		batch := c.takeBatch()
		if batch == nil {
			select {
			case <-c.senderWake:
				// The first caller wakes this goroutine ahead of the other runnable ones. Let them join the batch.
				runtime.Gosched()
			case <-ctx.Done():
			}
			continue
		}
		// Unknown fields are marshaled verbatim, so the receiver sees an ordinary RequestBatch.
		message.ProtoReflect().SetUnknown(batch.data)
		if stream.SendMsg(message) != nil {
			return // RecvMsg reports the cause.
		}
		if batch.data = batch.data[:0]; cap(batch.data) <= 2*maxBatchBytes {
			batchPool.Put(batch)
		}
	}
}

func (c *connection) receiveBatches(stream grpc.ClientStream) error {
	batch := &wire.ResponseBatch{}
	var buffer []*call
	for {
		if err := stream.RecvMsg(batch); err != nil {
			return err
		}
		c.hasReceived.Store(true)
		buffer = c.deliverResponses(batch.Responses, buffer)
		clear(batch.Responses)
	}
}

// copyingCodec gives each decoded value its own allocation, so that a caller who keeps one does not pin a whole batch.
// It serves one stream.
type copyingCodec struct {
	wire.Codec
	// buffer is reused for each message. gRPC's pool would zero 1 MiB for any message above 32 KiB.
	buffer []byte
}

func (c *copyingCodec) Unmarshal(data mem.BufferSlice, value any) error {
	batch, ok := value.(*wire.ResponseBatch)
	if !ok {
		return fmt.Errorf("cannot unmarshal into %T, expected a ResponseBatch", value)
	}
	buffer := slices.Grow(c.buffer, data.Len())[:data.Len()]
	data.CopyTo(buffer)
	if cap(buffer) <= 2*maxBatchBytes {
		c.buffer = buffer[:0]
	}
	*batch = wire.ResponseBatch{Responses: batch.Responses[:0]}
	return batch.UnmarshalVT(buffer)
}

func (c *connection) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &observedSocket{Conn: socket, hasReceived: &c.hasReceived}, nil
}

// observedSocket reports received bytes, so that a large response in transit does not count as silence.
type observedSocket struct {
	net.Conn
	hasReceived *atomic.Bool
}

func (s *observedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.hasReceived.Store(true)
	}
	return count, err
}
