package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// CreateSnapshot keeps reads at one timestamp permitted until the TTL has elapsed (G1).
func (c *Catalog) CreateSnapshot(ctx context.Context, origin Origin, request *wire.CreateSnapshotRequest) (*wire.Snapshot, error) {
	if err := validateSnapshotTTL(origin, request); err != nil {
		return nil, err
	}
	// A failure here is reported only if the request is not a repeat of one that succeeded.
	lowerBound, prepareErr := c.prepareSnapshot(ctx, origin, request)
	if prepareErr != nil && ctx.Err() != nil {
		return nil, prepareErr
	}
	ttl, resultKey := time.Duration(request.TtlMs)*time.Millisecond, makeResultKey(resultCreateSnapshot, origin.Request)
	var result *wire.ResultRecord
	_, err := c.submit(ctx, lowerBound, func(t *transaction) error {
		if result, _ = getRecord[wire.ResultRecord](t, resultKey); result != nil {
			return nil
		}
		if prepareErr != nil {
			return prepareErr
		}
		// An operator needs snapshots to measure and export the tenants that it may delete.
		if err := c.config.CheckSpace(); err != nil && origin.IsTenantToken {
			return err
		}
		if t.clock.IsUnverified {
			return wire.Errorf(wire.Code_CODE_CLOCK_SKEW, "the controller's clock is not verified, so it cannot set the snapshot's expires_at")
		}
		stored := &wire.SnapshotRecord{
			Snapshot: &wire.Snapshot{
				Id: max(t.root.LastSnapshotId+1, t.root.IdFloor), TenantId: request.TenantId, Exact: request.Exact,
				IsWatchHold: request.IsWatchHold && t.root.ClusterVersion.GetState().Active >= clusterversion.Guarded,
				// readAt is above lowerBound and above the safe point, however long the preparation took.
				Timestamp: cmp.Or(request.At, uint64(t.readAt)),
				// A majority has accepted readAt, whereas this node's clock may be far ahead (T6).
				ExpiresAt: uint64(min(t.clock.Timestamp(), t.readAt.Add(c.config.MaxClockSkew)).Add(ttl)),
			},
			HeldTenantId: request.TenantId, ExpiresRunningNs: t.root.RunningNs + int64(ttl),
			IsFromTenantToken: origin.IsTenantToken, IsFromReadAllToken: origin.IsReadAllToken,
		}
		if err := t.checkSnapshot(stored); err != nil {
			return err
		}
		if err := t.addSnapshot(stored); err != nil {
			return err
		}
		t.root.LastSnapshotId = stored.Snapshot.Id
		result = &wire.ResultRecord{Snapshot: stored.Snapshot}
		t.putResult(resultKey, result)
		return nil
	}, resultKey)
	if err != nil {
		return nil, err
	}
	return result.Snapshot, nil
}

// prepareSnapshot returns the timestamp that the snapshot's transaction must read above. It refuses a tenant that did not exist at request.At.
func (c *Catalog) prepareSnapshot(ctx context.Context, origin Origin, request *wire.CreateSnapshotRequest) (lowerBound hlc.Timestamp, err error) {
	if origin.IsTenantToken {
		if err := c.admitCreation(request.TenantId); err != nil {
			return 0, err
		}
	}
	at, after := hlc.Timestamp(request.At), origin.After
	if request.TenantId == 0 {
		if at == 0 && !request.AfterIsFresh {
			after, err = c.config.Router.ReadFreshTimestamp(ctx, keyspace.FullSpan(), after)
		}
		return max(after, at), cmp.Or(err, c.CheckAfterRestore(ctx, at))
	}
	item, readAt, err := c.readItem(ctx, makeIDKey(tenantPrefix, request.TenantId), 0, after)
	if item == nil && err == nil && at != 0 {
		return max(readAt, at), c.checkDeletedTenant(ctx, origin, request, readAt)
	}
	if item == nil {
		return 0, cmp.Or(err, describeMissingTenant(request.TenantId))
	}
	if at == 0 {
		return c.config.Router.ReadFreshTimestamp(ctx, keyspace.TenantSpan(keyspace.TenantID(request.TenantId)), after)
	}
	index, err := decodeItem[wire.Tenant](item)
	if err != nil {
		return 0, err
	}
	owner, _, err := c.ResolveTenant(ctx, index.Name, at, 0)
	// safeguard: N3-snapshot-holds-own-id
	if err == nil && owner.GetId() != request.TenantId {
		err = describeAbsenceAtSnapshot(request)
	}
	return max(readAt, at), err
}

