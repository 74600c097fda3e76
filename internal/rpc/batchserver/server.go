// Package batchserver is the node's end of the protocol in package batchwire.
//
// A batch of small requests takes no part of the node's account, and starts no goroutine. Large requests,
// and the responses that a client has not read, are charged to their tenants.
package batchserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

// streamLimits bounds the memory of one stream that no owner is charged for.
type streamLimits struct {
	// Requests beyond activeCount or activeBytes, submitted and not answered, get CODE_OVERLOADED.
	activeCount, activeBytes int
	// While more than pauseBytes of uncharged responses are unsent, the stream reads no request.
	pauseBytes int
	// Beyond dropBytes, which active requests can still reach, such responses lose their data and the client retries.
	dropBytes int
	// A stream is closed if no batch has arrived and no queue of responses has advanced between two checks, idleCheckInterval apart.
	idleCheckInterval time.Duration
}

var defaultLimits = streamLimits{
	activeCount: 1 << 16, activeBytes: 256 << 20, pauseBytes: 16 << 20, dropBytes: 128 << 20, idleCheckInterval: wire.IdleTimeout / 2,
}

// maxQueuedResponses pauses a stream as pauseBytes does. It bounds the responses without data.
const maxQueuedResponses = 512

// CheckClusterID refuses the hello of a stream that is for another cluster than actual.
func CheckClusterID(ctx context.Context, actual string) error {
	for _, expected := range metadata.ValueFromIncomingContext(ctx, batchwire.ClusterHeader) {
		if actual != expected {
			return status.Errorf(codes.FailedPrecondition, "the sender expects cluster ID %.64q, but this node has %q", expected, actual)
		}
	}
	return nil
}

// NewHandler serves streams of batchwire.ServiceName. It answers OPERATION_PING itself and passes the rest to submit.
// A request counts toward owner or, if that is nil, toward the tenant that it names.
func NewHandler(submit batchwire.SubmitFunction, account *admission.Account, owner *admission.Owner) framing.Handler {
	return NewCountingHandler(submit, account, owner, nil)
}

// NewCountingHandler is NewHandler with a function that gets the outcome of each request but a ping. That must not block.
func NewCountingHandler(submit batchwire.SubmitFunction, account *admission.Account, owner *admission.Owner, count CountFunction) framing.Handler {
	return newHandler(submit, account, owner, count, defaultLimits)
}

func newHandler(submit batchwire.SubmitFunction, account *admission.Account, owner *admission.Owner, count CountFunction, limits streamLimits) framing.Handler {
	return func(stream *framing.Stream) error {
		state := newServerStream(stream, submit, account, owner, limits)
		state.count = count
		state.outbox.acceptsChunks = stream.GetPeerRevision() >= framing.ChunkRevision
		// safeguard: fix-stalled-reader
		defer state.releaseMemory()
		stream.StartWriter(state.takeResponses)
		stream.ObserveReads(state.reportProgress)
		go state.closeWhenIdle(stream)
		for state.awaitCapacity(stream.Context()) {
			state.progressAt = time.Time{}
			frame, memory, err := state.receiveFrame(stream)
			if err != nil {
				return err
			}
			if err := state.submitFrame(frame, memory); err != nil {
				return err
			}
		}
		return nil
	}
}

// streamWriter is the part of a framing.Stream that goroutines other than its reader use.
type streamWriter interface {
	GetReceivedBytes() int64
	ScheduleWrite()
	OfferWrite()
	WriteNow()
	Close()
	Context() context.Context
}

// serverStream is the state of one client's stream.
type serverStream struct {
	writer  streamWriter
	submit  batchwire.SubmitFunction
	account *admission.Account
	owner   *admission.Owner
	limits  streamLimits
	// count may be nil.
	count CountFunction
	// receiverSignal has capacity 1.
	receiverSignal chan struct{}
	// progressAt is the time of the arriving frame's first bytes or last keepalive, or zero. It belongs to the receiver.
	progressAt time.Time

	mutex                    sync.Mutex
	activeCount, activeBytes int
	outbox                   outbox
	// uploads has the reservations that wait for memory or for their request, by the ID of their ping.
	uploads map[uint64]*upload
	// deferredCounts has the number of reads that wait for memory, and no zero value.
	deferredCounts map[admission.Owner]int
	// hasReceived is set by each batch, by reportProgress and by takeResponses, and cleared by closeWhenIdle.
	hasReceived bool
	// stopWatch is not nil exactly while outbox holds memory.
	stopWatch func()
	isClosed  bool
}

