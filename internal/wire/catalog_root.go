package wire

// IsRestoring reports whether a restore of the cluster has begun and is not complete. r may be nil.
func (r *CatalogRoot) IsRestoring() bool { return r.GetRestore() != nil && !r.Restore.IsComplete }

// MinIDFloor is the lowest CatalogRoot.IdFloor other than 0.
const MinIDFloor = 1 << 32

// GetLastConsecutiveTenantID returns the sequence number up to which every one has been issued. Each issued ID above it
// has a record under keyspace.GroupedIDPrefix, unless a restore is in progress. The result never decreases. r may be nil.
func (r *CatalogRoot) GetLastConsecutiveTenantID() uint64 {
	if r.GetLastTenantId() < MinIDFloor {
		return r.GetLastTenantId()
	}
	return r.LastTenantIdBeforeFloor
}
