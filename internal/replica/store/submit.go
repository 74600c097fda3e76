package store

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/diagnosis"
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
		latency := s.config.Runtime.Now().Sub(startedAt)
		s.recordResponse(call.Request, response, latency)
		s.config.Sampler.RecordRequest(call.Request, response, call.Timing.FetchDuration)
		if s.config.SlowLog.IsSlow(latency) {
			s.logSlowCall(call, response, now, startedAt, latency)
		}
		s.startCalls(markAdmitted(s.scheduler.Finish(call.Request, response, now+latency, latency), now+latency))
		respond(response)
	}
	calls := make([]shard.Call, len(requests))
	started := make([]*shard.Call, 0, len(requests))
	for index, request := range requests {
		call := &calls[index]
		*call = shard.Call{Request: request, Deadline: now + cmp.Or(request.GetTimeout(), wire.DefaultTimeout), Respond: finish, MaxStepCount: s.rateLimiter.limitSteps(request)}
		quota := s.rateLimiter.findQuota(request)
		call.IsOverQuota, call.IsOverfull = quota.IsFull, quota.IsOverfull
		if isStarted, refusal := s.admitCall(call, reading, respond); isStarted {
			started = append(started, call)
		} else if refusal != nil {
			s.recordResponse(request, refusal, 0)
			s.config.Sampler.RecordRequest(request, refusal, 0)
			respond(refusal.WithID(request.Id))
		}
	}
	s.startCalls(markAdmitted(started, now))
}

// admitCall refuses a call before any work is spent on it. It returns neither result if the scheduler has queued the call.
func (s *Store) admitCall(call *shard.Call, reading hlc.Reading, respond func(*wire.Response)) (isStarted bool, refusal *wire.Response) {
	request := call.Request
	if err := validateRequest(request); err != nil {
		return false, wire.ErrorResponse(err)
	}
	// The sender has seen the activation on another node, or has not asked.
	if request.HasExpiry() && !s.config.VersionGate.IsActive(clusterversion.Extended) {
		return false, wire.Refusef(wire.Code_CODE_UNAVAILABLE, "an expiry needs cluster version %d, which is not active on node %d", clusterversion.Extended, s.config.Node)
	}
	if request.Attempt != nil && !s.config.VersionGate.IsActive(clusterversion.Extended) {
		return false, wire.Refusef(wire.Code_CODE_UNAVAILABLE, "a transaction needs cluster version %d, which is not active on node %d", clusterversion.Extended, s.config.Node)
	}
	if s.isWorkerStalled(request, reading) { // Unlike CODE_OVERLOADED, this sends the caller to another replica.
		return false, wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the node's worker for shard %d has stalled for over %v", request.ShardId, workerStallTimeout)
	}
	if s.avoidsFollowerRead(request) {
		return false, wire.Refusef(wire.Code_CODE_UNAVAILABLE, "a read of a file has hung on node %d, which does not lead shard %d", s.config.Node, request.ShardId)
	}
	if request.MayWait() {
		refusal = s.admitWaitingPoll(call, reading.Monotonic, respond)
		return refusal == nil, refusal
	}
	if refusal = s.rateLimiter.takeToken(request, reading.Monotonic); refusal == nil {
		if verdict := s.scheduler.Admit(call, request, reading.Monotonic, call.Deadline); verdict != admission.Refused {
			return verdict == admission.Started, nil
		}
		if refusal = s.redirectShedRequest(request); refusal != nil {
			return false, refusal
		}
		s.rateLimiter.refundBatch(request)
		refusal = &wire.Response{
			Code: wire.Code_CODE_OVERLOADED, Message: "the shard's node has more requests in progress than it can serve; retry with backoff", IsShed: true,
		}
	}
	if s.lacksVerifiedMajority(request, reading) { // The requests that wait for the clocks fill the queue.
		return false, wire.Refusef(wire.Code_CODE_CLOCK_SKEW, "most live voters of shard %d have a clock that the cluster has not verified", request.ShardId)
	}
	return false, refusal
}

// redirectShedRequest returns a redirect if only another node can serve request, as after an overloaded node has given its shard away.
func (s *Store) redirectShedRequest(request *wire.Request) *wire.Response {
	replica := s.registry.get(keyspace.ShardID(request.ShardId))
	if replica == nil {
		return &wire.Response{Code: wire.Code_CODE_REDIRECT}
	}
	if status := replica.Status(); status.Leader != 0 && status.Leader != s.config.Node && !request.AllowFollower {
		return &wire.Response{Code: wire.Code_CODE_REDIRECT, Route: status.Route()}
	}
	return nil
}

func (s *Store) recordResponse(request *wire.Request, response *wire.Response, latency time.Duration) {
	if response.Code == wire.Code_CODE_OVERLOADED {
		s.counters.overloadedRequests.Add(1)
	}
	if response.Code == wire.Code_CODE_REDIRECT || response.Code == wire.Code_CODE_STALE_ATTEMPT {
		s.rateLimiter.refundBatch(request)
	}
	if response.Code == wire.Code_CODE_REDIRECT || response.Code == wire.Code_CODE_SPANS_SHARDS || diagnosis.IsFailure(response.Code) {
		return
	}
	switch {
	case request.Operation == wire.Operation_OPERATION_GET:
		s.counters.readLatency.record(latency)
	case request.IsWrite():
		s.counters.writeLatency.record(latency)
	case request.Operation == wire.Operation_OPERATION_POLL:
		s.counters.polledVersions.Add(uint64(len(response.Items)))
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