func newServerStream(writer streamWriter, submit batchwire.SubmitFunction, account *admission.Account, owner *admission.Owner, limits streamLimits) *serverStream {
	s := &serverStream{
		writer: writer, submit: submit, account: account, owner: owner, limits: limits,
		receiverSignal: make(chan struct{}, 1), uploads: map[uint64]*upload{}, deferredCounts: map[admission.Owner]int{},
	}
	s.outbox.lanes, s.outbox.expressMemory = map[admission.Owner]*lane{}, account.Small.NewReservation(s.getOwner(0), s)
	return s
}

func (s *serverStream) getOwner(tenantID uint64) admission.Owner {
	if s.owner != nil {
		return *s.owner
	}
	return admission.Owner{TenantID: tenantID}
}

// activeBatch counts as active until its last request is answered, because they share one buffer. The stream's mutex guards it.
type activeBatch struct {
	size int
	// memory is nil unless the batch is one large request.
	memory          *admission.Reservation
	unansweredCount int
	// reads are the requests that may be repeated. deferredAt is when the first one found no memory for its response.
	reads      []*wire.Request
	deferredAt time.Time
	operations operationTable
}

// submitFrame takes over memory. It submits frame in parts, because a request of 2 bytes and its refusal take several hundred in memory.
func (s *serverStream) submitFrame(frame []byte, memory *admission.Reservation) error {
	for remaining := frame; ; memory = nil {
		part, rest, err := splitBatch(remaining)
		if len(part) < len(frame) {
			part = slices.Clone(part) // A request in progress must not retain more than its batch's size.
		}
		var requests []*wire.Request
		if err == nil {
			requests, err = decodeBatch(part)
		}
		if err != nil {
			memory.Release()
			return err
		}
		s.submitBatch(requests, &activeBatch{size: len(part), memory: memory})
		if remaining = rest; len(rest) == 0 || !s.awaitCapacity(s.writer.Context()) {
			return nil
		}
	}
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
	if now.Sub(s.progressAt) >= batchwire.PingInterval {
		s.progressAt = now
		s.sendKeepalive()
	}
}

// hasCapacity requires s.mutex.
func (s *serverStream) hasCapacity() bool {
	return s.outbox.unchargedBytes <= s.limits.pauseBytes && len(s.outbox.express) <= maxQueuedResponses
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
	batch.operations.fill(requests)
	s.mutex.Lock()
	s.hasReceived = true
	for index, request := range requests {
		switch {
		case request.Operation == wire.Operation_OPERATION_PING:
			s.answerPing(request)
		case s.activeCount >= s.limits.activeCount || s.activeBytes >= s.limits.activeBytes:
			s.outbox.addStatus(wire.Refusef(wire.Code_CODE_OVERLOADED, "the stream has %d requests and %d bytes in progress; the limits are %d and %d",
				s.activeCount, s.activeBytes, s.limits.activeCount, s.limits.activeBytes).WithID(request.Id))
			s.countResponse(request.Operation, wire.Code_CODE_OVERLOADED)
		default:
			s.activeCount++
			if (request.IsSheddable() && request.IsRead()) || request.IsList() {
				batch.reads = append(slices.Grow(batch.reads, len(requests)-index), request)
				request = s.boundGet(request)
			}
			admitted = append(admitted, request)
		}
	}
	batch.unansweredCount = len(admitted)
	if len(admitted) < len(requests) {
		s.writer.ScheduleWrite()
	}
	if len(admitted) == 0 {
		s.mutex.Unlock()
		batch.memory.Release()
		return
	}
	s.activeBytes += batch.size
	s.mutex.Unlock()
	s.submit(admitted, func(response *wire.Response) { s.finishRequest(batch, response, nil) })
}

// answerPing requires s.mutex.
func (s *serverStream) answerPing(ping *wire.Request) {
	if ping.ReservedBytes > 0 {
		s.startUpload(ping)
		return
	}
	if ended := s.uploads[ping.ReservationId]; ended != nil && ping.ReservationId != 0 {
		ended.cancel()
	}
	s.outbox.addStatus(&wire.Response{Id: ping.Id, HasMore: len(s.outbox.turns) > 0})
}
