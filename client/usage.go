package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// Usage is a tenant's size and traffic.
type Usage struct {
	Name      string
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

// UsagePage has consecutive tenants in name order. It may be short, or even empty, without being the last.
type UsagePage struct {
	// Timestamp is the same for all pages.
	Timestamp Timestamp
	Tenants   []Usage
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// ListUsage is [Tenant.GetUsage] for one page of all tenants. pageToken is empty for the first page, and the only option is [At].
// A page ends early at the deadline of ctx. A list that may outlast the retention period needs a [Snapshot].
func (c *Client) ListUsage(ctx context.Context, pageToken string, options ...ReadOption) (UsagePage, error) {
	page, err := c.session.ListUsage(ctx, pageToken, mergeReadOptions(options).At)
	tenants := convertSlice(page.Tenants, func(usage kvclient.Usage) Usage { return Usage(usage) })
	return UsagePage{Timestamp: page.Timestamp, Tenants: tenants, NextPageToken: page.NextPageToken}, wrapError(ctx, err)
}
