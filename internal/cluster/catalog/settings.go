package catalog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// The range of the retention.
const (
	MinRetention = wire.MinRetention
	MaxRetention = 10 * 365 * 24 * time.Hour
)

const (
	minTenantRate = 1
	maxTenantRate = 1_000_000_000
	// minQuotaBytes and maxQuotaBytes bound both quotas. A JSON number holds the latter exactly.
	minQuotaBytes, maxQuotaBytes = 1 << 10, 1 << 53
	// maxLimitCount bounds the record that every node receives after each change.
	maxLimitCount = 16384
)

// ReadSettings returns the current settings.
func (c *Catalog) ReadSettings(ctx context.Context) (*wire.Settings, error) {
	item, _, err := c.readItem(ctx, settingsKey, 0, c.HighWater())
	if err != nil {
		return nil, err
	}
	return decodeItem[wire.Settings](cmp.Or(item, &wire.Item{}))
}

// ChangeSettings applies request once, so that a delayed attempt cannot undo a later change. A longer
// retention only pauses the safe point, which never falls.
func (c *Catalog) ChangeSettings(ctx context.Context, origin Origin, request *wire.ChangeSettingsRequest) error {
	resultKey, changed := makeResultKey(resultChangeSettings, origin.Request), findSettingSubject(request)
	var previousRetention time.Duration // It is 0 unless this call sets the retention.
	_, err := c.submit(ctx, origin.After, func(t *transaction) (err error) {
		// A restore command that was paused must not undo what the operator has set since another one completed the run.
		if t.getItem(resultKey) != nil || (request.IsFromRestore && !t.root.IsRestoring()) {
			return nil
		}
		// The restore's last steps would overwrite the change.
		if _, isOfBalancing := request.Change.(*wire.ChangeSettingsRequest_BalancingPaused); t.root.IsRestoring() && !request.IsFromRestore && !isOfBalancing {
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
				"no retention or limit can be changed during a restore, which sets them and stops cleanup; if the restore was interrupted, repeat its command")
		}
		if err := c.config.CheckSpace(); err != nil && !t.isPermittedWithoutSpace(request) {
			return err
		}
		if err := t.checkTenantPrecedes(origin, request); err != nil {
			return err
		}
		if err := t.admitChange(origin, changed); err != nil {
			return err
		}
		switch change := request.Change.(type) {
		case *wire.ChangeSettingsRequest_RetentionNs:
			previousRetention = time.Duration(t.getSettings().RetentionNs)
			err = t.setRetention(time.Duration(change.RetentionNs), request.KeepsOldVersions)
		case *wire.ChangeSettingsRequest_Limit:
			err = t.setLimits(&wire.LimitChange{TenantId: change.Limit.TenantId, Rate: &change.Limit.Rate})
		case *wire.ChangeSettingsRequest_Limits:
			err = t.setLimits(change.Limits)
		case *wire.ChangeSettingsRequest_BalancingPaused:
			err = t.setBalancingPaused(change.BalancingPaused)
		case *wire.ChangeSettingsRequest_TenantRetention:
			err = t.setTenantRetention(change.TenantRetention, request.IsFromRestore)
		default:
			err = wire.InvalidArgumentf("the request changes no setting that this node knows")
		}
		if err == nil {
			t.putResult(resultKey, &wire.ResultRecord{})
		}
		return err
	}, resultKey, settingsKey, changed.makeKey())
	if change := request.GetTenantRetention(); change != nil && err == nil {
		c.config.Logger.Info("a tenant's retention was set",
			"tenant_id", change.TenantId, "retention", time.Duration(change.RetentionNs).String(), "delete_old_versions", change.DeleteOldVersions)
	}
	switch retention := time.Duration(request.GetRetentionNs()); {
	case err != nil || previousRetention == 0:
	case retention < previousRetention:
		c.config.Logger.Warn("the retention was lowered; cleanup deletes the older versions permanently",
			"previous_retention", previousRetention.String(), "retention", retention.String())
	case retention > previousRetention:
		c.config.Logger.Info("the retention was raised", "previous_retention", previousRetention.String(), "retention", retention.String())
	}
	return err
}