// checkDeletedTenant reports why request cannot hold its tenant, which no longer exists at timestamp now.
func (c *Catalog) checkDeletedTenant(ctx context.Context, origin Origin, request *wire.CreateSnapshotRequest, now hlc.Timestamp) error {
	id, at := keyspace.TenantID(request.TenantId), hlc.Timestamp(request.At)
	if name, err := c.ReadTenantName(ctx, id, at); name == "" {
		return cmp.Or(err, describeAbsenceAtSnapshot(request))
	}
	if !origin.IsTenantToken {
		return nil
	}
	// Without this bound, renewals by a token would keep a deleted tenant's data indefinitely.
	earliestDeletion := now.Add(time.Duration(request.TtlMs)*time.Millisecond - maxTokenSnapshotTTL)
	name, err := c.ReadTenantName(ctx, id, max(at, earliestDeletion))
	if wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK && earliestDeletion > at { // An exact snapshot does not hold the time of the deletion.
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"tenant %d has been deleted, and an exact snapshot by its token must expire within %v of its timestamp", request.TenantId, maxTokenSnapshotTTL)
	}
	if name == "" {
		return cmp.Or(err, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND,
			"tenant %d has been deleted, and a snapshot by its token must expire within %v of the deletion", request.TenantId, maxTokenSnapshotTTL))
	}
	return nil
}

func describeAbsenceAtSnapshot(request *wire.CreateSnapshotRequest) error {
	return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "no tenant has ID %d at snapshot timestamp %d", request.TenantId, request.At)
}

// checkSnapshot reports why stored cannot be created.
func (t *transaction) checkSnapshot(stored *wire.SnapshotRecord) error {
	snapshot := stored.Snapshot
	if snapshot.Timestamp == uint64(t.readAt) {
		if snapshot.TenantId != 0 && t.getCommittedItem(makeIDKey(tenantPrefix, snapshot.TenantId)) == nil {
			return describeMissingTenant(snapshot.TenantId)
		}
		return nil
	}
	safePoint, _ := getRecord[wire.SafePoint](t, safePointKey)
	oldestPermitted := hlc.Timestamp(safePoint.GetTimestamp())
	if snapshot.TenantId != 0 {
		oldestPermitted = GetTenantSafePoint(safePoint, keyspace.TenantID(stored.HeldTenantId))
	}
	// safeguard: G1-renewal-is-exact
	isHeld := snapshot.Exact && hasExactHold(safePoint, stored.HeldTenantId, snapshot.Timestamp)
	if hlc.Timestamp(snapshot.Timestamp) < oldestPermitted && !isHeld {
		return wire.Errorf(wire.Code_CODE_BELOW_WATERMARK, "snapshot timestamp %d is below the safe point %d", snapshot.Timestamp, oldestPermitted)
	}
	return nil
}

