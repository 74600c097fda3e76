package client

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// Settings are stored in the cluster's catalog, and can be changed while it serves.
type Settings struct {
	Retention time.Duration
	// TenantRetentions has the tenants with their own retention. The longer of that and Retention applies.
	TenantRetentions map[TenantID]time.Duration
	// TenantLimits is in operations a second. An absent tenant is unlimited.
	TenantLimits map[TenantID]float64
	// TenantQuotas is nil if no tenant has a quota.
	TenantQuotas map[TenantID]Quota
	// IsBalancingPaused is set by PauseBalancing.
	IsBalancingPaused bool
}

// GetSettings returns the current settings.
func (c *Client) GetSettings(ctx context.Context) (Settings, error) {
	stored, err := c.session.GetSettings(ctx)
	settings := Settings{Retention: time.Duration(stored.GetRetentionNs()), TenantLimits: map[TenantID]float64{}, IsBalancingPaused: stored.GetBalancingPaused()}
	settings.TenantRetentions = stored.MapTenantRetentions()
	for _, limit := range stored.GetLimits() {
		if limit.Rate != 0 {
			settings.TenantLimits[TenantID(limit.TenantId)] = limit.Rate
		}
		if limit.HasQuota() {
			if settings.TenantQuotas == nil {
				settings.TenantQuotas = map[TenantID]Quota{}
			}
			settings.TenantQuotas[TenantID(limit.TenantId)] = Quota{WriteBytesPerSecond: uint64(limit.WriteRate), StoredBytes: limit.StoredBytes}
		}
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

// RaiseRetention is SetRetention, but fails with ErrConditionFailed if retention is lower than the cluster's.
func (c *Client) RaiseRetention(ctx context.Context, retention time.Duration) error {
	// A controller of commit 4d6a9338 ignores KeepsOldVersions.
	settings, err := c.session.GetSettings(ctx)
	if err == nil {
		err = settings.CheckRetentionIsNotLower(retention)
	}
	if err == nil {
		err = c.session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{
			Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)}, KeepsOldVersions: true,
		})
	}
	return wrapError(ctx, err)
}

// PauseBalancing stops merges, splits for load, and the moves and leader transfers that even out the nodes, until ResumeBalancing.
// Repairs, drains, decommissions and splits for size continue, and a move that has begun completes.
func (c *Client) PauseBalancing(ctx context.Context) error { return c.setBalancingPaused(ctx, true) }

// ResumeBalancing undoes PauseBalancing.
func (c *Client) ResumeBalancing(ctx context.Context) error { return c.setBalancingPaused(ctx, false) }

func (c *Client) setBalancingPaused(ctx context.Context, isPaused bool) error {
	return wrapError(ctx, c.session.ChangeSettings(ctx, &wire.ChangeSettingsRequest{
		Change: &wire.ChangeSettingsRequest_BalancingPaused{BalancingPaused: isPaused},
	}))
}
