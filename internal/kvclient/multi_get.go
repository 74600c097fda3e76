package kvclient

// A current multi-get is strictly serializable (T13). One timestamp is not enough for that across shards: a shard with
// a fast clock can acknowledge a write above the timestamp before a slower one stamps a later write below it.
//
// So after it has read the values at T, the multi-get asks each shard, by a current read above T, whether its keys have
// a newer version. If none has, all values were current between the two rounds. Otherwise it reads the changed keys
// again, at a new T. A key that it does not read again is exact there too, because its checks cover every timestamp
// from its read to above T. The tenant exists at the new T, because a read of a changed key has met no fence there.
//
// A repeated attempt asks the leaders to hold writes to its keys until its check. model/multi_get.pml is the model.

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minWriteHold is the least duration of a hold that its reader does not end.
	minWriteHold = 10 * time.Millisecond
	// maxShedDuration is how long a MultiGet repeats shed keys without reading any. The lowest rate limit admits one a second.
	maxShedDuration = 2 * time.Second
	// shedRetryDelay exceeds a round trip, and lets a rate limit admit many keys in each round.
	shedRetryDelay = 200 * time.Millisecond
)

// MultiGet reads keys at one timestamp, and returns one result for each, in order. An absent key is not an error.
// Without options.At, the results were the keys' current values at one moment of the call.
func (t *Tenant) MultiGet(ctx context.Context, keys [][]byte, options ReadOptions) ([]Result, error) {
	if err := validateBatchLength(len(keys), "keys"); err != nil {
		return nil, err
	}
	for index, key := range keys {
		if err := wire.ValidateKeyValue(key, nil); err != nil {
			return nil, wire.Errorf(wire.CodeOf(err), "keys[%d]: %s", index, wire.ErrorResponse(err).Message)
		}
	}
	db := t.session.db
	ctx, cancel := db.router.WithDefaultTimeout(ctx)
	defer cancel()
	m := db.newMultiGet(keys)
	response, _ := t.read(ctx, keys[0], options, func(ctx context.Context, view readView) *wire.Response {
		if options.At.IsSet {
			return m.readKeys(ctx, view, listIndexes(len(keys)))
		}
		view.allowLease = options.AllowLease
		return m.readCurrent(ctx, view)
	})
	if err := response.Err(); err != nil {
		return nil, err
	}
	for index := range m.results {
		m.results[index].Timestamp = hlc.Timestamp(response.Timestamp)
	}
	return m.results, nil
}

// multiGet is the state of one call. Its slices have the same indexes.
type multiGet struct {
	db      *DB
	keys    [][]byte
	results []Result
	// reservedBytes is the longest value that a key has had in any attempt.
	reservedBytes []int
	// unchangedThrough is the highest timestamp at which a result is known to be exact, or 0 if the key must be read.
	unchangedThrough []hlc.Timestamp
	// readerID identifies the call's holds. It is 0 in the first attempt, which has none.
	readerID uint64
}

func (db *DB) newMultiGet(keys [][]byte) *multiGet {
	return &multiGet{
		db: db, keys: keys, results: make([]Result, len(keys)), reservedBytes: make([]int, len(keys)), unchangedThrough: make([]hlc.Timestamp, len(keys)),
	}
}

// readCurrent starts at view.at if the catalog has chosen one.
func (m *multiGet) readCurrent(ctx context.Context, view readView) *wire.Response {
	clear(m.unchangedThrough)
	startedAt, needsCheck := m.db.runtime.Now(), true
	if view.at == 0 {
		round, err := m.visitShards(ctx, view, nil)
		if err == nil && round.responseCount == 1 && round.hasLocks { // They may be on other keys.
			round, err = m.visitShards(ctx, view, &keyCheck{})
		}
		if err != nil {
			return wire.ErrorResponse(err)
		}
		// One shard without locks stamps its writes in their real order (T14), and passes its timestamp on to any later owner of its keys.
		// safeguard: T13-check, T14-multi-get-check
		view.at, needsCheck = round.timestamp, round.responseCount > 1 || round.hasLocks
	}
	for hold, attemptCount := time.Duration(0), 1; ; attemptCount++ {
		response := m.readKeys(ctx, view, m.listStaleIndexes())
		if response.Code != wire.Code_CODE_OK || !needsCheck {
			return describeAttempts(response, attemptCount)
		}
		round, err := m.visitShards(ctx, view, &keyCheck{})
		if err == nil && !slices.Contains(m.unchangedThrough, 0) {
			return response
		}
		if err == nil {
			now := m.db.runtime.Now()
			hold, startedAt = min(computeWriteHold(now.Sub(startedAt), hold), wire.MaxWriteHold), now
			m.readerID = m.db.runtime.Uint64()
			if round.hasLocks { // A transaction in progress would commit above the timestamp of the round that waits for it.
				_, err = m.visitShards(ctx, view, &keyCheck{hold: hold, drainsLocks: true})
			}
		}
		if err == nil {
			round, err = m.visitShards(ctx, view, &keyCheck{hold: hold})
		}
		if err != nil {
			return describeAttempts(wire.ErrorResponse(err), attemptCount)
		}
		view.at, view.isResolved = round.timestamp, false
	}
}

