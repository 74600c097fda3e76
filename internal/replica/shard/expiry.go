package shard

// A key expires only by an ordinary tombstone, which its leader writes on condition that its newest version is due (E1). No read compares an
// expiry with a time, so all results remain functions of the timestamp. The expiry is a part of the version's key, so there is no index
// to split, merge or sweep. A leader keeps the nearest ones in memory, and finds the next by a scan that skips the blocks without any.

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// journal/decisions/expiry.md explains these.
const (
	// expiryHorizon is how far a scan looks ahead. The next starts expiryScanLead before that, and at most once in minExpiryScanInterval.
	expiryHorizon, expiryScanLead, minExpiryScanInterval = 10 * time.Minute, 30 * time.Second, 500 * time.Millisecond
	// expiryTickLead exceeds the time between two ticks of an idle replica.
	expiryTickLead = 3 * time.Second
	// A leader deletes its due keys once in expiryInterval, or more often if they exceed maxExpiryBatchBytes.
	expiryInterval, maxExpiryBatchBytes = 100 * time.Millisecond, 48 << 10
	// maxExpiryRate bounds the deletes a second of all leaders on a node.
	maxExpiryRate = 5_000
	// The schedules of a node have equal shares of nodeScheduleBytes, within these limits.
	nodeScheduleBytes, minScheduleBytes, maxScheduleBytes = 32 << 20, 16 << 10, 4 << 20
)

// expiryBudget is shared by the leaders of a node.
type expiryBudget struct {
	expirerCount atomic.Int64

	mutex sync.Mutex
	// reservedUntil is on the monotonic clock.
	reservedUntil time.Duration
}

func (b *expiryBudget) getScheduleBytes() int {
	return min(max(nodeScheduleBytes/int(max(b.expirerCount.Load(), 1)), minScheduleBytes), maxScheduleBytes)
}

// reserveDeletes returns the time from which count deletes may start. Each leader has one reservation, so a backlog delays another shard by one batch.
func (b *expiryBudget) reserveDeletes(count int, now time.Duration) (startAt time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	startAt = max(b.reservedUntil, now-expiryInterval)
	b.reservedUntil = startAt + time.Duration(count)*time.Second/maxExpiryRate
	return startAt
}

// expirer deletes the due keys of one leadership over one span. After any failure the leader replaces it, and so scans again.
type expirer struct {
	budget *expiryBudget
	expirySchedule
	// scan and batch are nil unless they are in progress.
	scan                    *expiryScan
	batch                   *expiryBatch
	nextScanAt, nextBatchAt time.Duration
	// lockedBatches each have one key, and wait for its locks.
	lockedBatches []*expiryBatch
	// truncatedBytes is the size after the last truncation, if due expiries kept that above its target.
	truncatedBytes int
}

// internalResult is the outcome of a call that the leader has made itself.
type internalResult struct {
	isDone       atomic.Bool
	hasSucceeded bool
}

func (r *internalResult) recordResponse(_ *Call, response *wire.Response) {
	r.hasSucceeded = response.Code == wire.Code_CODE_OK
	r.isDone.Store(true)
}

// expiryScan is one page of a scan. It belongs to a read task until it is done.
type expiryScan struct {
	internalResult
	span         keyspace.Span
	since, until hlc.Timestamp
	maxKeyBytes  int
	expiries     []mvcc.Expiry
	resumeKey    keyspace.Key
}

func (s *expiryScan) fetchPage(reader *mvcc.Reader) (err error) {
	s.expiries, s.resumeKey, err = reader.ListExpiries(s.span, s.since, s.until, s.maxKeyBytes)
	return err
}

// expiryBatch holds due expiries in key order. latest is the highest of them.
type expiryBatch struct {
	internalResult
	expiries    []mvcc.Expiry
	latest      hlc.Timestamp
	startAt     time.Duration
	isSubmitted bool
	// awaitsLock makes the batch claim its only key, so that later transactions queue behind it (X2).
	awaitsLock bool
}

func (l *leadership) closeExpirer() {
	if l.expirer != nil {
		l.expirer.budget.expirerCount.Add(-1)
		l.expirer = nil
	}
}

// isExpiryNear reports whether the leader needs every tick for its expiries.
func (r *Replica) isExpiryNear() bool {
	e := r.leader.expirer
	if e == nil {
		return r.state.HasExpiries
	}
	clock := r.readClock()
	return e.batch != nil || len(e.lockedBatches) > 0 || e.unscanned != nil || e.getNext() <= clock.Add(expiryTickLead) || e.horizon <= clock.Add(expiryScanLead)
}

