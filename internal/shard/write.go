package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// proposeWrites evaluates queued writes against the engine and the pending
// proposals (T12), and appends them as one entry. Followers apply it without reading.
func (r *Replica) proposeWrites() {
	l := r.leader
	for len(l.writes) > 0 && l.hasCapacity() && !r.isPaused() {
		l.promoteLightTenants()
		p := &proposal{}
		isDiskFull := r.isAnyDiskFull()
		count := 0
		for _, call := range l.writes {
			if p.byteCount >= maxProposalBytes || count >= maxProposalWrites || p.command.Fence != nil || p.changesDescriptor() {
				break
			}
			count++
			if err := r.evaluate(call, p, isDiskFull); err != nil {
				call.Finish(wire.ErrorResponse(err))
				r.host.Fail(err)
			}
		}
		l.writes = slices.Delete(l.writes, 0, count)
		if len(p.results) > 0 || len(p.reads) > 0 {
			p.command.Ceiling = uint64(r.leader.GetCeiling())
			r.propose(p)
		}
	}
}

// promoteLightTenants keeps one tenant's backlog from delaying the others in the shard. Each tenant's writes stay in order.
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
func (r *Replica) evaluate(call *Call, p *proposal, isDiskFull bool) error {
	request := call.Request
	switch {
	case !r.holdsKey(call):
		r.host.Redirect(call)
		return nil
	case dependsOnSplitOffShard(call) && r.awaitsSplitOffShard():
		r.leader.blocked = append(r.leader.blocked, blockedCall{call: call, awaitsSplitOffShard: true})
		return nil
	case request.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS:
		r.evaluateMembershipChange(call, p)
		return nil
	case request.Operation == wire.Operation_OPERATION_SPLIT || request.Operation == wire.Operation_OPERATION_MERGE:
		r.evaluateReshape(call, p)
		return nil
	case isReplicaRead(request):
		// The entry's stamp lets followers answer the next read at this timestamp.
		if at := hlc.Timestamp(request.At); r.acquire(call, at, at) {
			p.reads = append(p.reads, r.newRead(call, at))
		}
		return nil
	}
	timestamp, ok := r.issueTimestamp(call)
	if !ok {
		return nil
	}
	switch request.Operation {
	case wire.Operation_OPERATION_TRANSACTION:
		return r.evaluateTransaction(call, p, timestamp)
	case wire.Operation_OPERATION_FENCE:
		r.evaluateFence(call, p, timestamp)
	default:
		return r.evaluateWrite(call, p, timestamp, isDiskFull)
	}
	return nil
}