// isPermittedWithoutSpace reports whether request can free space, or is a restore's change of a retention (S12).
func (t *transaction) isPermittedWithoutSpace(request *wire.ChangeSettingsRequest) bool {
	switch change := request.Change.(type) {
	case *wire.ChangeSettingsRequest_RetentionNs:
		return request.IsFromRestore || change.RetentionNs < t.getSettings().RetentionNs
	case *wire.ChangeSettingsRequest_TenantRetention:
		settings := t.getSettings()
		index, isFound := findTenantRetention(settings, change.TenantRetention.GetTenantId())
		return request.IsFromRestore || (isFound && change.TenantRetention.GetRetentionNs() < settings.TenantRetentions[index].RetentionNs)
	}
	return request.GetLimit() == nil && request.GetLimits() == nil
}

// getSettings returns the stored settings or, before the first controller has stored them, the initial ones with version 0.
func (t *transaction) getSettings() *wire.Settings {
	stored, _ := getRecord[wire.Settings](t, settingsKey)
	return cmp.Or(stored, &wire.Settings{RetentionNs: int64(t.catalog.config.Retention)})
}

func (t *transaction) putSettings(settings *wire.Settings) {
	settings.Version++
	t.put(settingsKey, settings)
}

func (t *transaction) setRetention(retention time.Duration, keepsOldVersions bool) error {
	if retention < MinRetention || retention > MaxRetention {
		return wire.InvalidArgumentf("retention %v is outside the range %v to %v", retention, MinRetention, MaxRetention)
	}
	settings := t.getSettings()
	if keepsOldVersions {
		if err := settings.CheckRetentionIsNotLower(retention); err != nil {
			return err
		}
	}
	settings.RetentionNs = int64(retention)
	t.putSettings(settings)
	return nil
}

func (t *transaction) setBalancingPaused(isPaused bool) error {
	// A controller of an earlier version would ignore the setting.
	if active := t.root.ClusterVersion.GetState().Active; isPaused && active < clusterversion.Extended {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "pausing the balancing needs cluster version %d, but version %d is active: run 'driftproof cluster upgrade'",
			clusterversion.Extended, active)
	}
	settings := t.getSettings()
	settings.BalancingPaused = isPaused
	t.putSettings(settings)
	return nil
}

func findLimit(settings *wire.Settings, tenant uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(settings.Limits, tenant, func(limit *wire.TenantRate, id uint64) int { return cmp.Compare(limit.TenantId, id) })
}

func (t *transaction) validateLimits(change *wire.LimitChange) error {
	if rate := change.GetRate(); rate != 0 && (math.IsNaN(rate) || rate < minTenantRate || rate > maxTenantRate) {
		return wire.InvalidArgumentf("rate limit %v is outside the range %d to %d operations a second", rate, minTenantRate, maxTenantRate)
	}
	for _, byteCount := range []uint64{change.GetWriteRate(), change.GetStoredBytes()} {
		switch active := t.root.ClusterVersion.GetState().Active; {
		case byteCount == 0:
		case byteCount < minQuotaBytes || byteCount > maxQuotaBytes:
			return wire.InvalidArgumentf("a quota of %d bytes is outside the range 1 KiB to 8 PiB", byteCount)
		case active < clusterversion.Extended:
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "a quota needs cluster version %d, but version %d is active: run 'driftproof cluster upgrade'",
				clusterversion.Extended, active)
		}
	}
	return nil
}

func (t *transaction) setLimits(change *wire.LimitChange) error {
	if t.getItem(makeIDKey(tenantPrefix, change.TenantId)) == nil {
		return describeMissingTenant(change.TenantId)
	}
	if err := t.validateLimits(change); err != nil {
		return err
	}
	settings, limit := t.getSettings(), &wire.TenantRate{TenantId: change.TenantId}
	index, isFound := findLimit(settings, change.TenantId)
	if isFound {
		limit = settings.Limits[index].CloneVT()
	}
	limit.Rate, limit.StoredBytes = *cmp.Or(change.Rate, &limit.Rate), *cmp.Or(change.StoredBytes, &limit.StoredBytes)
	if change.WriteRate != nil {
		limit.WriteRate = float64(*change.WriteRate)
	}
	switch {
	case limit.Rate == 0 && !limit.HasQuota():
		t.removeLimit(limit.TenantId)
		return nil
	case isFound:
		settings.Limits[index] = limit
	case len(settings.Limits) >= maxLimitCount:
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "%d tenants have limits, which is the maximum", maxLimitCount)
	default:
		settings.Limits = slices.Insert(settings.Limits, index, limit)
	}
	t.putSettings(settings)
	return nil
}

func (t *transaction) removeLimit(tenant uint64) {
	settings := t.getSettings()
	if index, isFound := findLimit(settings, tenant); isFound {
		settings.Limits = slices.Delete(settings.Limits, index, index+1)
		t.putSettings(settings)
	}
}
