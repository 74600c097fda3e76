package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// proposeWrites evaluates queued writes against the engine and the pending
// proposals (T12), and appends them as one entry. Followers apply it without reading.
func (r *Replica) proposeWrites() {
	l := r.leader
	for (len(l.writes)+len(l.groups.unproposed) > 0 || l.locks.hasReleased) && l.hasCapacity() && !r.isPaused() {
		l.promoteLightTenants()
		p := &proposal{}
		r.fillProposal(p)
		if r.config.VersionGate.IsActive(clusterversion.Extended) {
			p.command.GroupSizes = l.groups.unproposed
		}
		if l.groups.unproposed = nil; len(p.results)+len(p.reads)+len(p.command.Records)+len(p.command.GroupSizes) > 0 {
			p.command.Ceiling = uint64(r.leader.GetCeiling())
			r.host.Space().RecordAllocation(uint64(p.byteCount))
			p.proposedAt = r.now()
			for _, result := range p.results {
				result.call.Timing.ProposedAt = p.proposedAt
			}
			l.propose(p)
		}
	}
}

// GetCommitDelay returns the longer wait of a leader's newest applied write and its oldest unapplied one, or 0.
func (r *Replica) GetCommitDelay() time.Duration {
	if r.leader == nil {
		return 0
	}
	for _, p := range r.leader.proposals {
		if p.proposedAt != 0 && !p.isApplied {
			return max(r.now()-p.proposedAt, r.leader.lastCommitDelay)
		}
	}
	return r.leader.lastCommitDelay
}

// fillProposal evaluates queued writes until p is full.
func (r *Replica) fillProposal(p *proposal) {
	l, spaceCode := r.leader, r.checkSpace()
	r.grantClaims(p, spaceCode)
	count := 0
	for _, call := range l.writes {
		// A split has an entry of its own, which a rebuild can omit without losing a write (S8).
		if p.isFull() || (p.callCount > 0 && call.Request.Operation == wire.Operation_OPERATION_SPLIT) {
			break
		}
		count++
		r.addCall(call, p, spaceCode)
	}
	l.writes = slices.Delete(l.writes, 0, count)
	// The next holder of a released lock shares the entry, so a busy key takes one entry of the window for each transaction.
	r.grantClaims(p, spaceCode)
}

func (r *Replica) addCall(call *Call, p *proposal, spaceCode wire.Code) {
	p.callCount, p.stepCount = p.callCount+1, p.stepCount+len(call.Request.Steps)
	if err := r.evaluate(call, p, spaceCode); err != nil {
		call.Finish(wire.ErrorResponse(err))
		r.host.Fail(err)
	}
}

// promoteLightTenants keeps one tenant's queue from delaying the others in the shard. Each tenant's writes stay in order.
func (l *leadership) promoteLightTenants() {
	if len(l.writes) <= 2*fairShareWrites {
		return
	}
	counts := map[keyspace.TenantID]int{}
	var deferred []*Call
	l.writes = slices.DeleteFunc(l.writes, func(call *Call) bool {
		counts[call.tenant()]++
		if counts[call.tenant()] > fairShareWrites {
			deferred = append(deferred, call)
			return true
		}
		return false
	})
	l.writes = append(l.writes, deferred...)
}