// computeWriteHold returns a hold that outlasts an attempt like the last one with a margin, and grows in case the previous one has not.
func computeWriteHold(attemptDuration, previousHold time.Duration) time.Duration {
	return max(minWriteHold, 4*attemptDuration, 2*previousHold)
}

// describeAttempts adds the repeats to a timeout, whose cause they may be.
func describeAttempts(response *wire.Response, attemptCount int) *wire.Response {
	if attemptCount > 1 && response.Code == wire.Code_CODE_UNAVAILABLE {
		return wire.Refusef(response.Code, "%s; the keys had changed during %d attempts to read them together, which a read with at avoids",
			response.Message, attemptCount-1)
	}
	return response
}

func (m *multiGet) listStaleIndexes() []int {
	return slices.DeleteFunc(listIndexes(len(m.keys)), func(index int) bool { return m.unchangedThrough[index] != 0 })
}

// shardRound is the result of one current read of each shard.
type shardRound struct {
	// timestamp is the highest of the shards'.
	timestamp     hlc.Timestamp
	responseCount int
	hasLocks      bool
}

// keyCheck replaces the call's previous hold with one of the given duration, which may be 0.
type keyCheck struct {
	hold        time.Duration
	drainsLocks bool
}

// visitShards makes a current read above view's timestamps on each shard with keys. With a check it also updates unchangedThrough.
func (m *multiGet) visitShards(ctx context.Context, view readView, check *keyCheck) (shardRound, error) {
	groups, checksKeys := m.groupByShard(ctx, view.tenant), check != nil
	responses, errs := make([][]*wire.Response, len(groups)), make([]error, len(groups))
	// The checks count toward the rate limit, which the reads before them may have used up.
	visitGroup := func(position int) *wire.Response {
		request := &wire.Request{
			Operation: wire.Operation_OPERATION_READ_TIMESTAMP, After: uint64(max(view.after, view.at)),
			AllowLease: view.allowLease, RequireQuorum: !view.allowLease,
		}
		if checksKeys {
			request.ReaderId, request.HoldMs, request.DrainsLocks = m.readerID, uint32(check.hold.Milliseconds()), check.drainsLocks
			for _, index := range groups[position] {
				request.CheckedKeys = append(request.CheckedKeys, &wire.CheckedKey{Key: m.keys[index], Since: uint64(m.unchangedThrough[index])})
			}
		}
		responses[position] = nil
		errs[position] = m.db.router.VisitShards(ctx, m.coverKeys(view.tenant, groups[position]), request, func(response *wire.Response) {
			responses[position] = append(responses[position], response)
		})
		if checksKeys && wire.CodeOf(errs[position]) == wire.Code_CODE_OVERLOADED {
			return wire.ErrorResponse(errs[position])
		}
		return nil
	}
	m.db.repeatShedRequests(ctx, listIndexes(len(groups)), checksKeys, func(positions []int, refusals []*wire.Response) {
		m.db.runParallel(ctx, len(positions), func(offset int) { refusals[offset] = visitGroup(positions[offset]) })
	})
	round, unchangedThrough := shardRound{}, make([]hlc.Timestamp, len(m.keys))
	for position, group := range groups {
		if errs[position] != nil {
			return round, errs[position]
		}
		for _, response := range responses[position] {
			timestamp := hlc.Timestamp(response.Timestamp)
			round = shardRound{max(round.timestamp, timestamp), round.responseCount + 1, round.hasLocks || response.HasWriteLocks}
			for _, unchanged := range response.UnchangedIndexes {
				if int(unchanged) < len(group) && m.unchangedThrough[group[unchanged]] != 0 {
					unchangedThrough[group[unchanged]] = timestamp
				}
			}
		}
	}
	m.unchangedThrough = unchangedThrough
	return round, nil
}

// groupByShard returns the indexes of the keys of each shard that has some, in key order.
func (m *multiGet) groupByShard(ctx context.Context, tenant keyspace.TenantID) (groups [][]int) {
	indexes := listIndexes(len(m.keys))
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(m.keys[a], m.keys[b]) })
	for _, part := range m.db.router.SplitByShard(ctx, m.coverKeys(tenant, indexes)) {
		count := 0
		for count < len(indexes) && part.Contains(tenant, m.keys[indexes[count]]) {
			count++
		}
		if count > 0 {
			groups, indexes = append(groups, indexes[:count]), indexes[count:]
		}
	}
	return groups
}