// recordExpiry takes an applied mutation with an expiry. It schedules a put, and counts a delete.
func (r *Replica) recordExpiry(mutation *wire.Mutation) {
	timestamp, expiresAt := hlc.Timestamp(mutation.Timestamp), hlc.Timestamp(mutation.ExpiresAt)
	if mutation.Kind == wire.MutationKind_MUTATION_KIND_DELETE {
		r.config.ExpiredKeys.Add(1)
		r.config.ExpiryDelayMilliseconds.Add(uint64(timestamp.Sub(expiresAt).Milliseconds()))
	} else {
		r.scheduleExpiry(mvcc.Expiry{Key: keyspace.MakeKey(keyspace.TenantID(mutation.TenantId), mutation.Key), Version: timestamp, ExpiresAt: expiresAt})
	}
}

// scheduleExpiry leaves an expiry beyond the horizon to a later scan.
func (r *Replica) scheduleExpiry(expiry mvcc.Expiry) {
	if e := r.leader.expirer; e != nil && expiry.ExpiresAt <= e.horizon {
		e.add(expiry)
	}
}

// tickExpirer requires a serving leader.
func (r *Replica) tickExpirer() {
	l := r.leader
	if !r.state.HasExpiries {
		return
	}
	var nextScanAt time.Duration
	if l.expirer != nil && !l.expirer.collectResults() {
		l.closeExpirer()
		nextScanAt = r.now() + minExpiryScanInterval
	}
	if l.expirer == nil {
		l.expirer = &expirer{budget: &r.config.expiryBudget, nextScanAt: nextScanAt}
		l.expirer.budget.expirerCount.Add(1)
	}
	due := r.computePassedTime()
	r.continueExpiryBatch(due)
	if r.limitSchedule(due) {
		r.continueExpiryScan()
	}
}

// collectResults returns false if the scan or the batch has failed.
func (e *expirer) collectResults() (hasSucceeded bool) {
	hasSucceeded = true
	if scan := e.scan; scan != nil && scan.isDone.Load() {
		e.addPage(scan.expiries, scan.resumeKey)
		e.scan, hasSucceeded = nil, scan.hasSucceeded
	}
	if batch := e.batch; batch != nil && batch.isDone.Load() {
		e.batch, hasSucceeded = nil, hasSucceeded && batch.hasSucceeded
	}
	e.lockedBatches = slices.DeleteFunc(e.lockedBatches, func(batch *expiryBatch) bool {
		isDone := batch.isDone.Load()
		if isDone && !batch.hasSucceeded {
			e.add(batch.expiries[0])
		}
		return isDone
	})
	return hasSucceeded
}

// limitSchedule reports whether the schedule has room for another page. If only due expiries fill it, the scan waits for their deletion.
func (r *Replica) limitSchedule(due hlc.Timestamp) (hasRoom bool) {
	e := r.leader.expirer
	maxBytes := e.budget.getScheduleBytes()
	// A truncation sorts the schedule, so the next needs some growth.
	if e.truncatedBytes = min(e.truncatedBytes, e.byteCount); e.byteCount > max(maxBytes, e.truncatedBytes+maxBytes/4) {
		e.truncate(maxBytes/2, due)
		e.truncatedBytes = e.byteCount
	}
	if e.byteCount > 4*maxBytes && e.batch != nil && e.batch.isSubmitted { // Puts of due keys outpace the deletes.
		r.leader.closeExpirer()
		return false
	}
	return e.byteCount <= maxBytes
}

func (r *Replica) continueExpiryScan() {
	e, clock := r.leader.expirer, r.readClock()
	maxBytes := e.budget.getScheduleBytes()
	if e.unscanned == nil && e.horizon <= clock.Add(expiryScanLead) && e.byteCount <= maxBytes/4 && r.now() >= e.nextScanAt {
		e.startScan(r.view.Span, clock.Add(expiryHorizon))
		e.nextScanAt = r.now() + minExpiryScanInterval
	}
	// The keys of a deleted tenant stay due until they are purged.
	for e.scan == nil && e.unscanned != nil && r.fences[e.unscanned.Start.Tenant()] != nil {
		next := keyspace.TenantSpan(e.unscanned.Start.Tenant()).End
		if (keyspace.Span{Start: next, End: e.unscanned.End}).IsEmpty() {
			next = nil
		}
		e.addPage(nil, next)
	}
	if e.unscanned == nil || e.scan != nil {
		return
	}
	e.scan = &expiryScan{span: *e.unscanned, since: e.completeUntil, until: e.horizon, maxKeyBytes: maxBytes / 8}
	read := r.newRead(&Call{Request: &wire.Request{Operation: wire.Operation_OPERATION_SCAN}, Respond: e.scan.recordResponse}, hlc.Max)
	read.expiryScan = e.scan
	r.host.StartRead(read)
}

// isKnownObsolete reads only memory. It keeps deleted tenants, and the keys whose TTL is often renewed, from using up maxExpiryRate.
func (r *Replica) isKnownObsolete(expiry mvcc.Expiry) bool {
	version, isCached := r.host.Cache().findVersion(r.leader.evaluator.cacheOwner, expiry.Key.Tenant(), expiry.Key.UserKey(), hlc.Max)
	// safeguard: E1-fenced-tenant
	return r.fences[expiry.Key.Tenant()] != nil || (isCached && version.Timestamp > expiry.Version && (version.Deleted || version.ExpiresAt == 0 || version.ExpiresAt > expiry.ExpiresAt))
}

