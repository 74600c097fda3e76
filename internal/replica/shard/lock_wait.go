package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// recoveryDelay is the age at which a leader asks what has become of a record, and the time between two such attempts.
const recoveryDelay = 200 * time.Millisecond

// transactionState is a leader's part in transactions. All of it is empty on a shard without any.
type transactionState struct {
	locks lockTable
	// lockedReads have their timestamps, and wait for a resolution to be applied.
	lockedReads    []Read
	attempts       attemptTable
	usedTimestamps usedTimestamps
	// scannedUntil is the timestamp of the last current scan that has met a lock (T14).
	scannedUntil hlc.Timestamp
}

func (s *transactionState) hasTransactions() bool {
	return !s.locks.isEmpty() || len(s.lockedReads)+len(s.attempts.byID) > 0
}

// loadRecords requires that no proposal with a record is unapplied. Their coordinators may be gone, so their recovery is due at once.
func (r *Replica) loadRecords() {
	l := r.leader
	var waiting []*Call
	for _, claim := range l.locks.claims {
		waiting = append(waiting, claim.call)
	}
	l.writes, l.locks, l.usedTimestamps = append(waiting, l.writes...), lockTable{}, usedTimestamps{unknownUntil: l.HighWater}
	for _, record := range r.listRecords() {
		l.locks.addRecord(record, 0)
	}
}

// makeClaim returns the keys that call needs in this shard, or nil if it passes all locks.
func (r *Replica) makeClaim(call *Call) *lock {
	request := call.Request
	// A call that takes no lock cannot make a claim wait longer.
	claim := &lock{TransactionRecord: &wire.TransactionRecord{TenantId: request.TenantId}, call: call, passesClaims: true}
	steps := request.Steps
	switch {
	case request.Operation == wire.Operation_OPERATION_FENCE:
		// safeguard: X6-fence-waits
		claim.isFence = true
	case request.Operation == wire.Operation_OPERATION_PREPARE:
		claim.isPrepare, claim.passesClaims = true, false
		steps, claim.Ranges = r.selectPart(call)
	case !request.IsWrite() || (call.expiries != nil && !call.expiries.awaitsLock):
		return nil
	case len(steps)+len(request.Ranges) == 0:
		claim.Writes = []*wire.LockedWrite{{Key: request.Key}}
	default:
		claim.Ranges = request.Ranges
	}
	for _, step := range steps {
		if step.IsWrite() {
			claim.Writes = append(claim.Writes, &wire.LockedWrite{Key: step.Key})
		} else {
			claim.ReadKeys = append(claim.ReadKeys, step.Key)
		}
	}
	return claim
}

// awaitLocks reports whether call conflicts with a lock or an earlier claim, and has then queued or refused it (X2).
func (r *Replica) awaitLocks(call *Call) bool {
	locks := &r.leader.locks
	// safeguard: X2-write-waits
	if locks.isEmpty() || call.isGranted {
		return false
	}
	claim := r.makeClaim(call)
	if claim == nil {
		return false
	}
	if claim.isPrepare {
		// A claim that waits for this attempt would otherwise block its second prepare in this shard.
		for range locks.visitAttempt(call.Request.Attempt.Id) {
			claim.passesClaims = true
		}
	}
	claim.position = locks.lastPosition + 1
	if !locks.updateBlocker(claim) {
		return false
	}
	if call.Request.Attempt.GetIsOutOfOrder() {
		call.Finish(&wire.Response{Code: wire.Code_CODE_LOCKED})
		return true
	}
	locks.addClaim(claim)
	if claim.isPrepare && call.lockedUntil == 0 {
		// In a long queue, each lock would otherwise go to an attempt that has no time left to use it.
		// safeguard: X2-half-of-the-time
		call.lockedUntil = r.now() + (call.Deadline-r.now())/2
	}
	return true
}

// grantClaims evaluates the calls that have become free of conflicts, in order, until p is full.
func (r *Replica) grantClaims(p *proposal, spaceCode wire.Code) {
	locks := &r.leader.locks
	if !locks.hasReleased {
		return
	}
	defer locks.compactClaims()
	for _, claim := range locks.claims {
		if p.isFull() {
			return
		}
		if claim.isBehind(claim.blocker) && claim.isStalled == claim.blocker.isStalled {
			continue
		}
		if !locks.updateBlocker(claim) {
			locks.release(claim)
			claim.call.isGranted = true
			r.addCall(claim.call, p, spaceCode)
			claim.call.isGranted = false
		}
	}
	locks.hasReleased = false
}

// isKeyLocked reports whether a lock excludes a write to key.
func (t *lockTable) isKeyLocked(tenant keyspace.TenantID, key []byte) bool {
	return len(t.held) > 0 && t.findBlocker(&lock{TransactionRecord: &wire.TransactionRecord{TenantId: uint64(tenant), Writes: []*wire.LockedWrite{{Key: key}}}}) != nil
}

// awaitResolution reports whether a lock may change the result of read, which then waits (X4).
func (l *leadership) awaitResolution(read Read) bool {
	// safeguard: X4-read-waits
	isBlocked := l != nil && l.locks.blocksRead(read)
	if isBlocked {
		l.lockedReads = append(l.lockedReads, read)
	}
	return isBlocked
}

func (r *Replica) retryLockedReads() {
	reads := r.leader.lockedReads
	r.leader.lockedReads = nil
	for _, read := range reads {
		r.startRead(read)
	}
}

// removeLockedCalls deletes the waiting calls that remove selects.
func (l *leadership) removeLockedCalls(remove func(*Call) bool) {
	l.locks.removeClaims(remove)
	l.lockedReads = slices.DeleteFunc(l.lockedReads, func(read Read) bool { return remove(read.Call) })
}

// tickTransactions ends the waits and attempts that are due, and starts the recovery of old records.
func (r *Replica) tickTransactions() {
	l, now := r.leader, r.now()
	l.removeFinishedRangeChecks()
	if !l.hasTransactions() {
		return
	}
	l.removeLockedCalls(func(call *Call) bool {
		switch {
		case call.lockedUntil != 0 && call.lockedUntil <= now:
			refusal := wire.Refusef(wire.Code_CODE_OVERLOADED,
				"other transactions held locks on the keys in shard %d for half of the timeout; the keys are too busy, or a shard of those is unavailable", r.view.Shard)
			refusal.IsLockTimeout = true
			call.Finish(refusal)
		case call.Deadline <= now:
			call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE,
				"a transaction held a lock on the request's keys in shard %d until the deadline; another of its shards may be unavailable", r.view.Shard))
		}
		return call.isFinished
	})
	l.attempts.removeExpired(now)
	for _, held := range l.locks.held {
		isRunning := l.attempts.isRunning(held.AttemptId)
		switch {
		// A decision that is only proposed may still be lost.
		// safeguard: X5-recover-applied-records
		case r.records[held.Timestamp] == nil:
		case held.isRecovering.Load():
			if now >= held.recoverAt {
				l.locks.hasReleased = l.locks.hasReleased || (!held.isStalled && len(l.locks.claims) > 0)
				held.isStalled, held.recoverAt = true, now+recoveryDelay
			}
		case now >= held.recoverAt && !held.isResolved && !isRunning && l.isServing():
			held.isRecovering.Store(true)
			held.recoverAt = now + recoveryDelay
			r.host.RecoverTransaction(held.TransactionRecord, func() { held.isRecovering.Store(false) })
		}
	}
}
