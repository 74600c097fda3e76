package batchconn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/framing"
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
	// A stream is closed if no batch has arrived between two checks, idleCheckInterval apart. 0 means never.
	idleCheckInterval time.Duration
}

var defaultLimits = streamLimits{activeCount: 1 << 16, activeBytes: 256 << 20, pauseBytes: 16 << 20, dropBytes: 128 << 20, idleCheckInterval: wire.IdleTimeout / 2}

// responseOverheadBytes approximates the memory of a wire.Response beyond its encoded size.
const responseOverheadBytes = 256

// NewHandler serves streams of ServiceName. It answers OPERATION_PING itself and passes the rest to submit.
func NewHandler(submit SubmitFunction) framing.Handler { return newHandler(submit, defaultLimits) }

func newHandler(submit SubmitFunction, limits streamLimits) framing.Handler {
	return func(stream *framing.Stream) error {
		state := &serverStream{writer: stream, limits: limits, receiverWake: make(chan struct{}, 1)}
		stream.StartWriter(state.takeResponses)
		go state.closeWhenIdle(stream)
		for state.awaitCapacity(stream.Context()) {
			frame, err := stream.ReadFrame(nil)
			if err != nil {
				return err
			}
			requests, err := decodeBatch(frame)
			if err != nil {
				return err
			}
			state.submitBatch(requests, len(frame), submit)
		}
		return nil
	}
}

// streamWriter is the sending side of a framing.Stream.
type streamWriter interface {
	Wake()
	WriteNow()
}

// serverStream is the state of one client's stream.
type serverStream struct {
	writer streamWriter
	limits streamLimits
	// receiverWake has capacity 1.
	receiverWake chan struct{}

	mutex                    sync.Mutex
	activeCount, activeBytes int
	queue                    []queuedResponse
	// unsentBytes is the cost of queue.
	unsentBytes int
	// hasReceived is set by each batch, and cleared by closeWhenIdle.
	hasReceived bool

	// batch belongs to takeResponses.
	batch wire.ResponseBatch
}

type queuedResponse struct {
	response *wire.Response
	cost     int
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

// awaitCapacity blocks while the client does not read its responses. It returns false once ctx is done.
func (s *serverStream) awaitCapacity(ctx context.Context) bool {
	for {
		s.mutex.Lock()
		hasCapacity := s.unsentBytes <= s.limits.pauseBytes
		s.mutex.Unlock()
		if hasCapacity {
			return true
		}
		select {
		case <-s.receiverWake:
		case <-ctx.Done():
			return false
		}
	}
}

// submitBatch keeps size active until the last request is answered, because they share one buffer.
func (s *serverStream) submitBatch(requests []*wire.Request, size int, submit SubmitFunction) {
	admitted := requests[:0]
	s.mutex.Lock()
	s.hasReceived = true
	for _, request := range requests {
		switch {
		case request.Operation == wire.Operation_OPERATION_PING:
			s.enqueueResponse(&wire.Response{Id: request.Id})
		case s.activeCount >= s.limits.activeCount || s.activeBytes >= s.limits.activeBytes:
			refusal := wire.Refusef(wire.Code_CODE_OVERLOADED, "the stream has %d requests and %d bytes in progress; the limits are %d and %d",
				s.activeCount, s.activeBytes, s.limits.activeCount, s.limits.activeBytes)
			refusal.Id = request.Id
			s.enqueueResponse(refusal)
		default:
			s.activeCount++
			admitted = append(admitted, request)
		}
	}
	unansweredCount := len(admitted)
	if unansweredCount < len(requests) {
		s.writer.Wake()
	}
	if unansweredCount == 0 {
		s.mutex.Unlock()
		return
	}
	s.activeBytes += size
	s.mutex.Unlock()
	submit(admitted, func(response *wire.Response) {
		s.mutex.Lock()
		s.activeCount--
		if unansweredCount--; unansweredCount == 0 {
			s.activeBytes -= size
		}
		s.enqueueResponse(response)
		isFirst, isLast := len(s.queue) == 1, s.activeCount == 0
		s.mutex.Unlock()
		if isFirst && isLast && len(response.Items) == 0 { // No other response can join it, and it is not a page.
			s.writer.WriteNow()
		} else if isFirst {
			s.writer.Wake()
		}
	})
}

// enqueueResponse requires s.mutex.
func (s *serverStream) enqueueResponse(response *wire.Response) {
	if s.unsentBytes > s.limits.dropBytes && (len(response.Value) > 0 || len(response.Items) > 0) {
		id := response.Id
		response = wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
			"the response was dropped: the stream has %d unsent bytes; the limit is %d", s.unsentBytes, s.limits.dropBytes)
		response.Id = id
	}
	cost := response.SizeVT() + responseOverheadBytes
	s.unsentBytes += cost
	s.queue = append(s.queue, queuedResponse{response, cost})
}

// takeResponses is the stream's framing.Source.
func (s *serverStream) takeResponses(buffer []byte) (extended []byte, hasMore bool) {
	responses, cost := s.batch.Responses[:0], 0
	s.mutex.Lock()
	for _, queued := range s.queue {
		if cost > 0 && cost+queued.cost > maxBatchBytes {
			break
		}
		responses, cost = append(responses, queued.response), cost+queued.cost
	}
	if hasMore = len(responses) < len(s.queue); hasMore {
		clear(s.queue[:len(responses)])
		s.queue = s.queue[len(responses):]
	} else {
		s.queue = slices.Delete(s.queue, 0, len(responses))
	}
	if s.unsentBytes > s.limits.pauseBytes {
		notify(s.receiverWake)
	}
	s.unsentBytes -= cost
	s.mutex.Unlock()
	if len(responses) == 0 {
		return buffer, false
	}
	s.batch.Responses = responses
	defer clear(responses)
	size := s.batch.SizeVT()
	return appendMessage(framing.AppendHeader(buffer, size), &s.batch, size), hasMore
}
