package catalog

// A restore has three phases (S7):
//
//  1. Reserve: every shard moves above the backup's timestamp, and the backup's tenant IDs are taken.
//  2. Load: the client writes the data under those IDs. They have no names, so no other client reaches them.
//  3. Publish: the tenants get their names, above all those writes.
//
// Only one run ever passes phase 1. A second could not exclude the delayed writes of the first. A repeated command
// continues that run instead: it sends the same writes, with the same request IDs and first_attempt. Each is
// therefore applied once, however late another command's attempt arrives (T11).

import (
	"bytes"
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// ReadInfo returns the cluster's ID and its highest tenant ID, at timestamp at or, if that is 0, by a current read.
func (c *Catalog) ReadInfo(ctx context.Context, at hlc.Timestamp) (*wire.CatalogInfo, error) {
	root, item, err := c.readRoot(ctx, at)
	// Every transaction rewrites the root, with its running time in nanoseconds.
	checksum := xxhash.Sum64(item.GetValue()) + item.GetTimestamp()
	return &wire.CatalogInfo{
		ClusterId: c.clusterID, LastTenantId: root.GetLastTenantId(), Restoring: root.IsRestoring(), Checksum: checksum, Restore: root.GetRestore(),
	}, err
}

// Restore commits one step of phase 1 or 3 above after, and returns the transaction's timestamp.
func (c *Catalog) Restore(ctx context.Context, after hlc.Timestamp, request *wire.RestoreRequest) (hlc.Timestamp, error) {
	if err := request.Validate(); err != nil {
		return 0, err
	}
	committedAt, err := c.submit(ctx, after, func(t *transaction) error { return t.applyRestoreStep(request) })
	if err != nil || request.Step != 0 {
		return committedAt, err
	}
	// A repeat of the step commits nothing, and comes here again.
	return c.raiseAllShards(ctx, max(committedAt, hlc.Timestamp(request.BackupTimestamp)))
}

// raiseAllShards returns a timestamp above issued that every shard has reached. The backup's cluster may have been ahead of this one's clocks.
func (c *Catalog) raiseAllShards(ctx context.Context, issued hlc.Timestamp) (hlc.Timestamp, error) {
	c.config.ForwardClock(issued)
	for {
		reached, err := c.config.Router.ReadFreshTimestamp(ctx, keyspace.FullSpan(), issued)
		// A node refuses the timestamp until the cluster's new time has reached it (T7).
		code := wire.CodeOf(err)
		if (code != wire.Code_CODE_FUTURE_TIMESTAMP && code != wire.Code_CODE_UNAVAILABLE) || c.config.Runtime.Sleep(ctx, lease.HeartbeatInterval) != nil {
			return reached, err
		}
	}
}

func (t *transaction) applyRestoreStep(request *wire.RestoreRequest) error {
	state := t.root.Restore
	isSameRun := bytes.Equal(state.GetRunId(), request.RunId)
	switch {
	case isSameRun && request.Step < state.NextStep:
		return nil
	case !isSameRun && (state != nil || t.root.LastTenantId != 0):
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the cluster is not empty: it has had a tenant or another restore")
	case request.Step != state.GetNextStep() || state.GetIsComplete():
		return wire.InvalidArgumentf("restore step %d is out of order after %d steps", request.Step, state.GetNextStep())
	}
	for _, entry := range request.Names {
		if sequence := keyspace.TenantID(entry.TenantId).Sequence(); sequence == 0 || sequence > t.root.LastTenantId {
			return wire.InvalidArgumentf("tenant ID %d is outside the reserved range 1 to %d", entry.TenantId, t.root.LastTenantId)
		}
	}
	next := &wire.RestoreState{
		RunId: request.RunId, NextStep: request.Step + 1, IsComplete: request.IsLast, BackupId: state.GetBackupId(), StartedAt: state.GetStartedAt(),
		SourceClusterId: state.GetSourceClusterId(),
	}
	if request.Step == 0 {
		t.root.LastTenantId = request.LastTenantId
		t.raiseIDFloor()
		// A controller of an earlier version would not hold the safe point.
		if len(request.BackupId) > 0 && t.catalog.GetClusterVersion().Active >= clusterversion.Fenced {
			next.BackupId, next.StartedAt = request.BackupId, uint64(t.readAt)
		}
		if t.catalog.GetClusterVersion().Active >= clusterversion.Extended {
			next.SourceClusterId = request.SourceClusterId
		}
	}
	for _, entry := range request.Names {
		t.putTenant(&wire.Tenant{Id: entry.TenantId, Name: entry.Name})
	}
	t.root.Restore, t.isDirty = next, true
	return nil
}

// limitToRestore lowers a target of the safe point, so that shards recognize the repeated writes of an incomplete restore.
func (t *transaction) limitToRestore(target hlc.Timestamp) hlc.Timestamp {
	if startedAt := t.root.Restore.GetStartedAt(); startedAt != 0 && t.root.IsRestoring() {
		return min(target, hlc.Timestamp(startedAt))
	}
	return target
}

// CheckAfterRestore refuses a timestamp from before the end of a restore. The old cluster may have had tenants and
// keys at it, which this one would report as absent. Every read below a tenant's created_at passes through here (N3).
func (c *Catalog) CheckAfterRestore(ctx context.Context, at hlc.Timestamp) error {
	if at == 0 {
		return nil
	}
	root, _, err := c.readRoot(ctx, at)
	// No restore begins once the cluster has had a tenant or a restore.
	if err != nil || (!root.IsRestoring() && (root.GetLastTenantId() != 0 || root.GetRestore() != nil)) {
		return err
	}
	// safeguard: S7-earlier-timestamps
	if root, _, err = c.readRoot(ctx, 0); root.GetRestore() == nil {
		return err
	}
	return wire.Errorf(wire.Code_CODE_BELOW_WATERMARK,
		"timestamp %d precedes the end of this cluster's restore, which kept no earlier versions or deletes; read in full at a later timestamp", at)
}

// readRoot treats at as readItem does. Both results are nil if there is no root at that timestamp.
func (c *Catalog) readRoot(ctx context.Context, at hlc.Timestamp) (*wire.CatalogRoot, *wire.Item, error) {
	item, _, err := c.readItem(ctx, rootKey, at, 0)
	if err != nil {
		return nil, nil, err
	}
	root, err := decodeItem[wire.CatalogRoot](item)
	return root, item, err
}

var errRestoring = wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
	"no tenant can be created during a restore; if the restore was interrupted, repeat its command")
