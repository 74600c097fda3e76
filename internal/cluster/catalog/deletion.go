package catalog

// A tenant's deletion has four steps (N2, N4). Each can be repeated, by any controller:
//
//  1. Mark: a DeletionRecord is stored. From here on the deletion will complete.
//  2. Fence: every shard of the tenant refuses its writes permanently.
//  3. Commit: above all fences, the name becomes free. This timestamp is deleted_at.
//  4. Announce: every shard learns deleted_at, and the record is dropped.
//
// Freeing the name before step 2 would let a client with a cached ID get an acknowledgement
// for a write that is then purged.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// deletionConcurrency bounds the deletions that ResumeDeletions works on at once.
const deletionConcurrency = 64

// DeleteTenant performs steps 1 to 3 and returns deleted_at. If name is not empty, the tenant must
// have it. Of several requests for one ID, the first succeeds and the others get CODE_TENANT_NOT_FOUND.
func (c *Catalog) DeleteTenant(ctx context.Context, origin Origin, id keyspace.TenantID, name string) (hlc.Timestamp, error) {
	resultKey := makeResultKey(resultDeleteTenant, origin.Request)
	var result *wire.ResultRecord
	var deletedAt hlc.Timestamp
	// safeguard: tenant-delete-id
	var isMarked bool
	for {
		committedAt, err := c.submit(ctx, origin.After, func(t *transaction) error {
			if result, deletedAt = getRecord[wire.ResultRecord](t, resultKey); result != nil {
				return nil
			}
			return t.markDeletion(uint64(id), name, origin.Request)
		}, resultKey)
		if err == nil && result != nil {
			return cmp.Or(deletedAt, committedAt), nil
		}
		if err == nil {
			isMarked, err = true, c.commitDeletion(ctx, id, committedAt)
		}
		if err != nil && isMarked && wire.CodeOf(err) != wire.Code_CODE_TENANT_NOT_FOUND {
			return 0, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the deletion of tenant %d has begun and will continue: %v", id, err)
		}
		if err != nil {
			return 0, err
		}
	}
}

func (t *transaction) markDeletion(id uint64, name string, request keyspace.RequestID) error {
	index, _ := getRecord[wire.Tenant](t, makeIDKey(tenantPrefix, id))
	switch {
	case index == nil:
		return describeMissingTenant(id)
	case name != "" && name != index.Name:
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %.128q does not have ID %d", name, id)
	}
	tenant, version := getRecord[wire.Tenant](t, namePrefix+index.Name)
	if tenant != nil && !tenant.Deleting {
		tenant.Deleting, tenant.CreatedAt = true, cmp.Or(tenant.CreatedAt, uint64(version))
		t.put(namePrefix+tenant.Name, tenant)
		t.put(makeIDKey(deletionPrefix, id), &wire.DeletionRecord{
			TenantId: id, Name: tenant.Name, RequestId: request[:], CreatedAt: tenant.CreatedAt,
		})
	}
	return nil
}

// commitDeletion performs steps 2 and 3 for a deletion that was marked at or below markedAt.
func (c *Catalog) commitDeletion(ctx context.Context, id keyspace.TenantID, markedAt hlc.Timestamp) error {
	highestFence := markedAt
	fence := &wire.Request{Operation: wire.Operation_OPERATION_FENCE, After: uint64(markedAt)}
	err := c.config.Router.VisitShards(ctx, keyspace.TenantSpan(id), fence, func(response *wire.Response) {
		highestFence = max(highestFence, hlc.Timestamp(response.Timestamp))
	})
	if err != nil {
		return fmt.Errorf("fencing tenant %d: %w", id, err)
	}
	deletionKey := makeIDKey(deletionPrefix, uint64(id))
	_, err = c.submit(ctx, highestFence, func(t *transaction) error {
		deletion, _ := getRecord[wire.DeletionRecord](t, deletionKey)
		if deletion == nil || deletion.Committed {
			return nil
		}
		deletion.Committed = true
		t.put(deletionKey, deletion)
		t.removeLimit(deletion.TenantId)
		t.endTenantRetention(deletion.TenantId)
		t.recordChange(makeNameSubject(deletion.Name))
		t.delete(namePrefix + deletion.Name)
		t.delete(makeIDKey(tenantPrefix, deletion.TenantId))
		t.putResult(makeResultKey(resultDeleteTenant, keyspace.RequestID(deletion.RequestId)), &wire.ResultRecord{})
		return nil
	}, deletionKey)
	return err
}

// announceDeletion performs step 4.
func (c *Catalog) announceDeletion(ctx context.Context, deletion *wire.DeletionRecord, deletedAt hlc.Timestamp) error {
	id, name := keyspace.TenantID(deletion.TenantId), deletion.Name
	fence := &wire.Request{Operation: wire.Operation_OPERATION_FENCE, DeletedAt: uint64(deletedAt), Since: deletion.CreatedAt}
	if name == "" { // A reserved ID that was never published has an empty lifetime, so no read reaches its data.
		fence.Since = fence.DeletedAt
	}
	if err := c.config.Router.VisitShards(ctx, keyspace.TenantSpan(id), fence, func(*wire.Response) {}); err != nil {
		return fmt.Errorf("announcing the deletion of tenant %d: %w", id, err)
	}
	// The record is deleted after this log line, so a change of controller can repeat the line but not skip it.
	c.config.Logger.Info("a tenant was deleted", "tenant", name, "tenant_id", uint64(id), "deleted_at", deletedAt.String())
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		t.delete(makeIDKey(deletionPrefix, uint64(id)))
		return nil
	})
	return err
}

// ResumeDeletions moves every pending deletion forward: from marked to committed, or from committed to done.
func (c *Catalog) ResumeDeletions(ctx context.Context) error {
	items, err := c.scanPrefix(ctx, deletionPrefix, 0)
	if err != nil {
		return err
	}
	deletions, err := decodeItems[wire.DeletionRecord](items)
	if err != nil {
		return err
	}
	errs := make([]error, len(deletions))
	task.RunParallel(c.config.Runtime, len(deletions), deletionConcurrency, func(index int) {
		// Each has its own timeout, so that an unavailable shard does not stop the others.
		ctx, cancel := c.config.Router.WithDefaultTimeout(ctx)
		defer cancel()
		id, version := keyspace.TenantID(deletions[index].TenantId), hlc.Timestamp(items[index].Timestamp)
		switch deletion := deletions[index]; {
		case deletion.DueRunningNs != 0:
			errs[index] = c.endReservation(ctx, id, true)
		case deletion.Committed:
			errs[index] = c.announceDeletion(ctx, deletion, version)
		default:
			errs[index] = c.commitDeletion(ctx, id, version)
		}
	})
	return cmp.Or(errs...)
}
