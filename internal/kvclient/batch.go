package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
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
	// maxParallelWriteBytes bounds a batch's values in progress on a node, which copies each several times.
	maxParallelWriteBytes = 16 << 20
	// maxShedDuration is how long a MultiGet repeats shed keys without reading any. The lowest rate limit admits one a second.
	maxShedDuration = 2 * time.Second
	// shedRetryDelay exceeds a round trip, and lets a rate limit admit many keys in each round.
	shedRetryDelay = 200 * time.Millisecond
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
	concurrency, maxConcurrency := minBatchConcurrency, min(batchConcurrency, count*maxParallelWriteBytes/max(valueBytes, 1))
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

// MultiGet reads keys at one timestamp, and returns one result for each, in order. An absent key is not an error.
func (t *Tenant) MultiGet(ctx context.Context, keys [][]byte, options ReadOptions) ([]Result, error) {
	if err := validateBatchLength(len(keys), "keys"); err != nil {
		return nil, err
	}
	for index, key := range keys {
		if err := wire.ValidateKeyValue(key, nil); err != nil {
			return nil, wire.Errorf(wire.CodeOf(err), "keys[%d]: %s", index, wire.ErrorResponse(err).Message)
		}
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	results := make([]Result, len(keys))
	response, _ := t.read(ctx, keys[0], options, func(ctx context.Context, view readView) *wire.Response {
		var spans []keyspace.Span
		if view.at == 0 {
			spans = t.coverKeys(view.tenant, keys)
		}
		return t.readAtFreshTimestamp(ctx, view, spans, func(ctx context.Context, view readView) *wire.Response {
			return t.readKeys(ctx, view, keys, results)
		})
	})
	if err := response.Err(); err != nil {
		return nil, err
	}
	return results, nil
}

// coverKeys returns one span for each cached shard that holds some of keys, so that no other shard is needed.
func (t *Tenant) coverKeys(tenant keyspace.TenantID, keys [][]byte) (spans []keyspace.Span) {
	keys = slices.Clone(keys)
	slices.SortFunc(keys, bytes.Compare)
	cover := func(keys [][]byte) keyspace.Span {
		return keyspace.UserSpan(tenant, keys[0], append(slices.Clip(keys[len(keys)-1]), 0))
	}
	for _, part := range t.session.db.router.SplitByShard(cover(keys)) {
		count := 0
		for count < len(keys) && part.Contains(tenant, keys[count]) {
			count++
		}
		if count > 0 {
			spans, keys = append(spans, cover(keys[:count])), keys[count:]
		}
	}
	return spans
}

// readKeys fills results at view's timestamp. It returns the first refusal, if any.
//
// The first round gets only the length of a value above an equal share of MaxBatchBytes, so an oversized batch is refused without reading it.
func (t *Tenant) readKeys(ctx context.Context, view readView, keys [][]byte, results []Result) *wire.Response {
	db := t.session.db
	var refusal atomic.Pointer[wire.Response]
	var valueBytes atomic.Int64
	omittedBytes := make([]int, len(keys))
	// readKey returns the response if a node has shed the request.
	readKey := func(index, maxValueBytes int) *wire.Response {
		if refusal.Load() != nil {
			return nil
		}
		request := view.newRequest(wire.Operation_OPERATION_GET, keys[index])
		request.MaxValueBytes = uint32(maxValueBytes)
		response := db.routeRequest(ctx, request)
		if response.Code == wire.Code_CODE_OVERLOADED {
			return response
		}
		response = reserveResult(ctx, response)
		countedBytes := omittedBytes[index]
		omittedBytes[index] = int(response.OmittedValueBytes)
		if total := valueBytes.Add(int64(len(response.Value) + omittedBytes[index] - countedBytes)); total > MaxBatchBytes {
			response = wire.Refusef(wire.Code_CODE_TOO_LARGE, "the values have at least %d bytes; the limit is %d", total, MaxBatchBytes)
		}
		if !isReadComplete(response) {
			refusal.CompareAndSwap(nil, response)
			return nil
		}
		results[index] = decodeResult(response)
		return nil
	}
	indexes := listIndexes(len(keys))
	shed := db.repeatShedReads(ctx, indexes, false, func(index int) *wire.Response { return readKey(index, MaxBatchBytes/len(keys)) })
	if shed == nil {
		indexes = slices.DeleteFunc(indexes, func(index int) bool { return omittedBytes[index] == 0 })
		shed = db.repeatShedReads(ctx, indexes, true, func(index int) *wire.Response { return readKey(index, 0) })
	}
	return cmp.Or(refusal.Load(), shed, &wire.Response{Timestamp: uint64(view.at)})
}

// repeatShedReads calls read for each of indexes, and again for those that return a refusal. It returns one of these if no read has passed
// at all, or for maxShedDuration. A caller could only start again from the first key, and so never complete more keys than its rate limit admits at once.
func (db *DB) repeatShedReads(ctx context.Context, indexes []int, hasProgressed bool, read func(index int) *wire.Response) *wire.Response {
	for progressedAt := db.runtime.Now(); ; {
		refusals := make([]*wire.Response, len(indexes))
		db.runParallel(ctx, len(indexes), func(position int) { refusals[position] = read(indexes[position]) })
		var shedIndexes []int
		for position, refusal := range refusals {
			if refusal != nil {
				shedIndexes = append(shedIndexes, indexes[position])
			}
		}
		if len(shedIndexes) == 0 {
			return nil
		}
		now := db.runtime.Now()
		if len(shedIndexes) < len(indexes) {
			hasProgressed, progressedAt = true, now
		}
		deadline, _ := ctx.Deadline()
		isNearDeadline := deadline.Sub(now) < 2*shedRetryDelay // The last round would report a timeout in place of the cause.
		if !hasProgressed || now.Sub(progressedAt) >= maxShedDuration || isNearDeadline || db.runtime.Sleep(ctx, shedRetryDelay) != nil {
			return cmp.Or(refusals...)
		}
		indexes = shedIndexes
	}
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
	results := make([]WriteResult, len(writes))
	chains := groupByKey(writes)
	valueBytes := 0
	for _, write := range writes {
		valueBytes += len(write.Value)
	}
	t.session.db.runParallelWrites(ctx, len(chains), valueBytes, func(chainIndex int) { t.writeChain(ctx, writes, chains[chainIndex], results) })
	if t.absence != nil && !slices.ContainsFunc(results, func(result WriteResult) bool { return !t.isPinAbsent(result.Err) }) {
		return nil, t.absence
	}
	return results, nil
}

// writeChain applies the writes at indexes, which have one key, and fills their results. It sends none after a result that can
// still change: a delayed attempt or a repeat of the batch would apply that write after them.
func (t *Tenant) writeChain(ctx context.Context, writes []Write, indexes []int, results []WriteResult) {
	var skipError error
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
