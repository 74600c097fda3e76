package transaction

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// attempt is one run of the protocol, after its beginning.
type attempt struct {
	*Coordinator
	request   *wire.Request
	begunAt   uint64
	isOrdered bool
	// participants have locks, or may have.
	participants []participant
	// commitTimestamp is the highest of their timestamps.
	commitTimestamp uint64
}

// participant is the result of one prepare.
type participant struct {
	// keys covers the locks.
	keys      *wire.KeyRange
	hasWrites bool
	// isPrimary is set in the primary key's shard, where the decision also admits and resolves.
	isPrimary bool
	// isLast is set if the prepare was sent after all others had succeeded.
	isLast   bool
	response *wire.Response
}

func (a *attempt) tenant() keyspace.TenantID { return keyspace.TenantID(a.request.TenantId) }

func (a *attempt) selectPart(span keyspace.Span) ([]*wire.TransactionStep, []*wire.KeyRange) {
	return wire.SelectKeys(a.tenant(), a.request.Steps, (*wire.TransactionStep).GetKey, span), wire.SelectRanges(a.tenant(), a.request.Ranges, span)
}

// listSpans returns the shards that have a step or a range, as far as the router knows them, or nil for too many.
func (a *attempt) listSpans(ctx context.Context) (spans []keyspace.Span) {
	for rest := keyspace.TenantSpan(a.tenant()); len(rest.Start) > 0; rest.Start = spans[len(spans)-1].End {
		steps, ranges := a.selectPart(rest)
		if len(steps)+len(ranges) == 0 {
			break
		} else if len(spans) == wire.MaxTransactionShards {
			return nil
		}
		spans = append(spans, a.Router.FindShardSpan(ctx, a.tenant(), wire.CoverKeys(steps, ranges).Start).Intersect(rest))
	}
	return spans
}

// prepareAll returns nil once all steps and ranges are locked. Attempts that lock in descending key order cannot deadlock.
// That order costs two shards no time, because the primary key's shard answers before its entry is committed.
func (a *attempt) prepareAll(ctx context.Context) (refusal *wire.Response) {
	spans := a.listSpans(ctx)
	if spans == nil {
		return wire.Refusef(wire.Code_CODE_TOO_LARGE, "the transaction's keys and read ranges are in more than %d shards", wire.MaxTransactionShards)
	}
	results, refusals := make([][]participant, len(spans)), make([]*wire.Response, len(spans))
	// The last shard comes first in any case, so that attempts on the same keys queue there instead of aborting each other.
	for remainingCount := len(spans); remainingCount > 0 && cmp.Or(refusals...) == nil; remainingCount-- {
		if !a.isOrdered && remainingCount < len(spans) && remainingCount > 2 {
			task.RunParallel(a.Runtime, remainingCount, remainingCount, func(index int) {
				results[index], refusals[index] = a.prepareSpan(ctx, &spans[index], true, true)
			})
			break
		}
		results[remainingCount-1], refusals[remainingCount-1] = a.prepareSpan(ctx, &spans[remainingCount-1], false, remainingCount < len(spans))
		if count := len(results[0]); count > 0 {
			results[0][count-1].isLast = true
		}
	}
	refusal = slices.MaxFunc(refusals, func(a, b *wire.Response) int { return cmp.Compare(rankRefusal(a), rankRefusal(b)) })
	// safeguard: X2-reads-before-conditions
	if refusal.GetCode() == wire.Code_CODE_CONDITION_FAILED {
		refusal = cmp.Or(a.prepareReads(ctx, spans, results), refusal)
	}
	a.participants = slices.Concat(results...)
	for _, prepared := range a.participants {
		// safeguard: X3-highest-lock
		a.commitTimestamp = max(a.commitTimestamp, prepared.response.Timestamp)
	}
	return refusal
}

