package checker

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"github.com/driftproof/driftproof/internal/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// register is the state of one key.
type register struct {
	hasValue bool
	digest   uint64
}

// registerOperation is a get, which is a condition without a write, or a write.
type registerOperation struct {
	isConditional, isWrite bool
	expected, written      register
	outcome                wire.Code
}

var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerOperation)
		isSatisfied := !operation.isConditional || state.(register) == operation.expected
		switch {
		case operation.outcome == wire.Code_CODE_CONDITION_FAILED:
			return !isSatisfied, state
		case isSatisfied && operation.isWrite:
			return true, operation.written
		default:
			return isSatisfied || operation.outcome == wire.Code_CODE_OUTCOME_UNKNOWN, state
		}
	},
}

// checkLinearizability searches for a legal order of each key's writes and current gets.
// It uses a timestamp only as the name of the value that CONDITION_MATCH expects.
func (t *tenant) checkLinearizability() {
	gets := map[string][]*history.Record{}
	for _, r := range t.reads {
		if r.Kind == history.KindGet && r.At == 0 {
			gets[r.Key] = append(gets[r.Key], r)
		}
	}
	for _, k := range t.keys {
		var operations []porcupine.Operation
		add := func(r *history.Record, operation registerOperation) {
			returned := r.Returned.Add(t.options.ClockUncertainty)
			if operation.outcome = r.Outcome(); operation.outcome == wire.Code_CODE_OUTCOME_UNKNOWN {
				returned = never // Taking effect after everything else equals never taking effect.
			}
			operations = append(operations, porcupine.Operation{Input: operation, Call: int64(r.Invoked), Return: int64(returned)})
		}
		for _, w := range k.writes {
			if operation, isRelevant := k.convertWrite(w); isRelevant {
				add(w.Record, operation)
			}
		}
		for _, r := range gets[k.name] {
			add(r, registerOperation{isConditional: true, expected: register{r.Code == wire.Code_CODE_OK, r.Digest}})
		}
		switch porcupine.CheckOperationsTimeout(registerModel, operations, t.options.LinearizabilityTimeout) {
		case porcupine.Ok:
			t.results[Linearizability].CheckCount += len(operations)
		case porcupine.Illegal:
			t.results.violate(Linearizability, fmt.Sprintf("the %d operations on key %q have no legal order; its first write follows",
				len(operations), k.name), k.writes[0].Record)
		case porcupine.Unknown:
			t.results[Linearizability].Unchecked.add(fmt.Sprintf("the search over the %d operations on key %q exceeded the timeout of %s",
				len(operations), k.name, t.options.LinearizabilityTimeout), k.writes[0].Record)
		}
	}
}

func (k *key) convertWrite(w *write) (operation registerOperation, isRelevant bool) {
	operation = registerOperation{isWrite: true, written: register{w.isPut(), w.Digest}}
	switch w.Condition {
	case wire.Condition_CONDITION_ABSENT:
		operation.isConditional = true
	case wire.Condition_CONDITION_MATCH:
		if expected := k.findVersion(w.Expected); expected != nil && expected.isPut() {
			operation.isConditional, operation.expected = true, register{true, expected.Digest}
		}
	default:
	}
	if w.Outcome() == wire.Code_CODE_CONDITION_FAILED {
		return operation, operation.isConditional
	}
	return operation, w.IsServed() || w.isUnknown()
}
