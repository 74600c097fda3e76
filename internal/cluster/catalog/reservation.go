package catalog

// The restore of one tenant writes to a new ID that has no name, so that no client sees a partial tenant.
// The reservation of that ID is a DeletionRecord that is not due yet. Publishing the name drops the record.
// Otherwise the reservation expires, and the ordinary steps of a deletion fence the ID and purge its data.

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const maxReservationTTL = time.Hour

// ChangeReservation applies request once. The result has the tenant's ID and, if request publishes it, its name and created_at.
func (c *Catalog) ChangeReservation(ctx context.Context, origin Origin, request *wire.TenantReservationRequest) (*wire.Tenant, error) {
	if request.TtlMs < 0 || request.TtlMs > maxReservationTTL.Milliseconds() {
		return nil, wire.InvalidArgumentf("reservation ttl is %d ms; it must be from 0 to %v", request.TtlMs, maxReservationTTL)
	}
	if request.Name != "" {
		if err := wire.ValidateTenantName(request.Name); err != nil {
			return nil, err
		}
	}
	resultKey := makeResultKey(resultReserveTenant, origin.Request)
	var result *wire.ResultRecord
	var resultVersion hlc.Timestamp
	committedAt, err := c.submit(ctx, origin.After, func(t *transaction) error {
		if result, resultVersion = getRecord[wire.ResultRecord](t, resultKey); result != nil {
			return nil
		}
		tenant, err := t.changeReservation(origin, request)
		if err == nil {
			result = &wire.ResultRecord{Tenant: tenant}
			t.putResult(resultKey, result)
		}
		return err
	}, resultKey)
	if err != nil {
		return nil, err
	}
	if request.Name != "" {
		result.Tenant.CreatedAt = uint64(cmp.Or(resultVersion, committedAt))
	}
	return result.Tenant, nil
}

func (t *transaction) changeReservation(origin Origin, request *wire.TenantReservationRequest) (*wire.Tenant, error) {
	reservation := &wire.DeletionRecord{RequestId: origin.Request[:]}
	if request.TenantId != 0 {
		reservation, _ = getRecord[wire.DeletionRecord](t, makeIDKey(deletionPrefix, request.TenantId))
		if reservation.GetDueRunningNs() == 0 {
			return nil, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
				"tenant ID %d is not reserved: it has been published, or its reservation has ended", request.TenantId)
		}
	}
	switch {
	case t.root.IsRestoring():
		return nil, errRestoring
	case request.Name != "" && !t.isNameFree(request.Name):
		return nil, describeExistingTenant(request.Name)
	case request.TenantId == 0:
		if err := t.catalog.config.CheckSpace(); err != nil {
			return nil, err
		}
		reservation.TenantId = t.issueTenantID(keyspace.TenantID(request.SourceTenantId).GroupRule())
	}
	tenant, key := &wire.Tenant{Id: reservation.TenantId, Name: request.Name}, makeIDKey(deletionPrefix, reservation.TenantId)
	if tenant.Name == "" {
		reservation.DueRunningNs = 0
		if request.TtlMs > 0 {
			reservation.DueRunningNs = t.root.RunningNs + request.TtlMs*int64(time.Millisecond)
		}
		t.put(key, reservation)
		t.recordIssuedID(tenant.Id)
	} else {
		t.delete(key)
		tenant.PredecessorDeletedAt = t.findPredecessorDeletion(tenant.Name)
		t.putTenant(tenant)
		if (request.RateLimit != 0 || request.Limits != nil) && t.root.ClusterVersion.GetState().Active >= clusterversion.Fenced {
			// A refused limit must not discard the restored data. The caller gets the cause when it sets the limit itself.
			change := cmp.Or(request.Limits.CloneVT(), &wire.LimitChange{Rate: &request.RateLimit})
			change.TenantId = tenant.Id
			tenant.HasRestoredLimit = t.setLimits(change) == nil
		}
		if request.RetentionNs != 0 {
			tenant.HasRestoredRetention = t.setTenantRetention(&wire.TenantRetentionChange{TenantId: tenant.Id, RetentionNs: request.RetentionNs}, true) == nil
		}
	}
	return tenant, nil
}

// endReservation makes the deletion of a reserved ID begin, unless mustBeDue is set and it is not due. That is serialized with renewals and
// with the publication, so no fence reaches a tenant that has a name.
func (c *Catalog) endReservation(ctx context.Context, id keyspace.TenantID, mustBeDue bool) error {
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		t.endReservation(id, mustBeDue)
		return nil
	}, makeIDKey(deletionPrefix, uint64(id)))
	return err
}

func (t *transaction) endReservation(id keyspace.TenantID, mustBeDue bool) {
	key := makeIDKey(deletionPrefix, uint64(id))
	if reservation, _ := getRecord[wire.DeletionRecord](t, key); reservation.GetDueRunningNs() != 0 && (!mustBeDue || reservation.DueRunningNs <= t.root.RunningNs) {
		reservation.DueRunningNs = 0
		t.put(key, reservation)
	}
}
