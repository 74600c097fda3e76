package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// checkQuota returns the refusal of a write that only adds to the stored bytes of a tenant above its quota, or nil.
func (r *Replica) checkQuota(call *Call) *wire.Response {
	switch {
	case call.IsOverQuota && call.Request.HasPut():
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"the tenant has reached its quota of stored bytes; reads and deletes still work, and old versions count until cleanup removes them")
	case call.RefusesAbsentKeys && r.deletesAbsentKey(call):
		return wire.Refusef(wire.Code_CODE_LIMIT_EXCEEDED,
			"the tenant has reached twice its quota of stored bytes, and the delete of a key without a value would add a tombstone; delete only keys that have a value")
	}
	return nil
}

// deletesAbsentKey ignores a delete that expects a version, whose condition fails without a value.
func (r *Replica) deletesAbsentKey(call *Call) bool {
	request := call.Request
	isAbsentDelete := func(step *wire.TransactionStep) bool {
		if step.Operation != wire.Operation_OPERATION_DELETE || step.Condition == wire.Condition_CONDITION_MATCH || !r.view.Span.Contains(call.tenant(), step.Key) {
			return false
		}
		byteCount, err := r.leader.evaluator.measureKey(call.tenant(), step.Key)
		if err != nil {
			r.host.Fail(err)
		}
		return byteCount == 0
	}
	return isAbsentDelete(&wire.TransactionStep{Operation: request.Operation, Key: request.Key, Condition: request.Condition}) ||
		slices.ContainsFunc(request.Steps, isAbsentDelete)
}