// evaluate adds call's effect and result to p, or blocks or refuses it. An error is the engine's.
func (r *Replica) evaluate(call *Call, p *proposal, spaceCode wire.Code) error {
	l, request := r.leader, call.Request
	switch {
	case !r.holdsKey(call):
		r.host.Redirect(call)
		return nil
	case dependsOnSplitOffShard(call) && r.awaitsSplitOffShard():
		l.stamper.blocked = append(l.stamper.blocked, blockedCall{call: call, awaitsSplitOffShard: true})
		return nil
	// Two imports would otherwise wait for each other.
	case l.writeHolds.delaysWrite(call, r.now()) || (!request.KeepsLaterWrites && l.importHolds.delaysWrite(call, r.now())):
		l.heldWrites = append(l.heldWrites, call)
		return nil
	case isDescriptorChange(request.Operation):
		r.evaluateDescriptorChange(call, p)
		return nil
	case isReplicaRead(request):
		// The entry's timestamp lets followers answer the next read at this timestamp.
		if at := hlc.Timestamp(request.At); l.stamper.acquire(call, at, at) {
			p.reads = append(p.reads, r.newRead(call, at))
		}
		return nil
	case request.Operation == wire.Operation_OPERATION_TRANSACT && !r.holdsTransaction(call):
		r.beginAttempt(call)
		return nil
	case request.Operation == wire.Operation_OPERATION_ADMIT:
		r.evaluateAdmission(call, p)
		return nil
	case request.Operation == wire.Operation_OPERATION_GET_DECISION:
		l.answerDecision(call, p)
		return nil
	case request.Operation == wire.Operation_OPERATION_REMOVE_DECISION:
		l.removeDecision(call, p)
		return nil
	case r.awaitRangeCheck(call, p) || r.awaitLocks(call):
		return nil
	}
	timestamp, ok := l.stamper.issueTimestamp(call)
	if !ok {
		return nil
	}
	l.recordTimestamp(timestamp)
	l.evaluator.lastWriter.recordWrite(request.ImportId, timestamp)
	if call.expiries != nil {
		return r.evaluateExpiries(call, p, timestamp, spaceCode)
	}
	switch request.Operation {
	case wire.Operation_OPERATION_TRANSACTION:
		if !r.delayWrite(call, spaceCode) {
			return l.evaluator.evaluateCatalogTransaction(call, p, timestamp)
		}
	case wire.Operation_OPERATION_FENCE:
		r.evaluateFence(call, p, timestamp)
	case wire.Operation_OPERATION_FENCE_ROLLBACKS:
		r.evaluateRollbackFence(call, p, timestamp)
	case wire.Operation_OPERATION_PREPARE:
		return r.evaluatePrepare(call, p, timestamp, spaceCode)
	case wire.Operation_OPERATION_DECIDE:
		return r.evaluateDecision(call, p, timestamp)
	case wire.Operation_OPERATION_RESOLVE:
		r.resolveLocks(call, p, request.Attempt.CommitTimestamp, timestamp)
		p.addResult(call, &wire.Response{Route: r.makeRoute()})
	default:
		return r.evaluateWrite(call, p, timestamp, spaceCode)
	}
	return nil
}

func isDescriptorChange(operation wire.Operation) bool {
	return operation == wire.Operation_OPERATION_CHANGE_REPLICAS || operation == wire.Operation_OPERATION_SPLIT || operation == wire.Operation_OPERATION_MERGE
}

func (r *Replica) evaluateDescriptorChange(call *Call, p *proposal) {
	err := keyspace.MakeKey(call.tenant(), call.Request.Key).CheckBoundary()
	// safeguard: A2-split-request
	if err != nil && call.Request.Operation == wire.Operation_OPERATION_SPLIT {
		call.Finish(wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "%v", err))
	} else if problem := r.leader.descriptorChanger.evaluateChange(call, p); problem != "" {
		response := wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "cannot change shard %d: %s", r.state.Shard.ShardId, problem)
		response.Route = r.makeRoute()
		call.Finish(response)
	}
}

// findEarlierOutcome checks duplicates, then fences (T12). It returns nil if neither decides call.
func (r *Replica) findEarlierOutcome(call *Call, p *proposal, timestamp hlc.Timestamp) (*wire.Response, error) {
	l, request := r.leader, call.Request
	duplicate, err := l.evaluator.answerDuplicate(call)
	isMarked := false
	if err == nil && duplicate == nil {
		isMarked, err = r.precedesAnsweredRepeat(call)
	}
	fence := l.evaluator.findFence(call.tenant())
	switch {
	case err != nil:
		return nil, err
		// safeguard: N3-fence-before-duplicate
	case fence != nil && request.ChecksFenceFirst:
		return describeFence(fence), nil
	case duplicate != nil:
		if fence == nil {
			r.markAnsweredRepeat(call, p, duplicate.Timestamp, timestamp)
		}
		return duplicate, nil
	case request.FirstAttempt < r.state.Watermark || request.HasZeroFirstAttempt() || isMarked:
		return &wire.Response{Code: wire.Code_CODE_STALE_ATTEMPT, Timestamp: uint64(timestamp)}, nil
		// safeguard: tenant-fence
	case fence != nil:
		return describeFence(fence), nil
	}
	return nil, nil
}

