package shard

// These are a leader's steps in a transaction that spans shards. Package transaction sends them, and describes the protocol.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRecordBytes bounds the records of a shard, which every replica has in memory. The largest transaction fits.
const maxRecordBytes = 16 << 20

// beginAttempt makes this leadership the only one that may commit the attempt (X5).
func (r *Replica) beginAttempt(call *Call) {
	l := r.leader
	timestamp, ok := l.stamper.issueTimestamp(call)
	if !ok {
		return
	}
	// Its decision would be refused, after the prepares had taken their locks and the tenant's quota.
	if call.Request.HasZeroFirstAttempt() {
		call.Finish(&wire.Response{Code: wire.Code_CODE_STALE_ATTEMPT, Timestamp: uint64(timestamp)})
		return
	}
	l.attempts.add(call)
	call.Finish(&wire.Response{Code: wire.Code_CODE_SPANS_SHARDS, Timestamp: uint64(timestamp)})
}

// evaluatePrepare locks the steps and ranges in this shard, unless their validation fails.
func (r *Replica) evaluatePrepare(call *Call, p *proposal, timestamp hlc.Timestamp, spaceCode wire.Code) error {
	l, request := r.leader, call.Request
	switch fence := l.evaluator.findFence(call.tenant()); {
	case fence != nil:
		p.addResult(call, describeFence(fence))
		return nil
	case r.state.Merge != nil: // The merge could extend a fence over the lock (X6).
		l.heldWrites = append(l.heldWrites, call)
		return nil
	case r.delayWrite(call, spaceCode):
		return nil
	case l.locks.byteCount+request.MeasurePayload() > maxRecordBytes:
		call.Finish(wire.Refusef(wire.Code_CODE_OVERLOADED, "the transactions in progress on shard %d have reached their limit of %d bytes", r.view.Shard, maxRecordBytes))
		return nil
	}
	steps, ranges := r.selectPart(call)
	writes, response, err := r.evaluatePart(call, steps, timestamp)
	if err != nil {
		return err
	}
	if response.Code == wire.Code_CODE_OK {
		if _, refusal, err := r.checkGroups(call, writes, timestamp); err != nil {
			return err
		} else if refusal != nil {
			call.Finish(refusal)
			return nil
		}
		record := makeRecord(call, timestamp)
		record.Writes, record.Ranges = writes, ranges
		for _, step := range steps {
			// safeguard: X2-read-lock
			if !step.IsWrite() {
				record.ReadKeys = append(record.ReadKeys, step.Key)
			}
		}
		r.proposeRecord(p, record)
	}
	response.Route = r.makeRoute()
	// The attempt's decision will follow in this leadership's log, so it is committed only if this entry is.
	// safeguard: X5-early-answer
	if isRunning := l.attempts.isRunning(request.Attempt.Id); isRunning && response.Code == wire.Code_CODE_OK {
		call.Finish(response)
	} else {
		p.addResult(call, response)
	}
	return nil
}

func makeRecord(call *Call, timestamp hlc.Timestamp) *wire.TransactionRecord {
	attempt := call.Request.Attempt
	return &wire.TransactionRecord{Timestamp: uint64(timestamp), TenantId: call.Request.TenantId, AttemptId: attempt.Id, PrimaryKey: attempt.PrimaryKey}
}

// proposeRecord copies record, which would keep the whole frame of its request in memory.
func (r *Replica) proposeRecord(p *proposal, record *wire.TransactionRecord) {
	record = record.CloneVT()
	p.command.Records, p.byteCount = append(p.command.Records, record), p.byteCount+record.SizeVT()
	r.leader.locks.addRecord(record, r.now()+recoveryDelay)
	r.leader.recordTimestamp(hlc.Timestamp(record.Timestamp)) // It may be the shard's first.
}

// evaluateAdmission needs no entry, because every successor starts above the high-water mark (T2, T4).
// Without a lease it takes one anyway, since a successor may have served a later scan (T14).
func (r *Replica) evaluateAdmission(call *Call, p *proposal) {
	l, request := r.leader, call.Request
	response := &wire.Response{Route: r.makeRoute(), Timestamp: uint64(l.scannedUntil)}
	// safeguard: X3-admission
	switch timestamp := hlc.Timestamp(call.Request.After); {
	case !l.stamper.acquire(call, timestamp, timestamp):
	case !l.reserveCommitTimestamp(request.Attempt.GetId(), request.After):
		call.Finish(&wire.Response{Code: wire.Code_CODE_LOCKED})
	case l.HasLease():
		call.Finish(response)
	default:
		p.addResult(call, response)
	}
}

