package history

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/wire"
)

// ListRangeDeletes returns the only writes that a range deletion at the timestamp of page, a served scan of its range, may make.
// Each deletes one version of the page, at an unknown timestamp. The checker reports any other tombstone.
func ListRangeDeletes(page *Record, invoked Time) (deletes []*Record) {
	for _, item := range page.Items {
		deletes = append(deletes, &Record{
			Kind: KindDelete, Tenant: page.Tenant, Key: item.Key, Condition: wire.Condition_CONDITION_MATCH, Expected: item.Timestamp,
			After: page.Timestamp, Code: wire.Code_CODE_OUTCOME_UNKNOWN, Invoked: invoked, Returned: invoked,
		})
	}
	return deletes
}

// CheckRangeDeleted compares scans from before and after a complete range deletion at the timestamp of the first.
func CheckRangeDeleted(before, after *Record) error {
	for _, item := range after.Items {
		if item.Timestamp <= before.Timestamp {
			return fmt.Errorf("key %q of tenant %d has version %d after a range deletion at timestamp %d", item.Key, after.Tenant, item.Timestamp, before.Timestamp)
		}
	}
	return nil
}