// prepareReads validates the reads in unlocked, which has the remainder of each span, and adds their locks to results.
// A condition may come from a read, so its failure counts only if all reads are unchanged after it.
func (a *attempt) prepareReads(ctx context.Context, unlocked []keyspace.Span, results [][]participant) (refusal *wire.Response) {
	reads := &attempt{Coordinator: a.Coordinator, request: a.request.CloneVT(), begunAt: a.begunAt}
	reads.request.Steps = nil
	for _, step := range a.request.Steps {
		if step.IsRead {
			reads.request.Steps = append(reads.request.Steps, &wire.TransactionStep{Operation: wire.Operation_OPERATION_GET, Key: step.Key, IsRead: true})
		}
	}
	for index := len(unlocked) - 1; index >= 0 && refusal == nil; index-- {
		hasLowerLocks := slices.ContainsFunc(results[:index+1], func(prepared []participant) bool { return len(prepared) > 0 })
		var prepared []participant
		prepared, refusal = reads.prepareSpan(ctx, &unlocked[index], hasLowerLocks, true)
		results[index] = append(results[index], prepared...)
	}
	return refusal
}

// rankRefusal prefers final refusals, and among them a conflict, since the conditions may come from outdated reads.
func rankRefusal(refusal *wire.Response) int {
	if refusal == nil {
		return 0
	}
	return 2 + slices.Index([]wire.Code{wire.Code_CODE_CONDITION_FAILED, wire.Code_CODE_CONFLICT, wire.Code_CODE_TENANT_NOT_FOUND}, refusal.Code)
}

// prepareSpan takes one request, unless the shard has split. Further ones are out of order. It removes the locked part from span.
func (a *attempt) prepareSpan(ctx context.Context, span *keyspace.Span, isOutOfOrder, hasLocks bool) (participants []participant, refusal *wire.Response) {
	for ; len(span.Start) > 0; isOutOfOrder, hasLocks = true, true {
		steps, ranges := a.selectPart(*span)
		if len(steps)+len(ranges) == 0 {
			break
		}
		keys := wire.CoverKeys(steps, ranges)
		// The router sends no prepare again that may have been executed.
		response := a.Router.Do(ctx, &wire.Request{
			Operation: wire.Operation_OPERATION_PREPARE, TenantId: a.request.TenantId, Key: keys.Start, After: a.begunAt,
			Attempt: &wire.Attempt{Id: a.request.Attempt.Id, PrimaryKey: a.request.Key, IsOutOfOrder: isOutOfOrder, HasLocks: hasLocks},
			Steps:   steps, Ranges: ranges, ReadTimestamp: a.request.ReadTimestamp, TenantCreatedAt: a.request.TenantCreatedAt,
		})
		switch response.Code {
		case wire.Code_CODE_OK:
		case wire.Code_CODE_OUTCOME_UNKNOWN:
			return append(participants, participant{keys: keys, response: response}), wire.Refusef(wire.Code_CODE_UNAVAILABLE, "%s", response.Message)
		case wire.Code_CODE_CONDITION_FAILED:
			response.FailedStep = uint32(slices.Index(a.request.Steps, steps[response.FailedStep]))
			return participants, response
		default:
			return participants, response
		}
		shard := response.Route.Shard
		steps, ranges = a.selectPart(span.Intersect(shard.Span()))
		participants = append(participants, participant{
			keys: wire.CoverKeys(steps, ranges), hasWrites: slices.ContainsFunc(steps, (*wire.TransactionStep).IsWrite),
			isPrimary: shard.ShardId == a.request.ShardId, response: response,
		})
		span.Start = shard.EndKey
	}
	return participants, nil
}

// listKeys returns the keys of the participants that matches selects.
func (a *attempt) listKeys(matches func(participant) bool) (ranges []*wire.KeyRange) {
	for _, prepared := range a.participants {
		if matches(prepared) {
			ranges = append(ranges, prepared.keys)
		}
	}
	return ranges
}

// admitAll returns nil once no participant can stamp a write at or below the commit timestamp, and none has used it.
// It raises that timestamp above the scans that met a lock while the attempt was still preparing other shards (T14).
func (a *attempt) admitAll(ctx context.Context) (refusal *wire.Response) {
	scannedUntil, err := a.admitPart(ctx, func(prepared participant) bool {
		return (prepared.hasWrites && !prepared.isLast) || (!prepared.isPrimary && prepared.response.Timestamp != a.commitTimestamp)
	})
	// safeguard: T14-commit-above-scans
	if err == nil && scannedUntil >= a.commitTimestamp {
		a.commitTimestamp = scannedUntil + 1 + a.request.Attempt.ComputeOffset()
		_, err = a.admitPart(ctx, func(prepared participant) bool { return !prepared.isPrimary })
	}
	if err != nil {
		return wire.ErrorResponse(err)
	}
	return nil
}

