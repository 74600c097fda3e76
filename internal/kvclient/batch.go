package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// MaxBatchLength is the most keys in a MultiGet, and the most writes in a WriteBatch.
	MaxBatchLength = 1000
	// MaxBatchBytes is the most value bytes that a MultiGet returns.
	MaxBatchBytes = 32 << 20
	// batchConcurrency bounds the outstanding requests of one call.
	batchConcurrency = 256
	// minBatchConcurrency needs no reservation.
	minBatchConcurrency = 4
)

func (db *DB) runParallel(ctx context.Context, count int, function func(index int)) {
	db.runParallelWrites(ctx, count, 0, function)
}

// runParallelWrites uses fewer goroutines while the Reservation of ctx has no memory for them. It keeps asking,
// because a large batch on few goroutines would time out behind the requests of other calls. valueBytes is the total of the values to send.
func (db *DB) runParallelWrites(ctx context.Context, count, valueBytes int, function func(index int)) {
	reservation := GetReservation(ctx)
	if reservation == nil {
		task.RunParallel(db.runtime, count, batchConcurrency, function)
		return
	}
	var releases []func()
	maxConcurrency := min(batchConcurrency, max(count*reservation.GetParallelBytes()/max(valueBytes, 1), 1))
	concurrency := min(minBatchConcurrency, maxConcurrency)
	task.RunParallelGrowing(db.runtime, count, func(remainingCount int) int {
		if missingCount := min(remainingCount, maxConcurrency) - concurrency; missingCount > 0 {
			grantedCount, release := reservation.AcquireWorkers(missingCount)
			concurrency, releases = concurrency+grantedCount, append(releases, release)
		}
		return concurrency
	}, function)
	for _, release := range releases {
		release()
	}
}

