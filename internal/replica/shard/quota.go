package shard

import (
	"cmp"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// checkQuota returns the refusal of a write that only adds to the stored bytes of a tenant above its quota, or nil.
// It ends a bulk write after its leading steps that store nothing, so that the retry of applied steps is not refused.
func (r *Replica) checkQuota(call *Call) *wire.Response {
	refusal := r.findQuotaRefusal(call)
	if refusal != nil && call.Request.Operation == wire.Operation_OPERATION_BULK_WRITE {
		if count := r.countStepsWithoutEffect(call); count > 0 {
			call.MaxStepCount = count
			return nil
		}
	}
	return refusal
}

// countStepsWithoutEffect counts the leading steps of a bulk write that an earlier attempt has applied, or whose condition fails.
func (r *Replica) countStepsWithoutEffect(call *Call) (count int) {
	evaluator, steps := &r.leader.evaluator, call.Request.Steps
	for _, step := range steps[:cmp.Or(call.MaxStepCount, len(steps))] {
		if !r.view.Span.Contains(call.tenant(), step.Key) {
			break
		}
		_, isApplied, attemptErr := evaluator.findEarlierAttempt(call, step.Key)
		refusal, conditionErr := evaluator.checkCondition(call.tenant(), step.Key, step.Condition, step.ExpectedTimestamp)
		if err := errors.Join(attemptErr, conditionErr); err != nil {
			r.host.Fail(err)
			return 0
		}
		if !isApplied && refusal == nil {
			break
		}
		count++
	}
	return count
}

func (r *Replica) findQuotaRefusal(call *Call) *wire.Response {
	switch {
	case call.IsOverQuota && call.Request.HasPut():
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"the tenant has reached its quota of stored bytes; reads and deletes still work, and old versions count until cleanup removes them")
	case call.IsOverfull && r.deletesAbsentKey(call):
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"the tenant has reached twice its quota of stored bytes, and the delete of a key without a value would add a tombstone; delete only keys that have a value")
	case call.IsOverfull && r.storesOnlyRetryRecord(call):
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"the tenant has reached twice its quota of stored bytes, and the request would only add a retry record, because a condition fails or it has no write")
	}
	return nil
}

// deletesAbsentKey ignores a delete that expects a version, whose condition fails without a value.
func (r *Replica) deletesAbsentKey(call *Call) bool {
	return r.hasLocalStep(call, func(step *wire.TransactionStep) (bool, error) {
		if step.Operation != wire.Operation_OPERATION_DELETE || step.Condition == wire.Condition_CONDITION_MATCH {
			return false, nil
		}
		byteCount, err := r.leader.evaluator.measureKey(call.tenant(), step.Key)
		return byteCount == 0, err
	})
}

// storesOnlyRetryRecord reports whether call would change no key, but leave a record of its result (T11).
func (r *Replica) storesOnlyRetryRecord(call *Call) bool {
	request := call.Request
	hasWrite := request.MeasureWrites(len(request.Steps)).GetTotal() > 0
	switch {
	case request.Operation == wire.Operation_OPERATION_PREPARE: // It does not show whether its transaction would record a failure.
	case request.Operation == wire.Operation_OPERATION_ATOMIC_BATCH && !hasWrite:
		return true
	case request.Operation == wire.Operation_OPERATION_BULK_WRITE || request.IsFirstAttempt || !hasWrite:
		return false
	}
	return r.hasLocalStep(call, func(step *wire.TransactionStep) (bool, error) {
		refusal, err := r.leader.evaluator.checkCondition(call.tenant(), step.Key, step.Condition, step.ExpectedTimestamp)
		return refusal != nil, err
	})
}

// hasLocalStep reports whether the request itself, or one of its steps, is in this shard and matches. An error is the engine's.
func (r *Replica) hasLocalStep(call *Call, matches func(*wire.TransactionStep) (bool, error)) bool {
	request := call.Request
	isMatch := func(step *wire.TransactionStep) bool {
		if !r.view.Span.Contains(call.tenant(), step.Key) {
			return false
		}
		result, err := matches(step)
		if err != nil {
			r.host.Fail(err)
		}
		return result
	}
	return isMatch(&wire.TransactionStep{Operation: request.Operation, Key: request.Key, Condition: request.Condition, ExpectedTimestamp: request.ExpectedTimestamp}) ||
		slices.ContainsFunc(request.Steps, isMatch)
}
