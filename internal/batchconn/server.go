package batchconn

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/wire"
)

// streamLimits bounds the memory of one stream.
type streamLimits struct {
	// Requests beyond activeCount or activeBytes, submitted and not answered, get CODE_OVERLOADED.
	activeCount, activeBytes int
	// While more than pauseBytes of responses are unsent, the stream reads no request.
	pauseBytes int
	// Beyond dropBytes, which active reads can still reach, responses lose their data and the client retries.
	dropBytes int
}

var defaultLimits = streamLimits{activeCount: 1 << 16, activeBytes: 256 << 20, pauseBytes: 16 << 20, dropBytes: 128 << 20}

// responseOverheadBytes approximates the memory of a wire.Response beyond its encoded size.
const responseOverheadBytes = 256

type server struct {
	wire.UnimplementedShardsServer
	submit SubmitFunction
	limits streamLimits
}

// NewServer returns the service that Pool calls. It answers OPERATION_PING itself and passes the rest to submit.
func NewServer(submit SubmitFunction) wire.ShardsServer {
	return &server{submit: submit, limits: defaultLimits}
}

// serverStream is the state of one client's stream.
type serverStream struct {
	limits streamLimits
	// senderWake and receiverWake have capacity 1.
	senderWake, receiverWake chan struct{}

	mutex                    sync.Mutex
	activeCount, activeBytes int
	queue                    []queuedResponse
	// unsentBytes is the cost of queue and of the responses that the sender has taken but not sent.
	unsentBytes int
	// isInputClosed is set when no more requests will arrive.
	isInputClosed bool
}

type queuedResponse struct {
	response *wire.Response
	cost     int
}

// Stream implements wire.ShardsServer.
func (s *server) Stream(stream grpc.BidiStreamingServer[wire.RequestBatch, wire.ResponseBatch]) error {
	state := &serverStream{limits: s.limits, senderWake: make(chan struct{}, 1), receiverWake: make(chan struct{}, 1)}
	ctx, cancel := context.WithCancel(stream.Context())
	var sender sync.WaitGroup
	defer cancel()
	defer sender.Wait()
	sender.Go(func() {
		defer cancel()
		state.sendResponses(ctx, stream)
	})
	for state.awaitCapacity(ctx) {
		batch := &boundedBatch{}
		err := stream.RecvMsg(batch)
		if errors.Is(err, io.EOF) {
			state.closeInput()
			return nil
		}
		if err != nil {
			cancel()
			return err
		}
		state.submitBatch(&batch.RequestBatch, s.submit)
	}
	return ctx.Err()
}

// maxRequestFields is above the step count of the catalog's largest transaction.
const maxRequestFields = 1 << 16

// boundedBatch refuses a large batch of small requests, or a request of many small steps, which would take a hundred times its size to decode.
type boundedBatch struct{ wire.RequestBatch }

// UnmarshalVTUnsafe is what wire.Codec calls.
func (b *boundedBatch) UnmarshalVTUnsafe(data []byte) error {
	if _, _, firstLength := protowire.ConsumeField(data); len(data) > 2*maxBatchBytes && firstLength != len(data) {
		return fmt.Errorf("a batch of several requests has %d bytes; the limit is %d", len(data), 2*maxBatchBytes)
	}
	// A field has at least 2 bytes, so only a long request can exceed maxRequestFields.
	for rest := data; len(rest) > 2*maxRequestFields; {
		_, _, tagLength := protowire.ConsumeTag(rest)
		_, _, length := protowire.ConsumeField(rest)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if request, _ := protowire.ConsumeBytes(rest[tagLength:length]); len(request) > 2*maxRequestFields && wire.CountFields(request) > maxRequestFields {
			return fmt.Errorf("a request has more than %d fields and steps, which is the limit", maxRequestFields)
		}
		rest = rest[length:]
	}
	return b.RequestBatch.UnmarshalVTUnsafe(data)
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

func (s *serverStream) closeInput() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInputClosed = true
	notify(s.senderWake)
}

func (s *serverStream) submitBatch(batch *wire.RequestBatch, submit SubmitFunction) {
	// The requests share one buffer, so its bytes stay active until the last is answered.
	size, admitted := batch.SizeVT(), batch.Requests[:0]
	s.mutex.Lock()
	for _, request := range batch.Requests {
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
	if unansweredCount == 0 {
		s.mutex.Unlock()
		return
	}
	s.activeBytes += size
	s.mutex.Unlock()
	submit(admitted, func(response *wire.Response) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.activeCount--
		if unansweredCount--; unansweredCount == 0 {
			s.activeBytes -= size
		}
		s.enqueueResponse(response)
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
	if s.queue = append(s.queue, queuedResponse{response, cost}); len(s.queue) == 1 {
		notify(s.senderWake)
	}
}

// sendResponses returns when the stream fails, or the client has closed its side and has every response.
func (s *serverStream) sendResponses(ctx context.Context, stream grpc.ServerStream) {
	var taken []queuedResponse
	batch := &wire.ResponseBatch{}
	for {
		s.mutex.Lock()
		taken, s.queue = s.queue, taken[:0]
		isFinished := s.isInputClosed && s.activeCount == 0
		s.mutex.Unlock()
		for rest := taken; len(rest) > 0; {
			cost := 0
			for ; len(rest) > 0 && (cost == 0 || cost+rest[0].cost <= maxBatchBytes); rest = rest[1:] {
				batch.Responses, cost = append(batch.Responses, rest[0].response), cost+rest[0].cost
			}
			if stream.SendMsg(batch) != nil {
				return // gRPC ends the stream with the cause.
			}
			clear(batch.Responses)
			batch.Responses = batch.Responses[:0]
			s.releaseBytes(cost)
		}
		clear(taken)
		if isFinished {
			return
		}
		select {
		case <-s.senderWake:
			runtime.Gosched() // Lets the other runnable responders join the batch.
		case <-ctx.Done():
			return
		}
	}
}

func (s *serverStream) releaseBytes(cost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsentBytes > s.limits.pauseBytes {
		notify(s.receiverWake)
	}
	s.unsentBytes -= cost
}