func validateBatchLength(length int, noun string) error {
	switch {
	case length == 0:
		return wire.InvalidArgumentf("the batch is empty; it takes 1 to %d %s", MaxBatchLength, noun)
	case length > MaxBatchLength:
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the batch has %d %s; the limit is %d", length, noun, MaxBatchLength)
	}
	return nil
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// WriteResult is what Write returns, for one write of a batch.
type WriteResult struct {
	Timestamp hlc.Timestamp
	Err       error
	// RevealedTimestamp is Timestamp, or that of the shard's state which caused Err, or 0.
	RevealedTimestamp hlc.Timestamp
}

// WriteBatch applies independent writes in parallel, and returns one result for each, in order.
// Writes to the same key are applied in the given order. After an error, no write was applied.
func (t *Tenant) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	if err := validateBatchLength(len(writes), "writes"); err != nil {
		return nil, err
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	if t.awaitKnown(ctx).ID == 0 {
		if _, err := t.resolveID(ctx); t.isPinAbsent(err) {
			t = &Tenant{session: t.session, name: t.name, pinnedID: t.pinnedID, absence: err}
		} else if err != nil {
			return nil, err
		}
	}
	// One catalog read decides for all writes.
	if t.pinnedID == 0 && t.findKnown().HasRecentPredecessor && slices.ContainsFunc(writes, func(write Write) bool { return write.IdempotencyKey != "" }) {
		current, _, err := t.resolveName(ctx, 0, t.session.Timestamp())
		if err := cmp.Or(err, current.CheckIdempotencyKeyByName(tenantIDParameter)); err != nil {
			return nil, err
		}
	}
	results := make([]WriteResult, len(writes))
	chains := groupByKey(writes)
	valueBytes := 0
	for _, write := range writes {
		valueBytes += len(write.Value)
	}
	writeChain := func(chainIndex int) { t.writeChain(ctx, writes, chains[chainIndex], results, nil) }
	if first := t.findFirstLargeChain(writes, chains); first >= 0 {
		chains[0], chains[first] = chains[first], chains[0]
		writeChain = t.newLargeBatchWriter(ctx, writes, chains, results)
	}
	t.session.db.runParallelWrites(ctx, len(chains), valueBytes, writeChain)
	if t.absence != nil && !slices.ContainsFunc(results, func(result WriteResult) bool { return !t.isPinAbsent(result.Err) }) {
		return nil, t.absence
	}
	return results, nil
}

// findFirstLargeChain returns a chain that starts with a large write to the node that gets the most such bytes. It returns -1 unless there are several.
func (t *Tenant) findFirstLargeChain(writes []Write, chains [][]int) int {
	first, largeCount, firstBytes, nodeBytes := -1, 0, 0, map[keyspace.NodeID]int{}
	for chainIndex, chain := range chains {
		if write := &writes[chain[0]]; len(write.Value) > router.LargeValueBytes {
			largeCount++
			leader := t.session.db.router.FindLeader(cmp.Or(t.pinnedID, t.findKnown().ID), write.Key)
			if nodeBytes[leader] += len(write.Value); leader != 0 && nodeBytes[leader] > firstBytes {
				first, firstBytes = chainIndex, nodeBytes[leader]
			}
		}
	}
	if largeCount < 2 {
		return -1
	}
	return first
}

// newLargeBatchWriter returns a writeChain that sends no other chain if the node refuses the memory for the first. See router.LargeBatch.
func (t *Tenant) newLargeBatchWriter(ctx context.Context, writes []Write, chains [][]int, results []WriteResult) func(chainIndex int) {
	batch, firstIndex := &router.LargeBatch{Decided: t.session.db.runtime.NewSignal()}, chains[0][0]
	ctx = router.WithLargeBatch(ctx, batch)
	return func(chainIndex int) {
		var skipError error
		if chainIndex == 0 {
			defer batch.Decide(true)
		} else if batch.Decided.Wait(ctx) == nil && !batch.IsStarted() {
			skipError = wire.Errorf(wire.Code_CODE_OVERLOADED, "not sent, because the node had no memory for writes[%d]", firstIndex)
		}
		t.writeChain(ctx, writes, chains[chainIndex], results, skipError)
	}
}

// writeChain applies the writes at indexes, which have one key, and fills their results. It sends none after a result that can
// still change: a delayed attempt or a repeat of the batch would apply that write after them. With a skipError it sends none at all.
func (t *Tenant) writeChain(ctx context.Context, writes []Write, indexes []int, results []WriteResult, skipError error) {
	for _, index := range indexes {
		result := &results[index]
		if result.Err = cmp.Or(writes[index].validate(), skipError); result.Err != nil {
			continue
		}
		response := t.sendValidWrite(ctx, &writes[index])
		result.Timestamp, result.Err = t.finishWrite(response)
		result.RevealedTimestamp = getRevealedTimestamp(response)
		switch code := wire.CodeOf(result.Err); {
		case code == wire.Code_CODE_OK, code == wire.Code_CODE_CONDITION_FAILED:
		case code == wire.Code_CODE_TENANT_NOT_FOUND && t.pinnedID != 0: // A fence is permanent.
		case code == wire.Code_CODE_OUTCOME_UNKNOWN:
			skipError = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "not sent, because the outcome of writes[%d], which has the same key, is unknown", index)
		default:
			skipError = wire.Errorf(code, "not sent, because writes[%d], which has the same key, was refused", index)
		}
	}
}

// groupByKey returns the indexes of the writes to each key, in ascending order.
func groupByKey(writes []Write) (chains [][]int) {
	indexes := listIndexes(len(writes))
	slices.SortStableFunc(indexes, func(a, b int) int { return bytes.Compare(writes[a].Key, writes[b].Key) })
	start := 0
	for end := 1; end <= len(indexes); end++ {
		if end == len(indexes) || !bytes.Equal(writes[indexes[start]].Key, writes[indexes[end]].Key) {
			chains, start = append(chains, indexes[start:end]), end
		}
	}
	return chains
}
