package batchconn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

// ServiceName is the framing service that Pool calls. Each frame is a RequestBatch or a ResponseBatch.
const ServiceName = "shards"

// streamLimits bounds the memory of one stream.
type streamLimits struct {
	// Requests beyond activeCount or activeBytes, submitted and not answered, get CODE_OVERLOADED.
	activeCount, activeBytes int
	// While more than pauseBytes of responses are unsent, the stream reads no request.
	pauseBytes int
	// Beyond dropBytes, which active reads can still reach, responses lose their data and the client retries.
	dropBytes int
	// A stream is closed if no batch has arrived and no backlog of responses has advanced between two checks, idleCheckInterval apart. 0 means never.
	idleCheckInterval time.Duration
	// ownerID, unless it is nil, is the tenant that all large requests count toward.
	ownerID *uint64
}

var defaultLimits = streamLimits{
	activeCount: 1 << 16, activeBytes: 256 << 20, pauseBytes: 16 << 20, dropBytes: 128 << 20, idleCheckInterval: wire.IdleTimeout / 2,
}

// responseOverheadBytes approximates the memory of a wire.Response beyond its encoded size.
const responseOverheadBytes = 256

// maxQueuedResponses pauses a stream as pauseBytes does. It bounds the responses without data, which count toward no budget.
const maxQueuedResponses = 512

// NewHandler serves streams of ServiceName. It answers OPERATION_PING itself and passes the rest to submit.
// A node's streams share budget, whose capacity is at least membudget.MinCapacity.
// A large request counts toward the tenant ownerID or, if that is nil, toward the one that it names.
func NewHandler(submit SubmitFunction, budget *membudget.Budget, ownerID *uint64) framing.Handler {
	limits := defaultLimits
	limits.ownerID = ownerID
	return newHandler(submit, budget, limits)
}

func newHandler(submit SubmitFunction, budget *membudget.Budget, limits streamLimits) framing.Handler {
	return func(stream *framing.Stream) error {
		state := &serverStream{writer: stream, budget: budget, limits: limits, receiverSignal: make(chan struct{}, 1)}
		// safeguard: fix-stalled-reader
		defer state.releaseMemory()
		stream.StartWriter(state.takeResponses)
		stream.ObserveReads(state.reportProgress)
		go state.closeWhenIdle(stream)
		for state.awaitCapacity(stream.Context()) {
			state.progressAt = time.Time{}
			frame, grant, err := state.receiveFrame(stream)
			if err != nil {
				return err
			}
			if err := state.submitFrame(frame, grant, submit); err != nil {
				return err
			}
		}
		return nil
	}
}

// submitFrame takes over grant. It submits frame in parts, because a request of 2 bytes and its refusal take several hundred in memory.
func (s *serverStream) submitFrame(frame []byte, grant membudget.Grant, submit SubmitFunction) error {
	for remaining := frame; ; grant = (membudget.Grant{}) {
		part, rest, err := splitBatch(remaining)
		if len(part) < len(frame) {
			part = slices.Clone(part) // A request in progress must not retain more than its batch's size.
		}
		var requests []*wire.Request
		if err == nil {
			requests, err = decodeBatch(part)
		}
		if err != nil {
			grant.Release()
			return err
		}
		s.submitBatch(requests, &activeBatch{submit: submit, size: len(part), grant: grant})
		if remaining = rest; len(rest) == 0 || !s.awaitCapacity(s.writer.Context()) {
			return nil
		}
	}
}

// streamWriter is the sending side of a framing.Stream.
type streamWriter interface {
	membudget.Connection
	ScheduleWrite()
	WriteNow()
	Close()
	Context() context.Context
}

