package kvclient

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// allTenants is the tenant ID of a snapshot of the whole cluster.
const allTenants keyspace.TenantID = 0

// Snapshot keeps reads at Timestamp permitted until ExpiresAt.
type Snapshot struct {
	ID uint64
	// TenantID is 0 for a snapshot of the whole cluster.
	TenantID  keyspace.TenantID
	Timestamp hlc.Timestamp
	ExpiresAt hlc.Timestamp
	// IsExact is set if it holds no timestamp above Timestamp.
	IsExact bool
}

type snapshotOptions struct{ isExact, isWatchHold bool }

func decodeSnapshot(snapshot *wire.Snapshot) Snapshot {
	return Snapshot{
		ID:        snapshot.GetId(),
		TenantID:  keyspace.TenantID(snapshot.GetTenantId()),
		Timestamp: hlc.Timestamp(snapshot.GetTimestamp()),
		ExpiresAt: hlc.Timestamp(snapshot.GetExpiresAt()),
		IsExact:   snapshot.GetExact(),
	}
}

// CreateSnapshot holds all tenants at timestamp at, or at a fresh one (T9), for ttl.
func (s *Session) CreateSnapshot(ctx context.Context, ttl time.Duration, at OptionalTimestamp, isExact bool) (Snapshot, error) {
	return s.createSnapshot(ctx, allTenants, ttl, at, snapshotOptions{isExact: isExact})
}

// DeleteSnapshot releases a snapshot of the whole cluster or of any tenant, a deleted one too.
func (s *Session) DeleteSnapshot(ctx context.Context, id uint64) error {
	return s.deleteSnapshot(ctx, allTenants, id)
}

// ListSnapshots returns the snapshots of the cluster and of every tenant.
func (s *Session) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	return s.listSnapshots(ctx, allTenants)
}

// CreateSnapshot holds the tenant at a fresh timestamp (T9) for ttl or, as a read does, the one that had the name at timestamp at (N3).
func (t *Tenant) CreateSnapshot(ctx context.Context, ttl time.Duration, at OptionalTimestamp, isExact bool) (Snapshot, error) {
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	var tenant TenantInfo
	var err error
	if at.IsSet {
		tenant, _, err = t.resolveName(ctx, at.Encode(), 0)
	} else {
		tenant.ID, err = t.resolveID(ctx)
	}
	if err != nil {
		return Snapshot{}, at.CorrectError(err)
	}
	return t.session.createSnapshot(ctx, tenant.ID, ttl, at, snapshotOptions{isExact: isExact})
}

// DeleteSnapshot releases one of the tenant's snapshots.
func (t *Tenant) DeleteSnapshot(ctx context.Context, id uint64) error {
	tenant, err := t.resolveSnapshotOwner(ctx)
	if err != nil {
		return err
	}
	return t.session.deleteSnapshot(ctx, tenant, id)
}

// ListSnapshots returns the tenant's snapshots.
func (t *Tenant) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	tenant, err := t.resolveSnapshotOwner(ctx)
	if err != nil {
		return nil, err
	}
	return t.session.listSnapshots(ctx, tenant)
}

// resolveSnapshotOwner is resolveID that also accepts the deleted tenant of the caller's token, whose snapshots outlive it.
func (t *Tenant) resolveSnapshotOwner(ctx context.Context) (keyspace.TenantID, error) {
	id, err := t.resolveID(ctx)
	if deleted, ok := errors.AsType[deletedTenantError](err); ok && deleted.tenant.Name == t.name && t.matchesPin(deleted.tenant.ID) {
		return deleted.tenant.ID, nil
	}
	return id, err
}

func (s *Session) createSnapshot(ctx context.Context, tenant keyspace.TenantID, ttl time.Duration, at OptionalTimestamp, options snapshotOptions) (Snapshot, error) {
	if ttl <= 0 {
		return Snapshot{}, wire.InvalidArgumentf("ttl is %v, expected a positive duration", ttl)
	}
	ctx, cancel := s.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	creation := &wire.CreateSnapshotRequest{
		TenantId: uint64(tenant), TtlMs: (ttl - 1).Milliseconds() + 1, At: uint64(at.Encode()), Exact: options.isExact, IsWatchHold: options.isWatchHold,
	}
	// A request to every shard is too large a burst for the catalog's leader.
	if tenant == allTenants && !at.IsSet {
		fresh, err := s.db.router.ReadFreshTimestamp(ctx, keyspace.FullSpan(), s.Timestamp())
		if err != nil {
			return Snapshot{}, err
		}
		s.Observe(fresh)
		creation.AfterIsFresh = true
	}
	response, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_CreateSnapshot{CreateSnapshot: creation}})
	// safeguard: T9-snapshot-closes-timestamp
	if err == nil && !at.IsSet {
		err = s.db.closeSnapshot(ctx, decodeSnapshot(response.GetSnapshot()))
	}
	if err != nil {
		return Snapshot{}, at.CorrectError(err)
	}
	return decodeSnapshot(response.GetSnapshot()), nil
}

// closeSnapshot returns nil once no shard of snapshot can stamp a write at or below its timestamp, which a slow clock would (T9).
func (db *DB) closeSnapshot(ctx context.Context, snapshot Snapshot) error {
	span := keyspace.FullSpan()
	if snapshot.TenantID != allTenants {
		span = keyspace.TenantSpan(snapshot.TenantID)
	}
	if _, err := db.router.ReadTimestamp(ctx, span, snapshot.Timestamp, true); err != nil {
		return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "snapshot %d exists, but a shard has not accepted its timestamp: %v", snapshot.ID, err)
	}
	return nil
}

func (s *Session) deleteSnapshot(ctx context.Context, tenant keyspace.TenantID, id uint64) error {
	_, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_DeleteSnapshot{
		DeleteSnapshot: &wire.DeleteSnapshotRequest{Id: id, TenantId: uint64(tenant)},
	}})
	return err
}

func (s *Session) listSnapshots(ctx context.Context, tenant keyspace.TenantID) (snapshots []Snapshot, err error) {
	encoded, err := s.fetchSnapshots(ctx, tenant)
	for _, snapshot := range encoded {
		snapshots = append(snapshots, decodeSnapshot(snapshot))
	}
	return snapshots, err
}

func (s *Session) fetchSnapshots(ctx context.Context, tenant keyspace.TenantID) ([]*wire.Snapshot, error) {
	response, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ListSnapshots{
		ListSnapshots: &wire.ListSnapshotsRequest{TenantId: uint64(tenant)},
	}})
	if err := reserveBytes(ctx, len(response.GetSnapshots())*listEntryBytes); err != nil {
		return nil, err
	}
	return response.GetSnapshots(), err
}
