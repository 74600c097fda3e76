package restore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// renewalsPerTTL lets several renewals in a row fail within one TTL.
const renewalsPerTTL = 5

// restoreTenant writes one tenant to a running cluster, under a new ID. It gets its name after all data is written.
func (r *Run) restoreTenant(ctx context.Context) error {
	name := cmp.Or(r.config.Options.NewName, r.config.Options.Tenant)
	existingID, err := r.findTenantID(ctx, name)
	switch {
	case err != nil:
	case existingID == 0:
		err = r.checkSource(ctx)
	case existingID == r.GetProgress().TenantId:
		return nil // An earlier process has published it.
	default:
		err = wire.Errorf(wire.Code_CODE_TENANT_EXISTS,
			"the cluster has a tenant %q with ID %d; delete it, restore under another name with --as, or roll it back with --in-place", name, existingID)
	}
	if err == nil && r.GetProgress().TenantId == 0 {
		err = r.call(ctx, func(ctx context.Context) error {
			reserved, err := r.config.Session.ChangeTenantReservation(ctx, &wire.TenantReservationRequest{
				TtlMs: r.config.ReservationTTL.Milliseconds(), SourceTenantId: r.tenants[0].Id,
			})
			r.updateProgress(func(progress *wire.RestoreProgress) { progress.TenantId = uint64(reserved.ID) })
			return err
		})
	}
	if err != nil {
		return r.describeRefusal(err)
	}
	if err := r.loadReserved(ctx); err != nil {
		return r.describeInterruption(err)
	}
	return r.publishTenant(ctx, name)
}

// findTenantID returns 0 if no tenant has name.
func (r *Run) findTenantID(ctx context.Context, name string) (id uint64, err error) {
	err = r.call(ctx, func(ctx context.Context) error {
		info, err := r.config.Session.GetTenant(ctx, name)
		r.recordCreation(info)
		if id = uint64(info.ID); wire.CodeOf(err) == wire.Code_CODE_TENANT_NOT_FOUND {
			return nil
		}
		return err
	})
	return id, err
}

func (r *Run) recordCreation(info kvclient.TenantInfo) {
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.CreatedAt = uint64(info.CreatedAt) })
}

// loadReserved renews the reservation while it writes the data.
func (r *Run) loadReserved(ctx context.Context) error {
	id, ttl := r.GetProgress().TenantId, r.config.ReservationTTL
	renewer := task.NewGroup(r.config.Runtime)
	defer renewer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewer.Go(func() {
		// An earlier process may have used most of the TTL.
		for delay := time.Duration(0); r.config.Runtime.Sleep(ctx, delay) == nil; delay = ttl / renewalsPerTTL {
			err := r.config.Call(ctx, func(ctx context.Context) error {
				_, err := r.config.Session.ChangeTenantReservation(ctx, &wire.TenantReservationRequest{TenantId: id, TtlMs: ttl.Milliseconds()})
				return err
			})
			if err != nil && ctx.Err() == nil {
				r.config.Printf("warning: the reservation of tenant ID %d was not renewed: %v", id, err)
			}
		}
	})
	startedAt, err := r.holdTenant(ctx, keyspace.TenantID(id))
	if err != nil {
		return err
	}
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.StartedAt = uint64(startedAt) })
	if err := r.writeData(ctx); err != nil {
		return err
	}
	return r.enterPhase(ctx, wire.RestorePhase_RESTORE_PHASE_PUBLISHING)
}

// holdTenant returns the first_attempt of the writes, which an earlier process may have fixed.
func (r *Run) holdTenant(ctx context.Context, id keyspace.TenantID) (startedAt hlc.Timestamp, err error) {
	err = r.call(ctx, func(ctx context.Context) (err error) {
		startedAt, err = r.config.Hold(ctx, id)
		return err
	})
	return startedAt, err
}

func (r *Run) publishTenant(ctx context.Context, name string) error {
	id, limits := keyspace.TenantID(r.GetProgress().TenantId), r.source.Settings.GetLimits()
	var limit *wire.TenantRate
	if index := slices.IndexFunc(limits, func(limit *wire.TenantRate) bool { return limit.TenantId == r.tenants[0].Id }); index >= 0 {
		limit = limits[index]
	}
	retention := r.source.Settings.MapTenantRetentions()[keyspace.TenantID(r.tenants[0].Id)]
	request := &wire.TenantReservationRequest{TenantId: uint64(id), Name: name, RateLimit: limit.GetRate(), RetentionNs: int64(retention)}
	if limit.HasQuota() {
		request.RateLimit, request.Limits = 0, limit.NewChange(uint64(id))
	}
	r.config.Printf("Publishing tenant %s", name)
	var published *wire.Tenant
	err := r.call(ctx, func(ctx context.Context) (err error) {
		published, err = r.config.Session.PublishReservedTenant(ctx, request)
		r.recordCreation(kvclient.TenantInfo{CreatedAt: hlc.Timestamp(published.GetCreatedAt())})
		r.mayBePublished = r.mayBePublished || wire.CodeOf(err) == wire.Code_CODE_OUTCOME_UNKNOWN
		return err
	})
	if err != nil && r.mayBePublished {
		if publishedID, _ := r.findTenantID(ctx, name); publishedID == uint64(id) {
			return nil
		}
	}
	if err != nil {
		return r.describeInterruption(err)
	}
	var retentionError error
	if retention != 0 && !published.HasRestoredRetention {
		retentionError = fmt.Errorf("the cluster refused the tenant's retention\nAll data is restored. Run 'driftproof tenant set-retention %s %v', which names the cause", name, retention)
	}
	if limit == nil || published.HasRestoredLimit {
		return retentionError
	}
	// The catalog has cluster version 2, or has refused the limit.
	change := limit.NewChange(uint64(id)).NewRequest()
	if err := r.call(ctx, func(ctx context.Context) error { return r.config.Session.ChangeSettings(ctx, change) }); err != nil {
		return fmt.Errorf("%w\nAll data is restored, but not the limits of %v operations a second, %.0f written bytes a second and %d stored bytes, where 0 means none. "+
			"Set them with 'driftproof tenant set-limit %s'", err, limit.Rate, limit.WriteRate, limit.StoredBytes, name)
	}
	return retentionError
}

// pinTenant returns a handle for id, which may have no name.
func pinTenant(session *kvclient.Session, id keyspace.TenantID) *kvclient.Tenant {
	return session.PinTenant(kvclient.TenantInfo{ID: id})
}
