package client

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// Settings are stored in the cluster's catalog, and can be changed while it serves.
type Settings struct {
	Retention time.Duration
	// TenantLimits is in operations a second. An absent tenant is unlimited.
	TenantLimits map[TenantID]float64
}

// GetSettings returns the current settings.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	stored, err := c.session.GetSettings(ctx)
	settings := Settings{Retention: time.Duration(stored.GetRetentionNs()), TenantLimits: map[TenantID]float64{}}
	for _, limit := range stored.GetLimits() {
		settings.TenantLimits[TenantID(limit.TenantId)] = limit.Rate
	}
	return settings, wrapError(ctx, err)
}

// SetRetention sets how long old versions stay readable. Lowering it lets cleanup delete them permanently.
// Raising it restores nothing: the safe point pauses until it is that old.
func (c *Client) SetRetention(ctx context.Context, retention time.Duration) error {
	return wrapError(ctx, c.session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{
		Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)},
	}))
}

// SetTenantLimit limits a tenant to rate operations a second in the whole cluster, or removes its limit
// if rate is 0. Excess operations fail with ErrOverloaded, and are not applied.
func (c *Client) SetTenantLimit(ctx context.Context, tenant TenantID, rate float64) error {
	return wrapError(ctx, c.session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{
		Change: &wire.ChangeSettingsRequest_Limit{Limit: &wire.TenantRate{TenantId: uint64(tenant), Rate: rate}},
	}))
}
