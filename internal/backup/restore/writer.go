package restore

import (
	"bytes"
	"cmp"
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A writer sends writes of flushCost at once, while it collects the next.
	flushCost = 4 << 20
	// writeOverheadBytes estimates a write on the link without its key and value.
	writeOverheadBytes = 64
	// batchConcurrency matters only for many small tenants, which each have a batch.
	batchConcurrency = 64
)

// batch is one request.
type batch struct {
	tenantID  keyspace.TenantID
	writes    []kvclient.Write
	byteCount int
}

// writer sends the writes of one task, which have distinct keys. It is for one goroutine.
type writer struct {
	loader *Loader
	write  *wire.RestoreWrite
	// batches have not been sent, and have cost.
	batches []*batch
	cost    int64
	// sent is nil before the first flush. err is valid once it is set.
	sent                   task.Signal
	err                    error
	recordCount, byteCount uint64
}

func (w *writer) add(ctx context.Context, item *wire.Item) error {
	tenantID, byteCount := keyspace.TenantID(cmp.Or(w.write.TargetTenantId, item.TenantId)), len(item.Key)+len(item.Value)
	if count := len(w.batches); count == 0 || !w.batches[count-1].accepts(tenantID, byteCount) {
		if w.cost >= flushCost {
			if err := w.flush(ctx); err != nil {
				return err
			}
		}
		w.batches = append(w.batches, &batch{tenantID: tenantID})
	}
	write := kvclient.Write{
		Key: item.Key, Value: item.Value, IsDelete: item.Deleted, IdempotencyKey: w.write.IdempotencyKey, IgnoresGroupLimit: true,
		// Another attempt of the task may omit this key as expired, so its own version does not always exclude a delayed write.
		SkipsChangedKey: w.write.InPlace, KeepsLaterWrite: true,
	}
	if item.ExpiresAt != 0 {
		write.Expiry.At = kvclient.Explicit(hlc.Timestamp(item.ExpiresAt))
	}
	if w.write.InPlace { // A few writes would otherwise keep many sections and pages in memory.
		write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
	}
	last := w.batches[len(w.batches)-1]
	last.writes, last.byteCount = append(last.writes, write), last.byteCount+byteCount
	w.cost += loading.ComputeCost(1, byteCount)
	w.recordCount, w.byteCount = w.recordCount+1, w.byteCount+uint64(byteCount)
	return nil
}

func (b *batch) accepts(tenantID keyspace.TenantID, byteCount int) bool {
	return b.tenantID == tenantID && len(b.writes) < wire.MaxBulkWriteLength && b.byteCount+byteCount <= wire.BulkWriteTargetBytes
}

// flush waits for the previous flush, and starts to send the collected batches.
func (w *writer) flush(ctx context.Context) error {
	if err := w.wait(); err != nil {
		return err
	}
	runtime, batches := w.loader.Runtime, w.batches
	sent := runtime.NewSignal()
	w.batches, w.cost, w.sent = nil, 0, sent
	runtime.Go(func() {
		defer sent.Set()
		w.err = runUntilError(ctx, runtime, len(batches), batchConcurrency, func(ctx context.Context, index int) error { return w.sendBatch(ctx, batches[index]) })
	})
	return nil
}

// wait returns the result of the last flush.
func (w *writer) wait() error {
	if w.sent != nil {
		_ = w.sent.Wait(context.Background()) // The flush ends with its own context.
	}
	return w.err
}

func (w *writer) sendBatch(ctx context.Context, b *batch) error {
	tenant, remaining := pinTenant(w.loader.Target.Session, b.tenantID), b.writes
	err := w.loader.Target.Transfer(ctx, b.byteCount+len(b.writes)*writeOverheadBytes, func(ctx context.Context) error {
		result := tenant.WriteBulk(ctx, remaining)
		var unconfirmed []kvclient.Write
		for _, index := range result.Unconfirmed {
			unconfirmed = append(unconfirmed, remaining[index])
		}
		remaining = unconfirmed
		return result.Err
	})
	if err == nil && w.loader.OnWritten != nil {
		w.loader.OnWritten(len(b.writes), b.byteCount)
	}
	return err
}
