package batchconn

import (
	"container/list"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

var errQueueFull = fmt.Errorf("%w: the send queue stayed full until the timeout", router.ErrNotSent)

// call is one outstanding request. Whoever removes it from connection.calls sends its one result.
type call struct {
	result chan callResult
	// index tells apart the calls that share result.
	index int
	// expiryTick is the watchdog tick at which the call fails, unless postponeExpiry keeps it.
	expiryTick uint64
	ctx        context.Context
	size       int
	// mayWait is wire.Request.MayWait.
	mayWait bool
	// overdueAtID is the connection's lastID when the router.IdleTimeout of ctx passed, or 0.
	overdueAtID uint64
}

func (c *call) finish(result callResult) {
	result.index = c.index
	c.result <- result
}

type callResult struct {
	index    int
	response *wire.Response
	err      error
}

// connection holds the calls to one address, across the streams that run opens in turn.
type connection struct {
	address string
	config  Config
	// watchdogSignal has capacity 1.
	watchdogSignal chan struct{}
	// hasReceived is set by a completed dial or any bytes from the node, and cleared by each watchdog tick.
	hasReceived atomic.Bool
	// isDelivering is set while the reader handles a frame, and so cannot see further bytes.
	isDelivering atomic.Bool
	// isInDemand is set by a call that failed fast, and cleared by run.
	isInDemand atomic.Bool
	silences   silenceHistory
	// callPool is not global, because a channel must not cross the boundary of a synctest bubble.
	callPool sync.Pool

	mutex sync.Mutex
	// stream is nil unless the node has accepted one.
	stream *framing.Stream
	calls  map[uint64]*call
	// waitingCount counts the calls with mayWait.
	waitingCount int
	queue        []*encodedBatch
	coalescing   coalescing
	// spaceWaiters has a *spaceWaiter for each call that waits for the queue to shrink, oldest first.
	spaceWaiters list.List
	// sentID <= lastID. A request with an ID above sentID is still in queue. ID 0 is a ping that is not timed.
	lastID, sentID uint64
	tick           uint64
	// timedPingID is the unanswered ping that was queued at timedPingAt, or 0.
	timedPingID uint64
	timedPingAt time.Time
	// answeredPingID is the last timed ping whose response followed all earlier ones. roundTripTicks is how long the last one took, unless resumeAfterSilence has raised it.
	answeredPingID uint64
	roundTripTicks int
	// latePingID was timedPingID when a silence of an open stream last failed the calls.
	latePingID uint64
	// idleTicks is the router.IdleTimeout of the last such call that a silence has failed, or 0.
	idleTicks int
	// failure is not nil while the node is unreachable or silent. calls is then empty.
	failure error
}

func newConnection(address string, config Config) *connection {
	c := &connection{address: address, config: config, calls: map[uint64]*call{}, watchdogSignal: make(chan struct{}, 1)}
	c.callPool.New = func() any { return &call{result: make(chan callResult, 1)} }
	if config.Dialer.Connect == nil {
		c.config.Dialer.Connect = dialWithoutLinger
	}
	c.config.Dialer.OnReceive = func() { c.hasReceived.Store(true) }
	return c
}

func notify(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *connection) call(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	pending := c.callPool.Get().(*call)
	pending.ctx, pending.overdueAtID = ctx, 0
	defer func() {
		pending.ctx = nil
		c.callPool.Put(pending)
	}()
	idleStream, err := c.enqueueCall(ctx, request, pending)
	if err != nil {
		return nil, err
	}
	if idleStream != nil {
		idleStream.WriteNow()
	}
	if done := ctx.Done(); done != nil {
		select {
		case result := <-pending.result:
			return result.response, result.err
		case <-done:
			c.deliverResult(request.Id, callResult{err: ctx.Err()})
		}
	}
	result := <-pending.result
	return result.response, result.err
}

// enqueueCall returns the stream if the call is its only one. The caller then writes it, and saves a wake-up.
func (c *connection) enqueueCall(ctx context.Context, request *wire.Request, pending *call) (idleStream *framing.Stream, err error) {
	timeout := request.GetTimeout()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isQueueFull() {
		defer c.releaseQueueSpace()
		if timeout, err = c.awaitQueueSpace(ctx, timeout); err != nil {
			return nil, err
		}
		request.TimeoutMs = uint32(timeout.Milliseconds()) + 1
	}
	if c.failure != nil {
		c.isInDemand.Store(true)
		return nil, c.failure
	}
	c.lastID++
	request.Id = c.lastID
	wasEmpty := len(c.queue) == 0
	pending.size = c.appendRequest(request)
	pending.expiryTick = c.tick + countTicks(timeout+expiryGrace)
	if c.calls[request.Id], pending.mayWait = pending, request.MayWait(); pending.mayWait {
		c.waitingCount++
	}
	if len(c.calls) == 1 {
		notify(c.watchdogSignal)
		return c.stream, nil
	}
	if wasEmpty {
		c.startBatch()
	} else {
		c.sendDueBatch()
	}
	return nil, nil
}

// appendRequest encodes request into the queue and returns its size. It requires c.mutex.
func (c *connection) appendRequest(request *wire.Request) int {
	size := request.SizeVT()
	if count := len(c.queue); count == 0 || len(c.queue[count-1].data)+size > maxBatchBytes {
		c.queue = append(c.queue, batchPool.Get().(*encodedBatch))
	}
	batch := c.queue[len(c.queue)-1]
	batch.data, batch.lastID = appendRequestField(batch.data, request, size), c.lastID
	return size
}

// appendPing times the ping unless an earlier one is being timed. It requires c.mutex.
func (c *connection) appendPing() {
	ping := &wire.Request{Operation: wire.Operation_OPERATION_PING}
	if c.timedPingID == 0 {
		c.lastID++
		ping.Id, c.timedPingID, c.timedPingAt = c.lastID, c.lastID, time.Now()
	}
	c.appendRequest(ping)
	c.scheduleWrite()
}

// countPingTicks returns the age of the timed ping, up to getRedialTicks. It requires c.mutex.
func (c *connection) countPingTicks() int {
	return min(int(time.Since(c.timedPingAt)/tickInterval), c.getRedialTicks())
}

// takeBatch is the stream's framing.Source.
func (c *connection) takeBatch(buffer []byte) (extended []byte, hasMore bool) {
	c.mutex.Lock()
	if len(c.queue) == 0 {
		c.mutex.Unlock()
		return buffer, false
	}
	batch := c.queue[0]
	c.queue, c.sentID = slices.Delete(c.queue, 0, 1), batch.lastID
	hasMore = len(c.queue) > 0
	c.releaseQueueSpace()
	c.mutex.Unlock()
	buffer = framing.AppendFrame(buffer, batch.data)
	batch.data = batch.data[:0]
	if cap(batch.data) <= 2*maxBatchBytes {
		batchPool.Put(batch)
	}
	return buffer, hasMore
}

func (c *connection) deliverResult(id uint64, result callResult) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finishCall(id, result)
}