// serverStream is the state of one client's stream.
type serverStream struct {
	writer streamWriter
	budget *membudget.Budget
	limits streamLimits
	// receiverSignal has capacity 1.
	receiverSignal chan struct{}
	// progressAt is the time of the arriving frame's first bytes or last keepalive, or zero. It belongs to the receiver.
	progressAt time.Time
	// admission belongs to the receiver.
	admission batchAdmission

	mutex                    sync.Mutex
	activeCount, activeBytes int
	queue                    []queuedResponse
	// unsentBytes is the cost of queue.
	unsentBytes int
	// hasReceived is set by each batch, by reportProgress and by takeResponses, and cleared by closeWhenIdle.
	hasReceived bool
	deferred    []deferredRead
	// holderCount is the number of responses in queue that hold memory. writing is the memory of those in the socket's backlog.
	holderCount int
	writing     heldMemory
	// stopWatch is not nil exactly while one of those two is not zero.
	stopWatch func()
	isClosed  bool

	// batch belongs to takeResponses.
	batch wire.ResponseBatch
}

type queuedResponse struct {
	response *wire.Response
	cost     int
	memory   heldMemory
	// exceedsBudget is set if the response needs memory and got none.
	exceedsBudget bool
}

// activeBatch counts as active until its last request is answered, because they share one buffer. The stream's mutex guards it.
type activeBatch struct {
	submit          SubmitFunction
	size            int
	grant           membudget.Grant
	unansweredCount int
	// reads are the requests that may be deferred. deferredAt is when the first one was.
	reads      []*wire.Request
	deferredAt time.Time
}

// closeWhenIdle returns when stream has ended. A client pings while it waits for a response, and dials again for its next call.
func (s *serverStream) closeWhenIdle(stream *framing.Stream) {
	defer stream.Close()
	for ticks, isActive := time.Tick(s.limits.idleCheckInterval), true; isActive; {
		select {
		case <-ticks:
		case <-stream.Context().Done():
			return
		}
		s.mutex.Lock()
		isActive, s.hasReceived = s.hasReceived || s.activeCount > 0, false
		s.mutex.Unlock()
	}
}

