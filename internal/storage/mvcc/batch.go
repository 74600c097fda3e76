package mvcc

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
	"github.com/driftproof/driftproof/internal/wire"
)

// Version is a key's value, or its deletion, from Timestamp on.
type Version struct {
	Timestamp hlc.Timestamp
	Deleted   bool
	Value     []byte
	// ExpiresAt is the expiry of a value, or the one that has caused a deletion. It is 0 without one, and no read compares it with a time (E1).
	ExpiresAt hlc.Timestamp
}

// RetryRecord is the result of a write, kept for its later attempts (T11).
type RetryRecord struct {
	Timestamp       hlc.Timestamp
	ConditionFailed bool
	// ContentHash identifies the content of a write that its version does not show, such as a TTL.
	// It is 0 in all other records, and in those stored without one.
	ContentHash uint64
}

// Batch holds writes of any number of shards. It is for one goroutine. Its methods copy their
// arguments, and leave errors for Commit to report.
type Batch struct {
	engine *Engine
	// writes is nil until the first write.
	writes         *pebble.Batch
	backlogUpdates backlogUpdates
	purged         []keyspace.Span
	pruned         []*Pruning
	yieldedKeys    *keyRange
	puts           prefixList
	fileReferences valuefile.FileReferences
	// dataBytes counts what Pebble stores of versions, and separatedBytes the values that it does not.
	dataBytes, separatedBytes uint64
	key, scratch              []byte
	hasPurgedTenant           bool
	err                       error
}

var batchPool = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch {
	b := batchPool.Get().(*Batch)
	b.engine = e
	return b
}

func (b *Batch) getWrites() *pebble.Batch {
	if b.writes == nil {
		b.writes = b.engine.db.NewBatch()
	}
	return b.writes
}

func (b *Batch) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

func (b *Batch) set(key, value []byte) { b.recordError(b.getWrites().Set(key, value, nil)) }

func (b *Batch) deleteRanges(ranges ...keyRange) {
	for _, keys := range ranges {
		b.recordError(b.getWrites().DeleteRange(keys.start, keys.end, nil))
	}
}

// PutVersion adds a version of key. Its timestamp must be above those of the key's other versions.
func (b *Batch) PutVersion(shard keyspace.ShardID, tenant keyspace.TenantID, key []byte, version Version, request keyspace.RequestID) {
	b.PutLoggedVersion(shard, tenant, key, version, request, valuefile.Location{})
}

// PutLoggedVersion is PutVersion for a value that the Raft log may hold at location. A large one is then not copied.
func (b *Batch) PutLoggedVersion(shard keyspace.ShardID, tenant keyspace.TenantID, key []byte, version Version, request keyspace.RequestID, location valuefile.Location) {
	prefix := appendPrefix(b.key[:0], tagVersion, tenant, key)
	entry := suffix{timestamp: version.Timestamp, kind: kindValue, request: request, expiresAt: version.ExpiresAt}
	if version.Deleted {
		entry.kind = kindDeleted
		b.engine.runHints.recordDeletion(prefix, version.Timestamp)
		b.putEntry(shard, prefix, entry, nil)
		return
	}
	b.puts.add(prefix)
	var stored []byte
	stored, entry.separatedBytes = b.separateValue(version, location)
	b.putEntry(shard, prefix, entry, stored)
}

// PutRetryRecord stores the result of request on key, until a sweep at or above record.Timestamp.
func (b *Batch) PutRetryRecord(shard keyspace.ShardID, tenant keyspace.TenantID, key []byte, request keyspace.RequestID, record RetryRecord) {
	entry := suffix{timestamp: record.Timestamp, kind: kindRetryApplied}
	if record.ConditionFailed {
		entry.kind = kindRetryRejected
	}
	var value []byte
	if record.ContentHash != 0 {
		value = binary.BigEndian.AppendUint64(nil, record.ContentHash)
	}
	b.putEntry(shard, appendRetryPrefix(b.key[:0], tenant, key, request), entry, value)
}

func (b *Batch) putEntry(shard keyspace.ShardID, prefix []byte, entry suffix, value []byte) {
	b.key = entry.appendTo(prefix)
	b.dataBytes += uint64(len(b.key) + len(value))
	b.backlogUpdates.addWrite(shard, entry.timestamp, uint64(len(b.key)+len(value))+uint64(entry.separatedBytes))
	b.set(b.key, value)
}

