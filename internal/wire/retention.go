package wire

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// MinRetention is the lowest retention of a cluster.
const MinRetention = time.Second

// CheckRetentionIsNotLower refuses an unconfirmed change of the cluster's retention. It leaves an invalid one to the check of the range.
func (s *Settings) CheckRetentionIsNotLower(retention time.Duration) error {
	if previous := time.Duration(s.RetentionNs); retention >= MinRetention && retention < previous {
		return Errorf(Code_CODE_CONDITION_FAILED, "lowering the retention from %v to %v permanently deletes the older versions of all tenants, "+
			"unless a snapshot holds them; nothing was changed; to confirm, pass --delete-old-versions", previous, retention)
	}
	return nil
}

// MapTenantRetentions returns the retention of each tenant that has its own, or nil if none does. s may be nil.
func (s *Settings) MapTenantRetentions() (retentions map[keyspace.TenantID]time.Duration) {
	for _, record := range s.GetTenantRetentions() {
		if record.RetentionNs == 0 {
			continue
		}
		if retentions == nil {
			retentions = map[keyspace.TenantID]time.Duration{}
		}
		retentions[keyspace.TenantID(record.TenantId)] = time.Duration(record.RetentionNs)
	}
	return retentions
}