// reportProgress follows each read of the socket. It sends keepalives while a frame arrives slowly, because the client's ping is behind that frame.
func (s *serverStream) reportProgress() {
	now := time.Now()
	if s.progressAt.IsZero() {
		s.progressAt = now
	}
	if now.Sub(s.progressAt) < keepaliveInterval {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progressAt, s.hasReceived = now, true
	if len(s.queue) == 0 {
		s.enqueueResponse(&wire.Response{}, nil, 0)
		s.writer.ScheduleWrite()
	}
}

// hasCapacity requires s.mutex.
func (s *serverStream) hasCapacity() bool {
	return s.unsentBytes <= s.limits.pauseBytes && len(s.queue) <= maxQueuedResponses
}

// awaitCapacity blocks while the client does not read its responses. It returns false once ctx is done.
func (s *serverStream) awaitCapacity(ctx context.Context) bool {
	for {
		s.mutex.Lock()
		hasCapacity := s.hasCapacity()
		s.mutex.Unlock()
		if hasCapacity {
			return true
		}
		select {
		case <-s.receiverSignal:
		case <-ctx.Done():
			return false
		}
	}
}

func (s *serverStream) submitBatch(requests []*wire.Request, batch *activeBatch) {
	admitted := requests[:0]
	s.mutex.Lock()
	s.hasReceived = true
	for index, request := range requests {
		switch {
		case request.Operation == wire.Operation_OPERATION_PING:
			s.enqueueResponse(&wire.Response{Id: request.Id}, nil, 0)
		case s.activeCount >= s.limits.activeCount || s.activeBytes >= s.limits.activeBytes:
			refusal := wire.Refusef(wire.Code_CODE_OVERLOADED, "the stream has %d requests and %d bytes in progress; the limits are %d and %d",
				s.activeCount, s.activeBytes, s.limits.activeCount, s.limits.activeBytes)
			refusal.Id = request.Id
			s.enqueueResponse(refusal, nil, 0)
		default:
			s.activeCount++
			admitted = append(admitted, request)
			if (request.IsSheddable() && !request.IsWrite()) || request.IsList() {
				batch.reads = append(slices.Grow(batch.reads, len(requests)-index), request)
			}
		}
	}
	batch.unansweredCount = len(admitted)
	if len(admitted) < len(requests) {
		s.writer.ScheduleWrite()
	}
	if len(admitted) == 0 {
		s.mutex.Unlock()
		batch.grant.Release()
		return
	}
	s.activeBytes += batch.size
	s.mutex.Unlock()
	batch.submit(admitted, func(response *wire.Response) { s.finishRequest(batch, response, 0) })
}

// finishRequest sends response, or defers its read. It takes over reservedBytes of the budget.
func (s *serverStream) finishRequest(batch *activeBatch, response *wire.Response, reservedBytes int64) {
	s.mutex.Lock()
	if !s.enqueueResponse(response, batch, reservedBytes) {
		s.mutex.Unlock()
		return
	}
	s.activeCount--
	batch.unansweredCount--
	if batch.unansweredCount == 0 {
		s.activeBytes -= batch.size
		batch.grant.Release()
	}
	isFirst, isLast := len(s.queue) == 1, s.activeCount == 0
	s.mutex.Unlock()
	if isFirst && isLast && len(response.Items) == 0 { // No other response can join it, and it is not a page.
		s.writer.WriteNow()
	} else if isFirst {
		s.writer.ScheduleWrite()
	}
}

// enqueueResponse returns false if it has deferred the read instead. batch may be nil for a response without data. It requires s.mutex.
func (s *serverStream) enqueueResponse(response *wire.Response, batch *activeBatch, reservedBytes int64) bool {
	if s.isClosed {
		s.budget.Release(reservedBytes)
		return true
	}
	queued := queuedResponse{response: response, cost: response.SizeVT() + responseOverheadBytes, memory: heldMemory{largeBytes: reservedBytes}}
	if len(response.Value) > 0 || len(response.Items) > 0 {
		var isReserved bool
		switch queued.memory, isReserved = s.reserveResponse(int64(queued.cost), reservedBytes); {
		case !isReserved && s.deferRead(batch, response.Id, int64(queued.cost)):
			return false
		case s.unsentBytes > s.limits.dropBytes:
			queued.response = wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
				"the response was dropped: the stream has %d unsent bytes; the limit is %d", s.unsentBytes, s.limits.dropBytes).WithID(response.Id)
			queued.cost = queued.response.SizeVT() + responseOverheadBytes
		default:
			queued.exceedsBudget = !isReserved
		}
	}
	s.unsentBytes += queued.cost
	s.queue = append(s.queue, queued)
	if queued.memory != (heldMemory{}) {
		s.holderCount++
		if s.stopWatch == nil {
			s.watchWrite(maxBatchBytes)
		}
	}
	return true
}

// takeResponses is the stream's framing.Source.
func (s *serverStream) takeResponses(buffer []byte) (extended []byte, hasMore bool) {
	responses, cost := s.batch.Responses[:0], 0
	s.mutex.Lock()
	s.writing.release(s.budget) // The socket has accepted the previous batch.
	for _, queued := range s.queue {
		if cost > 0 && cost+queued.cost > maxBatchBytes {
			break
		}
		responses, cost = append(responses, queued.response), cost+queued.cost
		if queued.memory != (heldMemory{}) {
			s.holderCount--
			s.writing.add(queued.memory)
		}
	}
	s.watchWrite(cost)
	if !s.hasCapacity() {
		notify(s.receiverSignal)
	}
	hasMore = len(responses) < len(s.queue)
	if hasMore {
		s.hasReceived = true // The client is reading a backlog, during which awaitCapacity may block its pings.
		clear(s.queue[:len(responses)])
		s.queue = s.queue[len(responses):]
	} else {
		s.queue = slices.Delete(s.queue, 0, len(responses))
	}
	s.unsentBytes -= cost
	hasMore = hasMore || s.writing != (heldMemory{}) // The next call releases it.
	s.mutex.Unlock()
	if len(responses) == 0 {
		return buffer, false
	}
	s.batch.Responses = responses
	defer clear(responses)
	size := s.batch.SizeVT()
	return appendMessage(framing.AppendHeader(buffer, size), &s.batch, size), hasMore
}
