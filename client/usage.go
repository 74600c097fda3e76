package client

import "context"

// Usage is a tenant's size and traffic.
type Usage struct {
	TenantID  TenantID
	Timestamp Timestamp
	// These are exact: the totals of a scan at Timestamp, without older versions, replication or compression.
	KeyCount, KeyBytes, ValueBytes uint64
	// RequestRate is an estimate of the requests a second in about the last minute, whatever Timestamp is.
	RequestRate float64
}

// GetUsage counts the tenant's keys and bytes at one timestamp, which it selects as a scan does. The nodes
// visit every key, but read no value and send only totals. It needs the catalog.
func (t *Tenant) GetUsage(ctx context.Context, options ...ReadOption) (Usage, error) {
	usage, err := t.handle.GetUsage(ctx, mergeReadOptions(options))
	return Usage(usage), wrapError(ctx, err)
}