// DeleteSnapshot releases a snapshot, and returns the timestamp of the deletion.
func (c *Catalog) DeleteSnapshot(ctx context.Context, origin Origin, request *wire.DeleteSnapshotRequest) (hlc.Timestamp, error) {
	snapshotKey, resultKey := makeIDKey(snapshotPrefix, request.Id), makeResultKey(resultDeleteSnapshot, origin.Request)
	var resultVersion hlc.Timestamp
	committedAt, err := c.submit(ctx, origin.After, func(t *transaction) error {
		var result *wire.ResultRecord
		if result, resultVersion = getRecord[wire.ResultRecord](t, resultKey); result != nil {
			return nil
		}
		stored, _ := getRecord[wire.SnapshotRecord](t, snapshotKey)
		switch {
		case stored == nil || t.hasExpired(stored):
			return wire.Errorf(wire.Code_CODE_SNAPSHOT_NOT_FOUND, "no snapshot has ID %d", request.Id)
		case !isInScope(stored, origin, request.TenantId):
			return wire.Errorf(wire.Code_CODE_SNAPSHOT_NOT_FOUND, "snapshot %d does not belong to the tenant in the request", request.Id)
			// safeguard: snapshot-role, snapshot-tenant-role
		case origin.IsTenantToken && !stored.IsFromTenantToken, origin.IsReadAllToken && !stored.IsFromReadAllToken:
			return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED,
				"snapshot %d was created by another role; release it with that role or an admin token", request.Id)
		}
		t.deleteSnapshot(stored)
		t.putResult(resultKey, &wire.ResultRecord{})
		return nil
	}, snapshotKey, resultKey)
	if err != nil {
		return 0, err
	}
	return cmp.Or(resultVersion, committedAt), nil
}

// maxConcurrentListCount bounds the lists of snapshots in progress, each of which can hold a copy of all snapshots.
const maxConcurrentListCount = 4

// ListSnapshots returns the unexpired snapshots of tenant, or all if tenant is 0, in ID order, and the read timestamp.
func (c *Catalog) ListSnapshots(ctx context.Context, origin Origin, tenant keyspace.TenantID) ([]*wire.Snapshot, hlc.Timestamp, error) {
	if err := c.raiseHighWater(ctx, origin.After); err != nil {
		return nil, 0, err
	}
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return nil, 0, err
	}
	owner := admission.Owner{}
	if origin.IsTenantToken {
		owner.TenantID = uint64(tenant)
	} else if origin.IsReadAllToken {
		owner.TokenID = 1 // The origin does not name the token.
	}
	reservation := c.lists.NewReservation(owner, nil)
	if reservation.Acquire(ctx, nil, 1, time.Hour) != nil { // The earlier lists may be waiting for a majority, so this is no overload.
		return nil, 0, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the request timed out behind other lists of snapshots")
	}
	defer reservation.Release()
	var snapshots []*wire.Snapshot
	for _, stored := range t.listSnapshots() {
		if isInScope(stored, origin, uint64(tenant)) && !t.hasExpired(stored) {
			snapshot := stored.Snapshot.CloneVT()
			snapshot.TenantId = getHeldTenant(stored)
			snapshots = append(snapshots, snapshot)
		}
	}
	slices.SortFunc(snapshots, func(a, b *wire.Snapshot) int { return cmp.Compare(a.Id, b.Id) })
	// A list that has waited may be from the cache of a later commit.
	return snapshots, max(t.readAt, hlc.Timestamp(t.getSnapshots().rootVersion)), t.err
}

// isInScope reports whether a request for tenant reaches stored. One for the whole cluster reaches every snapshot, because a deleted tenant has no name.
func isInScope(stored *wire.SnapshotRecord, origin Origin, tenant uint64) bool {
	return (tenant == 0 && !origin.IsTenantToken) || (tenant != 0 && getHeldTenant(stored) == tenant)
}

// getHeldTenant returns the tenant ID to report for stored. In a record of cluster version 2 or below, Snapshot.TenantId may be a successor's.
func getHeldTenant(stored *wire.SnapshotRecord) uint64 {
	return cmp.Or(stored.HeldTenantId, stored.Snapshot.TenantId)
}

// hasExpired requires the TTL to have elapsed by the running time, and by every clock within the skew bound.
func (t *transaction) hasExpired(stored *wire.SnapshotRecord) bool {
	return t.root.RunningNs >= stored.ExpiresRunningNs && t.getSlowestClock() >= hlc.Timestamp(stored.Snapshot.ExpiresAt)
}