// PutState replaces the state of the shard that state describes.
func (b *Batch) PutState(state *wire.ShardState) {
	if state.GetShard() == nil {
		b.recordError(errors.New("storage engine: the shard state has no descriptor"))
		return
	}
	b.putMessage(makeStateKey(state), state)
}

// PutFence replaces shard's fence for fence.TenantId.
func (b *Batch) PutFence(shard keyspace.ShardID, fence *wire.Fence) {
	b.putMessage(makeFenceKey(shard, fence), fence)
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func (b *Batch) putMessage(key []byte, value message) {
	operation := b.getWrites().SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	b.recordError(err)
	b.recordError(operation.Finish())
}

// PurgeTenant removes tenant's versions and retry records within span (N4). The tenant must be fenced there.
func (b *Batch) PurgeTenant(span keyspace.Span, tenant keyspace.TenantID) {
	b.hasPurgedTenant = true
	b.PurgeSpan(keyspace.TenantSpan(tenant).Intersect(span))
}

// PurgeSpan removes all data in span.
func (b *Batch) PurgeSpan(span keyspace.Span) {
	if !span.IsEmpty() {
		b.deleteRanges(makeDataRanges(span)...)
		b.purged = append(b.purged, cloneSpan(span))
	}
}

// Commit applies the batch atomically, without a sync. The batch must not be used afterwards.
func (b *Batch) Commit() error {
	defer b.release()
	if b.writes == nil {
		return b.err
	}
	var purgedTenants []garbageSpan
	for _, span := range b.purged {
		byteCount, err := b.engine.reclaimer.recordRemovedSpan(span)
		if b.recordError(err); b.hasPurgedTenant && byteCount >= minReclaimBytes {
			purgedTenants = append(purgedTenants, garbageSpan{span, byteCount})
		}
	}
	if b.err != nil {
		return errors.Join(b.err, b.writes.Close())
	}
	commit := b.engine.commit
	if b.yieldedKeys != nil {
		commit = func(writes *pebble.Batch) error { return b.engine.commitUnlessImported(writes, *b.yieldedKeys) }
	} else if len(b.purged)+len(b.pruned) > 0 {
		commit = b.engine.commitRemoval
	}
	if err := commit(b.writes); err != nil {
		return err
	}
	for _, span := range b.purged {
		b.engine.checksums.removeRange(makeSpanRange(tagVersion, span))
	}
	for _, plan := range b.pruned {
		b.engine.reclaimer.addGarbage(plan.span, plan.storedBytes+plan.separatedBytes)
		b.engine.separated.removedBytes.Add(int64(plan.separatedBytes))
	}
	if len(purgedTenants) > 0 {
		b.engine.reclaimer.addPurgedTenants(purgedTenants)
	}
	b.engine.deleted.excludePuts(&b.puts)
	b.engine.pendingWork.unsweptWriteCount.Add(b.engine.backlogs.applyUpdates(b.backlogUpdates))
	b.engine.reclaimer.writtenBytes.Add(b.dataBytes + b.separatedBytes)
	b.engine.reclaimer.totalWrittenBytes.Add(int64(b.dataBytes + b.separatedBytes))
	b.engine.separated.unflushedBytes.Add(int64(b.separatedBytes))
	return nil
}

// MeasureBytes returns the size of the writes so far, including their separated values.
func (b *Batch) MeasureBytes() int {
	if b.writes == nil {
		return 0
	}
	return b.writes.Len() + int(b.separatedBytes)
}

// GetWriteDelay returns how long the caller should pause after Commit. It must be called before, since Commit releases the batch.
func (b *Batch) GetWriteDelay() time.Duration {
	if b.writes == nil {
		return 0
	}
	work := &b.engine.pendingWork
	return max(work.getWriteDelay(b.dataBytes), work.getDepthDelay(int(b.writes.Count())))
}

func (b *Batch) release() {
	b.fileReferences.Release()
	*b = Batch{backlogUpdates: b.backlogUpdates[:0], puts: prefixList{b.puts.buffer[:0], b.puts.ends[:0]}, fileReferences: b.fileReferences, key: b.key, scratch: b.scratch}
	batchPool.Put(b)
}