// evaluateWrite checks duplicates, then fences, then the condition (T12).
func (r *Replica) evaluateWrite(call *Call, p *proposal, timestamp hlc.Timestamp, isDiskFull bool) error {
	l, request := r.leader, call.Request
	duplicate, err := r.answerDuplicate(call)
	fence := r.findFence(call.tenant())
	switch {
	case err != nil:
		return err
	case fence != nil && request.ChecksFenceFirst:
		p.addResult(call, describeFence(fence))
		return nil
	case duplicate != nil:
		p.addResult(call, duplicate)
		return nil
	case request.FirstAttempt < r.state.Watermark:
		call.Finish(&wire.Response{Code: wire.Code_CODE_STALE_ATTEMPT, Timestamp: uint64(timestamp)})
		return nil
	case fence != nil:
		p.addResult(call, describeFence(fence))
		return nil
	case isDiskFull && measurePuts(request) > 0 && call.tenant() != keyspace.CatalogTenant:
		call.Finish(wire.Refusef(wire.Code_CODE_DISK_FULL,
			"the disk of a replica of shard %d is nearly full; reads and deletes still work", r.state.Shard.ShardId))
		return nil
	case call.tenant().HasGroups() && !r.admitToGroup(call, timestamp):
		return nil
	case request.Operation == wire.Operation_OPERATION_ATOMIC_BATCH:
		return r.evaluateAtomicBatch(call, p, timestamp)
	}
	refusal, err := r.checkCondition(call.tenant(), request.Key, request.Condition, request.ExpectedTimestamp)
	if err != nil {
		return err
	}
	write := newPendingWrite(request.Operation, call.tenant(), request.Key, request.Value, timestamp)
	write.mutation.RequestId, write.mutation.RecordRetry = request.RequestId, !request.IsFirstAttempt
	response := refusal
	if refusal == nil {
		response = &wire.Response{}
	} else {
		// Recording a retry's refusal keeps a delayed earlier attempt from succeeding afterwards.
		write.mutation.Kind, write.mutation.Value = wire.MutationKind_MUTATION_KIND_REJECTED, nil
		write.mutation.ContentHash = hashContent(request)
	}
	if !request.IsFirstAttempt {
		l.retryHighWater = timestamp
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

// checkCondition returns a refusal if the key's newest version, pending or applied, fails the condition.
func (r *Replica) checkCondition(tenant keyspace.TenantID, key []byte, condition wire.Condition, expected uint64) (*wire.Response, error) {
	if condition == wire.Condition_CONDITION_NONE {
		return nil, nil
	}
	current, err := r.findCurrentVersion(tenant, key)
	if err != nil {
		return nil, err
	}
	return evaluateCondition(condition, expected, current), nil
}

// evaluateCondition returns a refusal if current, which is 0 for an absent key, fails the condition.
func evaluateCondition(condition wire.Condition, expected uint64, current hlc.Timestamp) (refusal *wire.Response) {
	switch {
	case condition == wire.Condition_CONDITION_ABSENT && current != 0:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected the key to be absent, but it has version %s", current)
	case condition == wire.Condition_CONDITION_MATCH && current == 0:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected version %d, but the key is absent", expected)
	case condition == wire.Condition_CONDITION_MATCH && uint64(current) != expected:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected version %d, but the key has version %s", expected, current)
	default:
		return nil
	}
	refusal.VersionTimestamp = uint64(current)
	return refusal
}

// findCurrentVersion returns the timestamp of key's value, or 0 if it has none.
func (r *Replica) findCurrentVersion(tenant keyspace.TenantID, key []byte) (hlc.Timestamp, error) {
	for write := range r.leader.visitWrites(tenant, key) {
		switch write.mutation.Kind {
		case wire.MutationKind_MUTATION_KIND_PUT:
			return hlc.Timestamp(write.mutation.Timestamp), nil
		case wire.MutationKind_MUTATION_KIND_DELETE:
			return 0, nil
		case wire.MutationKind_MUTATION_KIND_REJECTED, wire.MutationKind_MUTATION_KIND_BATCH_RESULT:
		}
	}
	switch version, isCached := r.host.Cache().get(r.leader.cacheOwner, tenant, key, hlc.Max); {
	case !isCached:
		return r.host.Reader().GetTimestamp(tenant, key)
	case version.Deleted:
		return 0, nil
	default:
		return version.Timestamp, nil
	}
}

// evaluateFence keeps the timestamp of an existing fence, so repeating the request changes nothing (N2).
func (r *Replica) evaluateFence(call *Call, p *proposal, timestamp hlc.Timestamp) {
	fence := &wire.Fence{TenantId: call.Request.TenantId, Timestamp: uint64(timestamp), DeletedAt: call.Request.DeletedAt, CreatedAt: call.Request.Since}
	if existing := r.findFence(call.tenant()); existing != nil {
		fence.Timestamp, fence.DeletedAt = existing.Timestamp, max(existing.DeletedAt, fence.DeletedAt)
		fence.CreatedAt = max(existing.CreatedAt, fence.CreatedAt)
	}
	p.command.Fence = fence
	p.addResult(call, &wire.Response{Timestamp: fence.Timestamp, Route: r.currentRoute()})
}

// findFence returns tenant's fence, pending or applied, or nil.
func (r *Replica) findFence(tenant keyspace.TenantID) *wire.Fence {
	if pending := r.leader.findPendingFence(tenant); pending != nil {
		return pending.command.Fence
	}
	return r.fences[tenant]
}

func describeFence(fence *wire.Fence) *wire.Response {
	response := wire.Refusef(wire.Code_CODE_TENANT_NOT_FOUND, "the tenant with ID %d has been deleted", fence.TenantId)
	response.Timestamp = fence.Timestamp
	return response
}

// isAnyDiskFull includes live followers, which would otherwise be filled until they stop.
func (r *Replica) isAnyDiskFull() bool {
	conditions := r.host.Conditions()
	return conditions.IsDiskFull || slices.ContainsFunc(r.state.Shard.Replicas, func(member *wire.Replica) bool {
		if member.ID() == r.Member.ID() || !member.IsVoter() {
			return false
		}
		peer := conditions.Peers.GetPeer(member.Node())
		return peer.DiskFull && peer.IsAlive()
	})
}