// evaluateDecision ends the attempt, and resolves its locks in this shard. Only here are all attempts of a request ordered (T11).
func (r *Replica) evaluateDecision(call *Call, p *proposal, timestamp hlc.Timestamp) error {
	l, request, attempt := r.leader, call.Request, call.Request.Attempt
	isRunning := l.attempts.remove(string(attempt.Id))
	response, err := r.findEarlierOutcome(call, p, timestamp)
	var commit uint64
	switch {
	case err != nil:
		return err
	case response != nil:
	// A failed condition is recorded, and so ends the other attempts. No other refusal does.
	// safeguard: X1-concurrent-repeat
	case attempt.CommitTimestamp == 0 && attempt.FailedStep == nil && l.attempts.hasRequest(call):
		response = wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN, "another attempt of this transaction is still running on shard %d", r.view.Shard)
	case attempt.CommitTimestamp == 0:
		if response = (&wire.Response{}); attempt.FailedStep != nil {
			l.recordFailedCondition(p, call, timestamp, *attempt.FailedStep)
		}
		// safeguard: X5-only-running-attempt
	case !isRunning:
		response = wire.Refusef(wire.Code_CODE_UNAVAILABLE, "shard %d changed its leader or its span, or the deadline passed, before the transaction was committed", r.view.Shard)
	case !l.reserveCommitTimestamp(attempt.Id, attempt.CommitTimestamp):
		response = &wire.Response{Code: wire.Code_CODE_LOCKED}
	default:
		commit, response = attempt.CommitTimestamp, &wire.Response{Timestamp: attempt.CommitTimestamp}
		if !request.IsFirstAttempt {
			l.evaluator.retryHighWater = timestamp
		}
	}
	r.resolveLocks(call, p, commit, timestamp)
	// safeguard: X5-decision-record
	if commit != 0 && len(request.Ranges) > 0 {
		decision := makeRecord(call, timestamp)
		decision.CommitTimestamp, decision.Ranges = commit, request.Ranges
		r.proposeRecord(p, decision)
	}
	p.addResult(call, response)
	return nil
}

// resolveLocks releases the locks of call's attempt. Their writes become versions at commit, unless that is 0. timestamp is the entry's.
func (r *Replica) resolveLocks(call *Call, p *proposal, commit uint64, timestamp hlc.Timestamp) {
	l, request := r.leader, call.Request
	for held := range l.locks.visitAttempt(request.Attempt.Id) {
		if !held.IsLock() {
			continue
		}
		resolution := &wire.Resolution{RecordTimestamp: held.Timestamp}
		// A lock above the commit timestamp comes from a duplicate of a prepare, after the original's resolution.
		// safeguard: X3-late-lock
		if held.Timestamp <= commit {
			resolution.CommitTimestamp = commit
			growths, _, err := r.checkGroups(call, held.Writes, timestamp)
			if err != nil {
				r.host.Fail(err) // The entry may still be sent, so it must be complete, and the call must not be refused.
			}
			for _, growth := range growths {
				// safeguard: A3-growth-at-commit
				growth.timestamp = hlc.Timestamp(commit)
				l.groups.recordGrowth(growth)
			}
			// safeguard: X1-retry-record
			if _, isPrimary := slices.BinarySearchFunc(held.Writes, held.PrimaryKey, compareLockedKey); isPrimary {
				resolution.RequestId, resolution.ContentHash = request.RequestId, hashTransaction(request.Steps)
			}
		}
		l.proposeResolution(p, held, resolution)
	}
}

func (l *leadership) proposeResolution(p *proposal, held *lock, resolution *wire.Resolution) {
	l.locks.release(held)
	p.command.Resolutions = append(p.command.Resolutions, resolution)
	for _, write := range listResolvedWrites(held.TransactionRecord, resolution) {
		write.isLocked = true
		l.indexWrite(p, write)
	}
}

// answerDecision answers through the log, so a deposed leader cannot call a successor's attempt aborted.
func (l *leadership) answerDecision(call *Call, p *proposal) {
	id := call.Request.Attempt.Id
	if l.attempts.isRunning(id) {
		call.Finish(&wire.Response{Code: wire.Code_CODE_LOCKED})
		return
	}
	response := &wire.Response{}
	if decision := l.locks.findDecision(id); decision != nil {
		response.VersionTimestamp = decision.CommitTimestamp
	}
	// safeguard: X5-decision-through-log
	p.addResult(call, response)
}

func (l *leadership) removeDecision(call *Call, p *proposal) {
	if decision := l.locks.findDecision(call.Request.Attempt.Id); decision != nil {
		l.proposeResolution(p, decision, &wire.Resolution{RecordTimestamp: decision.Timestamp})
	}
	p.addResult(call, &wire.Response{})
}
