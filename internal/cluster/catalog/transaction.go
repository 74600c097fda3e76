package catalog

import (
	"cmp"
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// fullTransactionBytes is the size at which a transaction takes no further update.
	// One update adds less than this, so a transaction stays well below 4 MiB.
	fullTransactionBytes = 1 << 20
	// stepOverheadBytes approximates the encoding of a step, apart from its key and value.
	stepOverheadBytes   = 64
	prefetchConcurrency = 64
)

// transaction buffers writes over the catalog's state at readAt. It is for one task.
// Reads see the buffered writes, with timestamp 0: the commit's is not known yet.
type transaction struct {
	ctx     context.Context
	catalog *Catalog
	readAt  hlc.Timestamp
	// clock was read after the root, so intervals between committed readings never overlap.
	clock hlc.Reading
	root  *wire.CatalogRoot
	// rootVersion is 0 if there is no root yet.
	rootVersion uint64
	// reads holds nil for an absent key.
	reads map[string]*wire.Item
	steps []*wire.TransactionStep
	// stepsByKey indexes steps.
	stepsByKey map[string]*wire.TransactionStep
	byteCount  int
	// changedSnapshots is nil until a snapshot is written or deleted.
	changedSnapshots *snapshotCache
	// isDirty is set by a write, and by an update that changes only the root.
	isDirty bool
	// err is the first failed read. After it, reads find nothing and commit fails.
	err error
}

func (c *Catalog) beginTransaction(ctx context.Context) (*transaction, error) {
	item, readAt, err := c.readItem(ctx, rootKey, 0, hlc.Timestamp(c.highWater.Load()))
	if err != nil {
		return nil, err
	}
	root, err := decodeItem[wire.CatalogRoot](cmp.Or(item, &wire.Item{}))
	if err != nil {
		return nil, err
	}
	if item != nil && root.FormatVersion != formatVersion {
		return nil, fmt.Errorf("the catalog has format version %d; this binary supports version %d", root.FormatVersion, formatVersion)
	}
	return &transaction{
		ctx: ctx, catalog: c, readAt: readAt, clock: c.config.Clock.Read(), root: root, rootVersion: item.GetTimestamp(),
		reads: map[string]*wire.Item{}, stepsByKey: map[string]*wire.TransactionStep{},
	}, nil
}

// beginOwnedTransaction checks the epoch, and adds the running time since this epoch's last commit to the root.
func (c *Catalog) beginOwnedTransaction(ctx context.Context) (*transaction, error) {
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.checkEpoch(); err != nil {
		return nil, err
	}
	elapsed := int64(c.runningClock.advance(t.clock))
	t.root.RunningNs, t.root.MonotonicNs = t.root.RunningNs+elapsed-t.root.MonotonicNs, elapsed
	return t, nil
}

// CheckEpoch returns nil if no other controller had acquired the catalog before the call.
func (c *Catalog) CheckEpoch(ctx context.Context) error {
	t, err := c.beginTransaction(ctx)
	if err != nil {
		return err
	}
	return t.checkEpoch()
}

func (t *transaction) checkEpoch() error {
	if t.root.Epoch != t.catalog.epoch {
		return fmt.Errorf("%w: its epoch is %d, and the local epoch is %d", ErrDeposed, t.root.Epoch, t.catalog.epoch)
	}
	return nil
}

// prefetch reads keys in parallel.
func (t *transaction) prefetch(keys []string) {
	items, errs := make([]*wire.Item, len(keys)), make([]error, len(keys))
	task.RunParallel(t.catalog.config.Runtime, len(keys), prefetchConcurrency, func(index int) {
		items[index], _, errs[index] = t.catalog.readItem(t.ctx, keys[index], t.readAt, 0)
	})
	for index, key := range keys {
		t.reads[key], t.err = items[index], cmp.Or(t.err, errs[index])
	}
}

// getCommittedItem ignores the buffered writes.
func (t *transaction) getCommittedItem(key string) *wire.Item {
	if _, isRead := t.reads[key]; !isRead && t.err == nil {
		t.reads[key], _, t.err = t.catalog.readItem(t.ctx, key, t.readAt, 0)
	}
	return t.reads[key]
}

func (t *transaction) getItem(key string) *wire.Item {
	switch step := t.stepsByKey[key]; {
	case step == nil:
		return t.getCommittedItem(key)
	case step.Operation == wire.Operation_OPERATION_DELETE:
		return nil
	default:
		return &wire.Item{Value: step.Value}
	}
}

// getRecord returns key's record and the timestamp of its version, or nil if the key is absent.
func getRecord[T any, P recordPointer[T]](t *transaction, key string) (P, hlc.Timestamp) {
	item := t.getItem(key)
	decoded, err := decodeItem[T, P](item)
	t.err = cmp.Or(t.err, err)
	return decoded, hlc.Timestamp(item.GetTimestamp())
}

func (t *transaction) put(key string, value record) {
	t.write(wire.Operation_OPERATION_PUT, key, wire.Marshal(value))
}

func (t *transaction) delete(key string) { t.write(wire.Operation_OPERATION_DELETE, key, nil) }

func (t *transaction) write(operation wire.Operation, key string, value []byte) {
	step := t.stepsByKey[key]
	if step == nil {
		step = &wire.TransactionStep{Key: []byte(key)}
		t.steps, t.stepsByKey[key] = append(t.steps, step), step
	}
	step.Operation, step.Value = operation, value
	t.byteCount += len(key) + len(value) + stepOverheadBytes
	t.isDirty = true
}

func (t *transaction) isFull() bool { return t.byteCount >= fullTransactionBytes }

// commit returns the timestamp of the writes, or readAt if there are none.
func (t *transaction) commit() (hlc.Timestamp, error) {
	if !t.isDirty {
		return t.readAt, t.err
	}
	t.put(rootKey, t.root)
	if t.err != nil {
		return 0, t.err
	}
	rootStep := t.stepsByKey[rootKey]
	rootStep.Condition, rootStep.ExpectedTimestamp = wire.Condition_CONDITION_MATCH, t.rootVersion
	if t.rootVersion == 0 {
		rootStep.Condition = wire.Condition_CONDITION_ABSENT
	}
	response := t.catalog.sendRequest(t.ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_TRANSACTION, TenantId: uint64(keyspace.CatalogTenant), Key: rootStep.Key,
		Steps: t.steps, After: uint64(t.readAt),
	})
	if err := response.Err(); err != nil {
		return 0, err
	}
	t.catalog.observeTimestamp(hlc.Timestamp(response.Timestamp))
	t.catalog.runningClock.advance(t.catalog.config.Clock.Read())
	t.updateSnapshotCache(response.Timestamp)
	return hlc.Timestamp(response.Timestamp), nil
}
