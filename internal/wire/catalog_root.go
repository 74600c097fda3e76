package wire

// IsRestoring reports whether a restore of the cluster has begun and is not complete. r may be nil.
func (r *CatalogRoot) IsRestoring() bool { return r.GetRestore() != nil && !r.Restore.IsComplete }
