package checker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
)

func (t *tenant) addCreation(r *history.Record) {
	switch {
	case !r.IsServed():
	case t.creation == nil:
		t.creation = r
	case t.creation.Name != r.Name || t.creation.Timestamp != r.Timestamp:
		t.results.violate(Cleanup, fmt.Sprintf("tenant ID %d was used for two tenants", r.Tenant), t.creation, r)
	}
}

// addDeletion counts every attempt as a possible start, because a deletion continues after its caller has timed out.
func (t *tenant) addDeletion(r *history.Record) {
	if t.firstDeletion == nil || r.Invoked < t.firstDeletion.Invoked {
		t.firstDeletion = r
	}
	if r.IsServed() && (t.deletion == nil || r.Returned < t.deletion.Returned) {
		t.deletion = r
	}
}

// linkIncarnations sets each predecessor and successor, and checks that two tenants never have one name at once (N2).
func linkIncarnations(tenants []*tenant, found *results) {
	named := slices.DeleteFunc(slices.Clone(tenants), func(t *tenant) bool { return t.creation == nil })
	slices.SortStableFunc(named, func(a, b *tenant) int {
		return cmp.Or(cmp.Compare(a.creation.Name, b.creation.Name), cmp.Compare(a.creation.Timestamp, b.creation.Timestamp))
	})
	for i := 1; i < len(named); i++ {
		previous, t := named[i-1], named[i]
		if previous.creation.Name != t.creation.Name {
			continue
		}
		t.predecessor, previous.successor = previous, t
		isDeleted := previous.firstDeletion != nil && !t.options.precedes(t.creation.Returned, previous.firstDeletion.Invoked)
		if !isDeleted || (previous.deletion != nil && previous.deletion.Timestamp >= t.creation.Timestamp) {
			found.violate(Cleanup, fmt.Sprintf("name %q was given to a new tenant before the old one was deleted", t.creation.Name),
				previous.creation, previous.deletion, t.creation)
		}
	}
}

// checkWithinLifetime checks an applied write or a served read against created_at and deleted_at (N2, N3).
func (t *tenant) checkWithinLifetime(r *history.Record, timestamp hlc.Timestamp) {
	if t.creation != nil && r.At == 0 && timestamp <= t.creation.Timestamp {
		t.results.violate(Cleanup, fmt.Sprintf("timestamp %d is not above the tenant's created_at %d",
			timestamp, t.creation.Timestamp), t.creation, r)
	}
	if t.creation != nil && r.Kind == history.KindCreateSnapshot && r.At != 0 && timestamp < t.creation.Timestamp {
		t.results.violate(Cleanup, fmt.Sprintf("a snapshot was created at timestamp %d, below the tenant's created_at %d",
			timestamp, t.creation.Timestamp), t.creation, r)
	}
	switch {
	case t.deletion == nil:
	case timestamp >= t.deletion.Timestamp:
		t.results.violate(Cleanup, fmt.Sprintf("a %s succeeded at timestamp %d, not below the tenant's deleted_at %d",
			r.Kind, timestamp, t.deletion.Timestamp), t.deletion, r)
	case r.At == 0 && t.options.precedes(t.deletion.Returned, r.Invoked):
		t.results.violate(Cleanup, fmt.Sprintf("a %s succeeded after the tenant's deletion was acknowledged", r.Kind), t.deletion, r)
	}
}

// checkTenantNotFound reports a tenant that was missing while it existed.
func (t *tenant) checkTenantNotFound(r *history.Record) {
	switch {
	case t.creation == nil || !t.options.precedes(t.creation.Returned, r.Invoked):
	case r.At != 0 && r.At < t.creation.Timestamp:
	case t.firstDeletion == nil || t.options.precedes(r.Returned, t.firstDeletion.Invoked):
		t.results.violate(Cleanup, "a tenant was not found before any deletion of its ID began", t.creation, r)
	case r.At != 0 && t.deletion != nil && r.At < t.deletion.Timestamp:
		t.results.violate(Cleanup, fmt.Sprintf("a tenant was not found at timestamp %d, between its created_at and deleted_at", r.At),
			t.creation, t.deletion, r)
	}
}
