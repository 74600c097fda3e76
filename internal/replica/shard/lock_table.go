package shard

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// lockTable indexes a leader's transaction records, from their proposal until their resolution is applied.
// A call that waits for a lock claims its keys too, so that later prepares queue behind it.
type lockTable struct {
	// held is in log order, and claims in the order of arrival.
	held, claims []*lock
	// These index both: all of their keys, their written keys, their ranges, and the claims of fences.
	byKey          map[heldKey][]keyLock
	writes, ranges rangeIndex[*lock]
	fences         []*lock
	// byteCount measures held.
	byteCount int
	// lastPosition is that of the newest claim. hasReleased is set from a release until each claim has been examined.
	lastPosition uint64
	hasReleased  bool
}

// lock is a record, or the claim of a waiting call.
type lock struct {
	*wire.TransactionRecord
	// call is nil unless this is a claim. A fence claims its whole tenant.
	call               *Call
	isFence, isPrepare bool
	// A claim waits for the held locks, and for the claims with a lower position unless passesClaims is set. blocker is one of those.
	position     uint64
	passesClaims bool
	blocker      *lock
	// isStalled is set on a record whose primary shard has not answered, and on the claims that wait for one. Those block no other claim.
	isStalled bool
	// writeNodes and rangeNodes are the lock's entries in the table's indexes.
	writeNodes, rangeNodes []*rangeNode[*lock]
	// reservedTimestamp is the commit timestamp that this leader has admitted for the attempt, or 0.
	reservedTimestamp uint64
	// isResolved is set once the resolution is proposed, or the claim has ended. Writes then pass the lock, but reads do not.
	isResolved bool
	// recoverAt is on the monotonic clock. During a recovery, it is when the record stalls. Any task may clear isRecovering.
	recoverAt    time.Duration
	isRecovering atomic.Bool
}

type keyLock struct {
	*lock
	isWrite bool
}

func compareLockedKey(write *wire.LockedWrite, key []byte) int { return bytes.Compare(write.Key, key) }

// visitKeys yields each key, and whether it is written.
func (l *lock) visitKeys() iter.Seq2[heldKey, bool] {
	return func(yield func(heldKey, bool) bool) {
		tenant := l.Tenant()
		for _, write := range l.Writes {
			if !yield(heldKey{tenant, hashKey(tenant, write.Key)}, true) {
				return
			}
		}
		for _, key := range l.ReadKeys {
			if !yield(heldKey{tenant, hashKey(tenant, key)}, false) {
				return
			}
		}
	}
}

func (t *lockTable) isEmpty() bool { return len(t.held)+len(t.claims) == 0 }

func (t *lockTable) addRecord(record *wire.TransactionRecord, recoverAt time.Duration) {
	added := &lock{TransactionRecord: record, recoverAt: recoverAt}
	t.held, t.byteCount = append(t.held, added), t.byteCount+record.SizeVT()
	t.addToIndex(added)
}

func (t *lockTable) addClaim(claim *lock) {
	t.claims, t.lastPosition = append(t.claims, claim), claim.position
	t.addToIndex(claim)
}

func (t *lockTable) addToIndex(added *lock) {
	if t.byKey == nil {
		t.byKey = map[heldKey][]keyLock{}
	}
	for key, isWrite := range added.visitKeys() {
		t.byKey[key] = append(t.byKey[key], keyLock{added, isWrite})
	}
	for _, write := range added.Writes {
		added.writeNodes = append(added.writeNodes, t.writes.add(makeIndexedKey(added.TenantId, write.Key), added))
	}
	if added.IsLock() {
		for _, keys := range added.Ranges {
			added.rangeNodes = append(added.rangeNodes, t.ranges.add(makeIndexedRange(added.TenantId, keys), added))
		}
	}
	if added.isFence {
		t.fences = append(t.fences, added)
	}
}

func (t *lockTable) removeFromIndex(removed *lock) {
	for key := range removed.visitKeys() {
		if t.byKey[key] = slices.DeleteFunc(t.byKey[key], func(entry keyLock) bool { return entry.lock == removed }); len(t.byKey[key]) == 0 {
			delete(t.byKey, key)
		}
	}
	t.writes.remove(removed.writeNodes)
	t.ranges.remove(removed.rangeNodes)
	t.fences = slices.DeleteFunc(t.fences, func(other *lock) bool { return other == removed })
}

// release lets the claims that wait for a lock or a claim proceed.
func (t *lockTable) release(released *lock) {
	released.isResolved, released.blocker, t.hasReleased = true, nil, len(t.claims) > 0
	if released.call != nil {
		t.removeFromIndex(released)
	}
}

