package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// checkCallsByName checks that each write by name reached the tenant that had the name (N3). It moves each
// refused read by name to that tenant, whose checks then cover the refusal. linkIncarnations must have run.
func checkCallsByName(tenants []*tenant, found *results) {
	refusedReads := map[*tenant][]*history.Record{}
	for _, t := range tenants {
		t.records = slices.DeleteFunc(t.records, func(r *history.Record) bool {
			switch {
			case !r.IsByName:
			case r.Kind.IsWrite() && r.IdempotencyID != 0 && r.Outcome() == wire.Code_CODE_INVALID_ARGUMENT && t.mayShareName(r):
				return true // A re-created name refuses it before any shard. A read of its value would have no matching write.
			case r.Kind.IsWrite():
				t.checkWriteByName(r, found)
			case !r.IsServed():
				owner := t.findNameOwner(r)
				refusedReads[owner] = append(refusedReads[owner], r)
				return true
			}
			return false
		})
	}
	for _, t := range tenants {
		t.records = append(t.records, refusedReads[t]...)
	}
}

// mayShareName reports whether another tenant may have had t's name before r returned. The creation of a successor may have an unknown outcome.
func (t *tenant) mayShareName(r *history.Record) bool {
	return t.predecessor != nil || (t.firstDeletion != nil && !t.options.precedes(r.Returned, t.firstDeletion.Invoked))
}

// checkWriteByName checks one call, whereas the checks of a key merge the calls that share an idempotency key.
func (t *tenant) checkWriteByName(r *history.Record, found *results) {
	if r.Outcome() == wire.Code_CODE_TENANT_NOT_FOUND {
		if owner := t.findNameOwner(r); owner != nil {
			found.violate(Cleanup, fmt.Sprintf("a %s by name found no tenant while one had the name", r.Kind), owner.creation, r)
		}
		return
	}
	end := t.deletion
	if t.successor != nil {
		end = cmp.Or(end, t.successor.creation)
	}
	if rankOutcome(r) >= finalRank && end != nil && t.options.precedes(end.Returned, r.Invoked) {
		found.violate(Durability, fmt.Sprintf("a %s by name got its result from a tenant that no longer had the name", r.Kind), end, r)
	}
}

// findNameOwner returns the tenant that certainly had t's name at r.At or, if that is 0, during all of r. It may be nil.
func (t *tenant) findNameOwner(r *history.Record) *tenant {
	for t.successor != nil {
		t = t.successor
	}
	for ; t != nil && t.creation != nil; t = t.predecessor {
		isCreated := t.options.precedes(t.creation.Returned, r.Invoked)
		isKept := t.firstDeletion == nil || t.options.precedes(r.Returned, t.firstDeletion.Invoked)
		if r.At != 0 {
			isCreated, isKept = t.creation.Timestamp <= r.At, isKept || (t.deletion != nil && r.At < t.deletion.Timestamp)
		}
		if isCreated && isKept {
			return t
		}
	}
	return nil
}