// evaluateWrite checks the condition after findEarlierOutcome (T12).
func (r *Replica) evaluateWrite(call *Call, p *proposal, timestamp hlc.Timestamp, spaceCode wire.Code) error {
	request := call.Request
	switch outcome, err := r.findEarlierOutcome(call, p, timestamp); {
	case err != nil:
		return err
	case outcome.GetCode() == wire.Code_CODE_STALE_ATTEMPT:
		call.Finish(outcome)
		return nil
	case outcome != nil:
		p.addResult(call, outcome)
		return nil
	case r.delayWrite(call, spaceCode):
		return nil
	case request.Operation == wire.Operation_OPERATION_BULK_WRITE:
		return r.evaluateBulkWrite(call, p, timestamp)
	case request.Operation == wire.Operation_OPERATION_TRANSACT:
		return r.evaluateLocalTransaction(call, p, timestamp)
	case call.tenant().HasGroups():
		return r.evaluateGroupWrite(call, p, timestamp)
	}
	return r.evaluateMutations(call, p, timestamp)
}

// evaluateMutations adds call's result to p, and its writes if their conditions hold.
func (r *Replica) evaluateMutations(call *Call, p *proposal, timestamp hlc.Timestamp) error {
	l, request := r.leader, call.Request
	if request.Operation == wire.Operation_OPERATION_ATOMIC_BATCH {
		return l.evaluator.evaluateAtomicBatch(call, p, timestamp)
	}
	refusal, err := l.evaluator.checkCondition(call.tenant(), request.Key, request.Condition, request.ExpectedTimestamp)
	if err != nil {
		return err
	}
	write := newPendingWrite(request.Operation, call.tenant(), request.Key, request.Value, timestamp)
	write.mutation.RequestId, write.mutation.RecordRetry = request.RequestId, !request.IsFirstAttempt
	response := refusal
	if refusal == nil {
		response, write.mutation.ExpiresAt = &wire.Response{}, r.computeExpiry(request.Expiry, timestamp)
		if write.mutation.RecordRetry {
			write.mutation.ContentHash = hashExpiry(request.Expiry) // The version has the rest of the content, but not whether or when a TTL started.
		}
	} else {
		// Recording a retry's refusal keeps a delayed earlier attempt from succeeding afterwards.
		write.mutation.Kind, write.mutation.Value = wire.MutationKind_MUTATION_KIND_REJECTED, nil
		write.mutation.ContentHash = hashContent(request)
	}
	if !request.IsFirstAttempt {
		l.evaluator.retryHighWater = timestamp
	}
	if refusal == nil || !request.IsFirstAttempt {
		l.addWrite(p, write)
	}
	response.Timestamp = uint64(timestamp)
	p.addResult(call, response)
	return nil
}

func newPendingWrite(operation wire.Operation, tenant keyspace.TenantID, key, value []byte, timestamp hlc.Timestamp) *pendingWrite {
	write := &pendingWrite{mutation: wire.Mutation{TenantId: uint64(tenant), Key: key, Value: value, Timestamp: uint64(timestamp)}}
	if operation == wire.Operation_OPERATION_DELETE {
		write.mutation.Kind, write.mutation.Value = wire.MutationKind_MUTATION_KIND_DELETE, nil
	}
	return write
}

// evaluateFence keeps the timestamp of an existing fence, so repeating the request changes nothing (N2).
func (r *Replica) evaluateFence(call *Call, p *proposal, timestamp hlc.Timestamp) {
	fence := &wire.Fence{TenantId: call.Request.TenantId, Timestamp: uint64(timestamp), DeletedAt: call.Request.DeletedAt, CreatedAt: call.Request.Since}
	if existing := r.leader.evaluator.findFence(call.tenant()); existing != nil {
		fence.Timestamp, fence.DeletedAt = existing.Timestamp, max(existing.DeletedAt, fence.DeletedAt)
		fence.CreatedAt = max(existing.CreatedAt, fence.CreatedAt)
	}
	p.command.Fence = fence
	p.addResult(call, &wire.Response{Timestamp: fence.Timestamp, Route: r.makeRoute()})
}

func describeFence(fence *wire.Fence) *wire.Response {
	response := wire.Refusef(wire.Code_CODE_TENANT_NOT_FOUND, "the tenant with ID %d has been deleted", fence.TenantId)
	response.Timestamp = fence.Timestamp
	return response
}