// continueExpiryBatch queues the deletes as a write, so they wait for the ceiling, a split or a merge like any other.
func (r *Replica) continueExpiryBatch(due hlc.Timestamp) {
	e := r.leader.expirer
	if e.batch == nil && e.getNext() <= due && r.now() >= e.nextBatchAt {
		if expiries := slices.DeleteFunc(e.takeDue(due, maxExpiryBatchBytes), r.isKnownObsolete); len(expiries) > 0 {
			latest := expiries[len(expiries)-1].ExpiresAt
			slices.SortStableFunc(expiries, func(a, b mvcc.Expiry) int { return bytes.Compare(a.Key, b.Key) })
			expiries = slices.CompactFunc(expiries, func(a, b mvcc.Expiry) bool { return bytes.Equal(a.Key, b.Key) })
			e.batch = &expiryBatch{expiries: expiries, latest: latest, startAt: e.budget.reserveDeletes(len(expiries), r.now())}
		}
		if e.getNext() > due {
			e.nextBatchAt = r.now() + expiryInterval
		}
	}
	if batch := e.batch; batch != nil && !batch.isSubmitted && r.now() >= batch.startAt {
		batch.isSubmitted, r.leader.writes = true, append(r.leader.writes, r.newExpiryCall(batch))
	}
}

func (r *Replica) newExpiryCall(batch *expiryBatch) *Call {
	first := batch.expiries[0].Key
	return &Call{
		Request: &wire.Request{
			Operation: wire.Operation_OPERATION_DELETE, ShardId: r.state.Shard.ShardId, TenantId: uint64(first.Tenant()), Key: first.UserKey(), After: uint64(batch.latest - 1),
		},
		Deadline: r.now() + wire.DefaultTimeout, Respond: batch.recordResponse, expiries: batch,
	}
}

// deferLockedExpiry queues one expiry of batch for the locks on its key. Without an expirer, the next one's scan finds the key.
func (r *Replica) deferLockedExpiry(batch *expiryBatch, expiry mvcc.Expiry) {
	if l := r.leader; l.expirer != nil {
		expiry.ExpiresAt = batch.latest // The key may stand for several versions.
		locked := &expiryBatch{expiries: []mvcc.Expiry{expiry}, latest: batch.latest, awaitsLock: true}
		l.expirer.lockedBatches, l.heldWrites = append(l.expirer.lockedBatches, locked), append(l.heldWrites, r.newExpiryCall(locked))
	}
}

// evaluateExpiries deletes the keys whose newest version is due. It skips those of another shard, which schedules them itself.
func (r *Replica) evaluateExpiries(call *Call, p *proposal, timestamp hlc.Timestamp, spaceCode wire.Code) error {
	// safeguard: E1-disk-space
	if r.delayWrite(call, spaceCode) {
		return nil
	}
	l, previousCount := r.leader, len(p.writes)
	for _, expiry := range call.expiries.expiries {
		tenant, key := expiry.Key.Tenant(), expiry.Key.UserKey()
		// safeguard: E1-fenced-tenant
		if !r.view.Span.Contains(tenant, key) || l.evaluator.findFence(tenant) != nil {
			continue
		}
		// safeguard: X2-expiry-waits
		if l.locks.isKeyLocked(tenant, key) {
			r.deferLockedExpiry(call.expiries, expiry)
			continue
		}
		expiresAt, err := l.evaluator.findCurrentExpiry(tenant, key)
		if err != nil {
			return err
		}
		// An addition keeps the expiry, so the version need not be the scheduled one.
		// safeguard: E1-version-condition
		if expiresAt == 0 || expiresAt > call.expiries.latest {
			continue
		}
		if group := r.trackGroup(tenant, key, timestamp, false); group != nil {
			byteCount, err := l.evaluator.measureKey(tenant, key)
			if err != nil {
				return err
			}
			l.groups.recordGrowth(groupGrowth{group, -int64(byteCount), timestamp})
		}
		write := newPendingWrite(wire.Operation_OPERATION_DELETE, tenant, key, nil, timestamp)
		write.mutation.ExpiresAt = uint64(expiresAt)
		l.addStep(p, write)
	}
	if len(p.writes) == previousCount {
		call.Finish(&wire.Response{})
	} else {
		p.addResult(call, &wire.Response{})
	}
	return nil
}

// findCurrentExpiry returns the expiry of key's value, pending or applied, or 0 if it has no value or no expiry.
func (e *evaluator) findCurrentExpiry(tenant keyspace.TenantID, key []byte) (expiresAt hlc.Timestamp, err error) {
	version, _, isFound := e.findRecentVersion(tenant, key)
	if !isFound {
		version, _, isFound, err = e.host.Reader().GetBounded(tenant, key, hlc.Max, 1)
	}
	if !isFound || version.Deleted {
		return 0, err
	}
	return version.ExpiresAt, err
}