// finishCall does nothing if the call has already finished. It requires c.mutex.
func (c *connection) finishCall(id uint64, result callResult) {
	if pending := c.removeCall(id); pending != nil {
		pending.finish(result)
	}
}

// removeCall returns nil if the call has already finished. It requires c.mutex.
func (c *connection) removeCall(id uint64) *call {
	pending := c.calls[id]
	if delete(c.calls, id); pending != nil && pending.mayWait {
		c.waitingCount--
	}
	return pending
}

// deliverResponses also ends a failure, because the node answers again. It unblocks the callers
// outside the mutex, which they need for their next calls. It returns the buffer for reuse.
func (c *connection) deliverResponses(responses []*wire.Response, buffer []*call) []*call {
	buffer = buffer[:0]
	c.mutex.Lock()
	c.failure = nil
	for _, response := range responses {
		if c.timedPingID != 0 && response.Id == c.timedPingID {
			if !response.HasMore {
				c.answeredPingID = response.Id
			}
			c.timedPingID, c.roundTripTicks = 0, c.countPingTicks()
		}
		buffer = append(buffer, c.removeCall(response.Id))
	}
	c.sendDueBatch()
	c.mutex.Unlock()
	for index, pending := range buffer {
		if pending != nil {
			pending.finish(callResult{response: responses[index]})
		}
	}
	return buffer
}

// failCalls fails every outstanding call, and every new one until the node answers. It requires c.mutex.
func (c *connection) failCalls(cause error) {
	unresolved := fmt.Errorf("node at %s: %w", c.address, cause)
	c.failure = fmt.Errorf("%w: %w", router.ErrNotSent, unresolved)
	if len(c.calls) > 0 {
		c.isInDemand.Store(true)
	}
	for id := range c.calls {
		if id > c.sentID {
			c.finishCall(id, callResult{err: c.failure})
		} else {
			c.finishCall(id, callResult{err: unresolved})
		}
	}
	if c.timedPingID > c.sentID {
		c.timedPingID = 0
	}
	c.queue, c.sentID = nil, c.lastID
	c.releaseQueueSpace()
}