// admitPart sends the commit timestamp to the participants that matches selects, and returns the highest of their scans' timestamps.
func (a *attempt) admitPart(ctx context.Context, matches func(participant) bool) (scannedUntil uint64, err error) {
	request := &wire.Request{Operation: wire.Operation_OPERATION_ADMIT, After: a.commitTimestamp, Attempt: &wire.Attempt{Id: a.request.Attempt.Id}}
	return a.visitRanges(ctx, a.tenant(), a.listKeys(matches), request)
}

// decide sends the only decision of the attempt, so any refusal but CODE_OUTCOME_UNKNOWN is an abort.
func (a *attempt) decide(ctx context.Context, verdict *wire.Attempt, ranges []*wire.KeyRange, after uint64) *wire.Response {
	request := a.request
	verdict.Id, verdict.PrimaryKey = request.Attempt.Id, request.Key
	return a.callStore(ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_DECIDE, ShardId: request.ShardId, TenantId: request.TenantId, Key: request.Key,
		After: max(a.begunAt, after), Attempt: verdict, Steps: request.Steps, Ranges: ranges,
		RequestId: request.RequestId, FirstAttempt: request.FirstAttempt, IsFirstAttempt: request.IsFirstAttempt, ChecksFenceFirst: request.ChecksFenceFirst,
		HasIdempotencyKey: request.HasIdempotencyKey,
	})
}

func (a *attempt) commit(ctx context.Context) *wire.Response {
	writtenKeys := a.listKeys(func(prepared participant) bool { return prepared.hasWrites && !prepared.isPrimary })
	response := a.decide(ctx, &wire.Attempt{CommitTimestamp: a.commitTimestamp}, writtenKeys, a.commitTimestamp)
	switch {
	// safeguard: X5-unknown-decision
	case response.Code == wire.Code_CODE_OUTCOME_UNKNOWN:
	case response.Code != wire.Code_CODE_OK || response.IsRepeated:
		a.startResolution(ctx, 0, false)
	default:
		a.startResolution(ctx, a.commitTimestamp, len(writtenKeys) > 0)
		for _, prepared := range a.participants {
			response.Items = append(response.Items, prepared.response.Items...)
		}
	}
	return response
}

// abort returns refusal, unless an earlier attempt has a result. That one's writes may be the cause of refusal.
func (a *attempt) abort(ctx context.Context, refusal *wire.Response) *wire.Response {
	a.startResolution(ctx, 0, false)
	verdict, after := &wire.Attempt{}, uint64(0)
	if refusal.Code == wire.Code_CODE_CONDITION_FAILED { // A repeat returns the decision's timestamp.
		verdict.FailedStep, after = new(refusal.FailedStep), refusal.Timestamp
	}
	// safeguard: X1-refusal-after-commit
	if response := a.decide(ctx, verdict, nil, after); response.IsRepeated || (response.Code != wire.Code_CODE_OK && !a.request.IsFirstAttempt) {
		return response
	}
	refusal.Route = nil // It is another shard's.
	return refusal
}

// startResolution makes one try. The leaders recover whatever remains.
func (a *attempt) startResolution(ctx context.Context, commitTimestamp uint64, hasDecision bool) {
	record := (&wire.TransactionRecord{
		TenantId: a.request.TenantId, AttemptId: a.request.Attempt.Id, PrimaryKey: a.request.Key,
		Ranges: a.listKeys(func(prepared participant) bool { return !prepared.isPrimary }), CommitTimestamp: commitTimestamp,
	}).CloneVT() // It outlives the request's memory.
	a.Tasks.Go(func() {
		if a.resolveLocks(ctx, record, record.Ranges, commitTimestamp) == nil && hasDecision {
			a.removeDecision(ctx, record)
		}
	})
}