// removeRecord does nothing if a split has replaced the table since the record's resolution was applied.
func (t *lockTable) removeRecord(timestamp uint64) {
	if index := slices.IndexFunc(t.held, func(held *lock) bool { return held.Timestamp == timestamp }); index >= 0 {
		removed := t.held[index]
		t.held, t.byteCount = slices.Delete(t.held, index, index+1), t.byteCount-removed.SizeVT()
		t.removeFromIndex(removed)
	}
}

// removeClaims ends the claims whose calls remove selects.
func (t *lockTable) removeClaims(remove func(*Call) bool) {
	for _, claim := range t.claims {
		if remove(claim.call) {
			t.release(claim)
		}
	}
	t.compactClaims()
}

func (t *lockTable) compactClaims() {
	t.claims = slices.DeleteFunc(t.claims, func(claim *lock) bool { return claim.isResolved })
}

// visitAttempt yields the locks and the decision of an attempt, except those that are resolved.
func (t *lockTable) visitAttempt(id []byte) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		for _, held := range t.held {
			if !held.isResolved && bytes.Equal(held.AttemptId, id) && !yield(held) {
				return
			}
		}
	}
}

// findDecision returns nil unless the attempt is committed and may have locks.
func (t *lockTable) findDecision(attemptID []byte) *lock {
	for held := range t.visitAttempt(attemptID) {
		if !held.IsLock() {
			return held
		}
	}
	return nil
}

// isBehind reports whether the claim l yields to other, if their keys conflict.
func (l *lock) isBehind(other *lock) bool {
	switch {
	case other.TenantId != l.TenantId || !other.IsLock() || other.isResolved:
		return false
	case other.call == nil:
		return true
	// safeguard: X2-stalled-claim
	case l.passesClaims || other.isStalled:
		return false
	}
	return other.position < l.position
}

// updateBlocker reports whether claim must wait.
func (t *lockTable) updateBlocker(claim *lock) bool {
	if claim.blocker = t.findBlocker(claim); claim.blocker == nil {
		return false
	}
	claim.isStalled = claim.blocker.isStalled
	return true
}

// findBlocker returns a lock or a claim that claim must wait for, or nil. It prefers late ones, so that a release wakes few claims.
func (t *lockTable) findBlocker(claim *lock) *lock {
	isActive := claim.isBehind
	for key, isWrite := range claim.visitKeys() {
		for _, other := range slices.Backward(t.byKey[key]) {
			if (isWrite || other.isWrite) && isActive(other.lock) {
				return other.lock
			}
		}
	}
	for _, write := range claim.Writes {
		for other := range t.ranges.visitOverlapping(makeIndexedKey(claim.TenantId, write.Key)) {
			// safeguard: X2-range-lock
			if isActive(other) {
				return other
			}
		}
	}
	for _, keys := range claim.Ranges {
		for other := range t.writes.visitOverlapping(makeIndexedRange(claim.TenantId, keys)) {
			if isActive(other) {
				return other
			}
		}
	}
	candidates := t.fences
	if claim.isFence {
		candidates = slices.Concat(t.held, t.claims)
	}
	for _, other := range slices.Backward(candidates) {
		if isActive(other) {
			return other
		}
	}
	return nil
}

// blocksRead reports whether a record may change the result of read.
func (t *lockTable) blocksRead(read Read) bool {
	if len(t.held) == 0 {
		return false
	}
	if call := read.Call; call.Request.Operation == wire.Operation_OPERATION_GET {
		return slices.ContainsFunc(t.byKey[makeHeldKey(call, call.Request.Key)], func(entry keyLock) bool {
			return entry.call == nil && read.dependsOn(entry.TransactionRecord)
		})
	}
	return slices.ContainsFunc(t.held, func(held *lock) bool { return read.dependsOn(held.TransactionRecord) })
}

// hasWriteLocks reports whether a transaction may still commit in tenant below the high-water mark.
func (t *lockTable) hasWriteLocks(tenant keyspace.TenantID) bool {
	return slices.ContainsFunc(t.held, func(held *lock) bool { return held.Tenant() == tenant && len(held.Writes) > 0 })
}

// limitResolved lowers timestamp below the locks that may still become versions in span.
func (t *lockTable) limitResolved(timestamp hlc.Timestamp, span keyspace.Span) hlc.Timestamp {
	for _, held := range t.held {
		if held.Timestamp <= uint64(timestamp) && held.HasWriteIn(span) {
			timestamp = hlc.Timestamp(held.Timestamp - 1)
		}
	}
	return timestamp
}

// measureWrites returns the most that the unresolved locks can add to the key group at start.
func (t *lockTable) measureWrites(start keyspace.Key) (byteCount int64) {
	for _, held := range t.held {
		if held.isResolved {
			continue
		}
		for _, write := range wire.SelectKeys(held.Tenant(), held.Writes, (*wire.LockedWrite).GetKey, keyspace.GroupSpan(start)) {
			byteCount += int64(measureWrite(getOperation(write), write.Key, write.Value))
		}
	}
	return byteCount
}
