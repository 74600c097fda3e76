package transaction

import (
	"context"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// Recover makes one try to remove a lock or a decision. It is harmless while the attempt's coordinator still runs.
func (c *Coordinator) Recover(ctx context.Context, record *wire.TransactionRecord) {
	if !record.IsLock() {
		// safeguard: X5-decision-outlasts-locks
		if c.resolveLocks(ctx, record, record.Ranges, record.CommitTimestamp) == nil {
			c.removeDecision(ctx, record)
		}
	} else if response := c.Router.Do(ctx, newPrimaryRequest(wire.Operation_OPERATION_GET_DECISION, record)); response.Code == wire.Code_CODE_OK {
		// One key finds the shard. If that has split meanwhile, the other half recovers its own part.
		key := findLockedKey(record)
		_ = c.resolveLocks(ctx, record, []*wire.KeyRange{{Start: key, End: append(key[:len(key):len(key)], 0)}}, response.VersionTimestamp) // The leader tries again.
	}
}

func findLockedKey(record *wire.TransactionRecord) []byte {
	switch {
	case len(record.Writes) > 0:
		return record.Writes[0].Key
	case len(record.ReadKeys) > 0:
		return record.ReadKeys[0]
	}
	return record.Ranges[0].Start
}

func newPrimaryRequest(operation wire.Operation, record *wire.TransactionRecord) *wire.Request {
	return &wire.Request{Operation: operation, TenantId: record.TenantId, Key: record.PrimaryKey, Attempt: &wire.Attempt{Id: record.AttemptId}}
}

// resolveLocks returns nil once no shard of ranges has a lock of record's attempt.
func (c *Coordinator) resolveLocks(ctx context.Context, record *wire.TransactionRecord, ranges []*wire.KeyRange, commitTimestamp uint64) error {
	_, err := c.visitRanges(ctx, record.Tenant(), ranges, &wire.Request{
		Operation: wire.Operation_OPERATION_RESOLVE, After: commitTimestamp, Attempt: &wire.Attempt{Id: record.AttemptId, CommitTimestamp: commitTimestamp},
	})
	return err
}

func (c *Coordinator) removeDecision(ctx context.Context, record *wire.TransactionRecord) {
	c.Router.Do(ctx, newPrimaryRequest(wire.Operation_OPERATION_REMOVE_DECISION, record))
}

// visitRanges sends request to every shard of ranges, in parallel, and returns the highest timestamp of their responses.
func (c *Coordinator) visitRanges(ctx context.Context, tenant keyspace.TenantID, ranges []*wire.KeyRange, request *wire.Request) (highest uint64, err error) {
	failures, timestamps := make([]error, len(ranges)), make([]uint64, len(ranges))
	task.RunParallel(c.Runtime, len(ranges), len(ranges), func(index int) {
		failures[index] = c.Router.VisitShards(ctx, ranges[index].Span(tenant), request, func(response *wire.Response) {
			timestamps[index] = max(timestamps[index], response.Timestamp)
		})
	})
	return slices.Max(append(timestamps, 0)), errors.Join(failures...)
}
