package client

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// Snapshot holds back garbage collection, so that reads at Timestamp and above stay permitted until ExpiresAt.
type Snapshot struct {
	ID uint64
	// TenantID is 0 for a snapshot of the whole cluster.
	TenantID  TenantID
	Timestamp Timestamp
	ExpiresAt Timestamp
	// IsExact is set if the snapshot was created with [Exact], and so holds no later timestamp.
	IsExact bool
}

func convertSnapshot(snapshot kvclient.Snapshot) Snapshot { return Snapshot(snapshot) }

// CreateSnapshot holds all tenants for ttl. Without [At], its timestamp includes every write acknowledged before the call.
func (c *Client) CreateSnapshot(ctx context.Context, ttl time.Duration, options ...ReadOption) (Snapshot, error) {
	snapshot, err := c.session.CreateSnapshot(ctx, ttl, mergeReadOptions(options).At, hasExactOption(options))
	return Snapshot(snapshot), wrapError(ctx, err)
}

// DeleteSnapshot releases a snapshot of the whole cluster before it expires.
func (c *Client) DeleteSnapshot(ctx context.Context, id uint64) error {
	return wrapError(ctx, c.session.DeleteSnapshot(ctx, id))
}

// ListSnapshots returns the snapshots of the cluster and of every tenant.
func (c *Client) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	snapshots, err := c.session.ListSnapshots(ctx)
	return convertSlice(snapshots, convertSnapshot), wrapError(ctx, err)
}

// CreateSnapshot is [Client.CreateSnapshot] for this tenant only. With [At] the tenant may have been deleted since.
// A timestamp outside its lifetime fails with [ErrTenantNotFound]; [Client.TenantAt] opens the tenant that had the name then.
func (t *Tenant) CreateSnapshot(ctx context.Context, ttl time.Duration, options ...ReadOption) (Snapshot, error) {
	snapshot, err := t.handle.CreateSnapshot(ctx, ttl, mergeReadOptions(options).At, hasExactOption(options))
	return Snapshot(snapshot), wrapError(ctx, err)
}

// DeleteSnapshot releases one of the tenant's snapshots before it expires.
func (t *Tenant) DeleteSnapshot(ctx context.Context, id uint64) error {
	return wrapError(ctx, t.handle.DeleteSnapshot(ctx, id))
}

// ListSnapshots returns the tenant's snapshots.
func (t *Tenant) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	snapshots, err := t.handle.ListSnapshots(ctx)
	return convertSlice(snapshots, convertSnapshot), wrapError(ctx, err)
}

// Watermark bounds the timestamps that a tenant can be read at.
type Watermark struct {
	// Watermark is the minimum over the tenant's shards. Reads below it are refused, except at a snapshot with [Exact].
	Watermark Timestamp
	// SafePoint is at or above Watermark. Reads at or above it are permitted.
	SafePoint Timestamp
}

// Watermark returns how far garbage collection has advanced for the tenant.
func (t *Tenant) Watermark(ctx context.Context) (Watermark, error) {
	watermark, err := t.handle.Watermark(ctx)
	return Watermark(watermark), wrapError(ctx, err)
}