// coverKeys returns the least span with the keys at indexes, which are in key order.
func (m *multiGet) coverKeys(tenant keyspace.TenantID, indexes []int) keyspace.Span {
	return keyspace.UserSpan(tenant, m.keys[indexes[0]], append(slices.Clip(m.keys[indexes[len(indexes)-1]]), 0))
}

// readKeys replaces the results at indexes with those at view's timestamp. It returns the first refusal, if any.
//
// The first round gets only the length of a value above an equal share of MaxBatchBytes, so an oversized batch is refused without reading it.
// Under a Reservation that applies to every large value, so that none is read before it has memory.
func (m *multiGet) readKeys(ctx context.Context, view readView, indexes []int) *wire.Response {
	db, keys, results := m.db, m.keys, m.results
	var refusal atomic.Pointer[wire.Response]
	var valueBytes atomic.Int64
	omittedBytes := make([]int, len(keys))
	for _, result := range results {
		valueBytes.Add(int64(len(result.Value)))
	}
	for _, index := range indexes {
		valueBytes.Add(-int64(len(results[index].Value)))
	}
	recordResponse := func(index int, response *wire.Response) {
		// The value replaces that of an earlier attempt, which has its reservation.
		length, countedBytes := len(response.Value)+int(response.OmittedValueBytes), omittedBytes[index]
		omittedBytes[index] = int(response.OmittedValueBytes)
		if total := valueBytes.Add(int64(length - countedBytes)); total > MaxBatchBytes {
			response = wire.Refusef(wire.Code_CODE_TOO_LARGE, "the values have at least %d bytes; the limit is %d", total, MaxBatchBytes)
		} else if err := reserveBytes(ctx, length-m.reservedBytes[index]); err != nil {
			response = wire.ErrorResponse(err)
		}
		m.reservedBytes[index] = max(m.reservedBytes[index], length)
		if !isReadComplete(response) {
			refusal.CompareAndSwap(nil, response)
			return
		}
		results[index], m.unchangedThrough[index] = decodeResult(response), view.at
	}
	maxValueBytes := MaxBatchBytes / len(keys)
	if GetReservation(ctx) != nil {
		maxValueBytes = min(maxValueBytes, router.LargeValueBytes)
	}
	readRound := func(indexes []int, shedResponses []*wire.Response) {
		for start := 0; start < len(indexes) && refusal.Load() == nil; {
			start += m.sendGets(ctx, view, indexes[start:], maxValueBytes, func(offset int, response *wire.Response) {
				if response.Code == wire.Code_CODE_OVERLOADED {
					shedResponses[start+offset] = response
				} else {
					recordResponse(indexes[start+offset], response)
				}
			})
		}
	}
	shed := db.repeatShedRequests(ctx, indexes, false, readRound)
	if shed == nil {
		indexes, maxValueBytes = slices.DeleteFunc(indexes, func(index int) bool { return omittedBytes[index] == 0 }), 0
		shed = db.repeatShedRequests(ctx, indexes, true, readRound)
	}
	response := cmp.Or(refusal.Load(), shed, &wire.Response{Timestamp: uint64(view.at)})
	if isFenced(response) {
		response.Timestamp = max(response.Timestamp, uint64(view.at))
	}
	return response
}

// sendGets reads as many of the first indexes as the call may have in progress, and returns their count, which is at least 1.
func (m *multiGet) sendGets(ctx context.Context, view readView, indexes []int, maxValueBytes int, finish func(offset int, response *wire.Response)) (count int) {
	count = min(len(indexes), batchConcurrency)
	if reservation := GetReservation(ctx); reservation != nil && count > minBatchConcurrency {
		grantedCount, release := reservation.AcquireWorkers(count - minBatchConcurrency)
		defer release()
		count = minBatchConcurrency + grantedCount
	}
	requests := make([]*wire.Request, count)
	for offset := range requests {
		requests[offset] = view.newRequest(wire.Operation_OPERATION_GET, m.keys[indexes[offset]])
		requests[offset].MaxValueBytes = uint32(maxValueBytes)
	}
	m.db.router.GetAll(ctx, requests, finish)
	for _, request := range requests {
		recycleRequest(request)
	}
	return count
}

// repeatShedRequests calls send with indexes, and again with those for which it stores a refusal. It returns one of these if no request has passed
// at all, or for maxShedDuration. A caller could only start again from the first key, and so never complete more keys than its rate limit admits at once.
func (db *DB) repeatShedRequests(ctx context.Context, indexes []int, hasProgressed bool, send func(indexes []int, refusals []*wire.Response)) *wire.Response {
	for progressedAt := db.runtime.Now(); ; {
		refusals := make([]*wire.Response, len(indexes))
		send(indexes, refusals)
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
