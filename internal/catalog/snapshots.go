package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxSnapshotCount bounds the holds that every node receives, and the size of a transaction that expires them all.
	maxSnapshotCount = 16384
	maxSnapshotTTL   = 10 * 365 * 24 * time.Hour
)

// CreateSnapshot keeps reads at one timestamp permitted until the TTL has elapsed (G1).
func (c *Catalog) CreateSnapshot(ctx context.Context, origin Origin, request *wire.CreateSnapshotRequest) (*wire.Snapshot, error) {
	if request.TtlMs <= 0 || request.TtlMs > maxSnapshotTTL.Milliseconds() {
		return nil, wire.InvalidArgumentf("snapshot ttl is %d ms; it must be from 1ms to %v", request.TtlMs, maxSnapshotTTL)
	}
	// A failure here is reported only if the request is not a repeat of one that succeeded.
	lowerBound, heldTenant, prepareErr := c.prepareSnapshot(ctx, origin.After, request)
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
		stored := &wire.SnapshotRecord{
			Snapshot: &wire.Snapshot{
				Id: t.root.LastSnapshotId + 1, TenantId: request.TenantId,
				// readAt is above lowerBound and above the safe point, however long the preparation took.
				Timestamp: cmp.Or(request.At, uint64(t.readAt)),
				// A majority has accepted readAt, whereas this node's clock may be far ahead (T6).
				ExpiresAt: uint64(min(t.clock.Timestamp(), t.readAt.Add(c.config.MaxClockSkew)).Add(ttl)),
			},
			HeldTenantId: heldTenant, ExpiresRunningNs: t.root.RunningNs + int64(ttl),
		}
		if err := t.checkSnapshot(stored); err != nil {
			return err
		}
		t.root.LastSnapshotId++
		t.root.SnapshotCount++
		result = &wire.ResultRecord{Snapshot: stored.Snapshot}
		t.put(makeIDKey(snapshotPrefix, stored.Snapshot.Id), stored)
		t.put(resultKey, result)
		return nil
	}, resultKey)
	if err != nil {
		return nil, err
	}
	return result.Snapshot, nil
}

// prepareSnapshot returns the timestamp that the snapshot's transaction must read above, and the tenant to hold.
func (c *Catalog) prepareSnapshot(ctx context.Context, after hlc.Timestamp, request *wire.CreateSnapshotRequest) (lowerBound hlc.Timestamp, heldTenant uint64, err error) {
	at := hlc.Timestamp(request.At)
	if request.TenantId == 0 {
		if at == 0 && !request.AfterIsFresh {
			after, err = c.config.Router.ReadFreshTimestamp(ctx, keyspace.FullSpan(), after)
		}
		return max(after, at), 0, cmp.Or(err, c.checkAfterRestore(ctx, at))
	}
	tenantKey := makeIDKey(tenantPrefix, request.TenantId)
	item, readAt, err := c.readItem(ctx, tenantKey, 0, after)
	if item == nil && err == nil && at != 0 { // A deleted tenant can be held for as long as it can be read.
		item, _, err = c.readItem(ctx, tenantKey, at, 0)
		if item != nil {
			return max(readAt, at), request.TenantId, nil
		}
	}
	if item == nil {
		return 0, 0, cmp.Or(err, describeMissingTenant(request.TenantId))
	}
	if at == 0 {
		lowerBound, err = c.config.Router.ReadFreshTimestamp(ctx, keyspace.TenantSpan(keyspace.TenantID(request.TenantId)), after)
		return lowerBound, request.TenantId, err
	}
	index, err := decodeItem[wire.Tenant](item)
	if err != nil {
		return 0, 0, err
	}
	// Reads at an earlier timestamp see the tenant that had the name then (N3).
	owner, _, err := c.ResolveTenant(ctx, index.Name, at, 0)
	if err != nil {
		return 0, 0, err
	}
	if owner == nil { // No shard could be held, so reads at the snapshot would later be below_watermark.
		return 0, 0, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "no tenant is named %q at snapshot timestamp %d", index.Name, at)
	}
	return max(readAt, at), owner.Id, nil
}

// checkSnapshot reports why stored cannot be created.
func (t *transaction) checkSnapshot(stored *wire.SnapshotRecord) error {
	snapshot := stored.Snapshot
	if t.root.SnapshotCount >= maxSnapshotCount {
		return wire.Errorf(wire.Code_CODE_OVERLOADED, "%d snapshots exist, which is the limit", t.root.SnapshotCount)
	}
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
	if hlc.Timestamp(snapshot.Timestamp) < oldestPermitted {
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
		// A request for the whole cluster releases any snapshot: a deleted tenant's has no other address.
		case request.TenantId != 0 && stored.Snapshot.TenantId != request.TenantId:
			return wire.Errorf(wire.Code_CODE_SNAPSHOT_NOT_FOUND, "snapshot %d does not belong to the tenant in the request", request.Id)
		}
		t.deleteSnapshot(request.Id)
		t.put(resultKey, &wire.ResultRecord{})
		return nil
	}, snapshotKey, resultKey)
	if err != nil {
		return 0, err
	}
	return cmp.Or(resultVersion, committedAt), nil
}

// ListSnapshots returns the unexpired snapshots of tenant, or all if tenant is 0, and the read timestamp.
func (c *Catalog) ListSnapshots(ctx context.Context, tenant keyspace.TenantID, after hlc.Timestamp) ([]*wire.Snapshot, hlc.Timestamp, error) {
	if err := c.raiseHighWater(ctx, after); err != nil {
		return nil, 0, err
	}
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return nil, 0, err
	}
	var snapshots []*wire.Snapshot
	for _, stored := range t.listSnapshots() {
		if (tenant == 0 || stored.Snapshot.TenantId == uint64(tenant)) && !t.hasExpired(stored) {
			snapshots = append(snapshots, stored.Snapshot)
		}
	}
	return snapshots, t.readAt, t.err
}

// hasExpired requires the TTL to have elapsed by the running time, and by every clock within the skew bound.
func (t *transaction) hasExpired(stored *wire.SnapshotRecord) bool {
	return t.root.RunningNs >= stored.ExpiresRunningNs && t.getSlowestClock() >= hlc.Timestamp(stored.Snapshot.ExpiresAt)
}

func (t *transaction) deleteSnapshot(id uint64) {
	t.root.SnapshotCount--
	t.delete(makeIDKey(snapshotPrefix, id))
}
