package store

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// Submit starts shard operations. It never blocks. It calls respond once for
// each request, on any task, and respond must not block either.
func (s *Store) Submit(requests []*wire.Request, respond func(*wire.Response)) {
	s.counters.requests.Add(uint64(len(requests)))
	reading := s.config.Clock.Read()
	now, startedAt := reading.Monotonic, s.config.Runtime.Now()
	finish := func(call *shard.Call, response *wire.Response) {
		if response.Code == wire.Code_CODE_OVERLOADED {
			s.counters.overloadedRequests.Add(1)
		}
		s.recordResponse(call.Request, response, startedAt)
		s.admission.release(call.Request)
		respond(response)
	}
	calls := make([]shard.Call, len(requests))
	admitted := make([]*shard.Call, 0, len(requests))
	var queued []*shard.Call
	for index, request := range requests {
		call := &calls[index]
		*call = shard.Call{Request: request, Deadline: now + cmp.Or(request.GetTimeout(), wire.DefaultTimeout), Respond: finish}
		switch refusal, err := s.admit(request, now), validateRequest(request); {
		case err != nil:
			call.Finish(wire.ErrorResponse(err))
		case s.isWorkerStalled(request, reading): // Unlike CODE_OVERLOADED, this sends the caller to another replica.
			call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the node's worker for shard %d has stalled for over %v", request.ShardId, workerStallTimeout))
		case refusal != nil && s.lacksVerifiedMajority(request, reading): // The requests that wait for the clocks fill the queue.
			call.Finish(wire.Refusef(wire.Code_CODE_CLOCK_SKEW, "most live voters of shard %d have a clock that the cluster has not verified", request.ShardId))
		case refusal != nil:
			call.Finish(refusal)
		case s.fairQueue.isLimiting() && request.IsSheddable() && !s.admission.isLightTenant(request):
			queued = append(queued, call)
		default:
			admitted = append(admitted, call)
		}
	}
	s.startCalls(admitted)
	if len(queued) > 0 {
		s.fairQueue.enqueue(queued, s.startCalls)
	}
}

func (s *Store) recordResponse(request *wire.Request, response *wire.Response, startedAt time.Time) {
	if response.Code == wire.Code_CODE_REDIRECT || response.Code == wire.Code_CODE_STALE_ATTEMPT {
		s.admission.rateLimiter.refundBatch(request)
	}
	if response.Code == wire.Code_CODE_REDIRECT || response.Code == wire.Code_CODE_OVERLOADED {
		return
	}
	latency := s.config.Runtime.Now().Sub(startedAt)
	if request.Operation == wire.Operation_OPERATION_GET {
		s.counters.readLatency.record(latency)
	} else if request.IsWrite() {
		s.counters.writeLatency.record(latency)
	}
	if response.Code == wire.Code_CODE_OK {
		s.fairQueue.recordSuccess(request, response, s.admission.isLightTenant(request), latency)
	}
}

// startCalls passes calls to their workers, and keeps the slice.
func (s *Store) startCalls(calls []*shard.Call) {
	if len(calls) <= 1 || len(s.workers) == 1 {
		s.postCalls(calls)
		return
	}
	callsByWorker := make([][]*shard.Call, len(s.workers))
	for index, call := range calls {
		worker := s.getWorkerIndex(keyspace.ShardID(call.Request.ShardId))
		if callsByWorker[worker] == nil {
			callsByWorker[worker] = make([]*shard.Call, 0, len(calls)-index)
		}
		callsByWorker[worker] = append(callsByWorker[worker], call)
	}
	for _, workerCalls := range callsByWorker {
		s.postCalls(workerCalls)
	}
}

// postCalls requires that all of calls belong to one worker.
func (s *Store) postCalls(calls []*shard.Call) {
	if len(calls) > 0 && !s.findWorker(keyspace.ShardID(calls[0].Request.ShardId)).post(input{calls: calls}) {
		refuseCalls(calls)
	}
}

func refuseCalls(calls []*shard.Call) {
	for _, call := range calls {
		call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the node is stopping"))
	}
}
