package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// SplitScan returns queries that cover the tenant in key order, about one for each of its shards.
// With [At], they can be read in parallel. It performs no I/O.
func (t *Tenant) SplitScan() []ScanQuery {
	return convertSlice(t.handle.SplitScan(), func(query kvclient.ScanQuery) ScanQuery { return ScanQuery(query) })
}

// WithChecksums makes [Tenant.ScanPage] return checksums of the writes whose values the page's key range shows at the
// read timestamp and at UncheckedSince. Their sums over all pages do not depend on page or shard boundaries. If one scan's sum
// of SinceChecksum is not an earlier scan's sum of Checksum at that timestamp, the cluster was rolled back in between.
func WithChecksums() ReadOption { return ReadOption{withChecksums: true} }

// CatalogInfo is what a backup records about a cluster, and what a restore checks.
type CatalogInfo struct {
	ClusterID string
	// LastTenantID is the newest tenant's ID without its key group rule, or 0 if the cluster has never had a tenant.
	LastTenantID TenantID
	// IsRestoring is set from the first step of a restore until its last.
	IsRestoring bool
	// Checksum identifies the last change of the catalog at or below the read timestamp.
	Checksum uint64
}

// GetCatalogInfo reads the catalog's current state, or with [At] an earlier one.
func (c *Client) GetCatalogInfo(ctx context.Context, options ...ReadOption) (CatalogInfo, error) {
	info, err := c.session.GetCatalogInfo(ctx, mergeReadOptions(options).At)
	return CatalogInfo{
		ClusterID: info.GetClusterId(), LastTenantID: TenantID(info.GetLastTenantId()), IsRestoring: info.GetRestoring(), Checksum: info.GetChecksum(),
	}, wrapError(ctx, err)
}

// GetRestoreState serves the restore command. Its result is internal and may change.
func (c *Client) GetRestoreState(ctx context.Context) (*wire.RestoreState, error) {
	info, err := c.session.GetCatalogInfo(ctx, kvclient.OptionalTimestamp{})
	return info.GetRestore(), wrapError(ctx, err)
}

// CommitRestoreStep serves the restore command. Its argument is internal and may change.
func (c *Client) CommitRestoreStep(ctx context.Context, step *wire.RestoreRequest) error {
	return wrapError(ctx, c.session.CommitRestoreStep(ctx, step))
}

// CommitRestoredSetting serves the restore command. Its argument is internal and may change.
func (c *Client) CommitRestoredSetting(ctx context.Context, change *wire.ChangeSettingsRequest) error {
	return wrapError(ctx, c.session.ChangeSettings(ctx, change))
}

// ChangeTenantReservation serves the restore of one tenant. Its argument is internal and may change.
func (c *Client) ChangeTenantReservation(ctx context.Context, request *wire.TenantReservationRequest) (TenantInfo, error) {
	info, err := c.session.ChangeTenantReservation(ctx, request)
	return TenantInfo(info), wrapError(ctx, err)
}

// PublishReservedTenant serves the restore of one tenant, and may change. hasLimit reports whether rateLimit was set together with name.
func (c *Client) PublishReservedTenant(ctx context.Context, id TenantID, name string, rateLimit float64) (info TenantInfo, hasLimit bool, err error) {
	published, hasLimit, err := c.session.PublishReservedTenant(ctx, id, name, rateLimit)
	return TenantInfo(published), hasLimit, wrapError(ctx, err)
}

// BulkWrite is an argument of [Tenant.WriteBulk], and may change.
type BulkWrite = kvclient.Write

// WriteBulk serves the import and restore commands. Its argument and result are internal and may change.
func (t *Tenant) WriteBulk(ctx context.Context, writes []BulkWrite) kvclient.BulkResult {
	result := t.handle.WriteBulk(ctx, writes)
	result.Err = wrapError(ctx, result.Err)
	return result
}
