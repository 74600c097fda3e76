package shard

// A bulk write is independent writes that share a request, a request ID and a timestamp. Each version has that ID, and
// all attempts have one first_attempt, so the versions alone show which writes an earlier attempt has applied, in
// whichever shard the key was then (T11). A version that has failed to match never matches again. Nothing needs a retry record.

import (
	"cmp"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// lastWriter spares an import the search for other writes of each key, while the shard has had none at all.
type lastWriter struct {
	// importID is that of the last stamped write, or 0. Only that import has versions in (othersHighWater, highWater], and none is above highWater.
	importID                   uint64
	othersHighWater, highWater hlc.Timestamp
}

func (w *lastWriter) recordWrite(importID uint64, timestamp hlc.Timestamp) {
	if importID != w.importID {
		w.importID, w.othersHighWater = importID, w.highWater
	}
	w.highWater = timestamp
}

// isOnlyImportAbove reports whether the last write belongs to an import, and every version above since to the same one.
func (w *lastWriter) isOnlyImportAbove(since hlc.Timestamp) bool {
	return w.importID != 0 && w.othersHighWater <= since
}

// evaluateBulkWrite takes the steps up to the first that lies in another shard or in a full key group.
func (r *Replica) evaluateBulkWrite(call *Call, p *proposal, timestamp hlc.Timestamp) error {
	l, request, tenant := r.leader, call.Request, call.tenant()
	// safeguard: I1-fence
	if request.SkipsChangedKeys && request.FirstAttempt < r.findRollbackFence(request.TenantId, p) {
		p.addResult(call, wire.Refusef(wire.Code_CODE_CONDITION_FAILED,
			"a rollback of tenant ID %d that started at timestamp %d has been ended, by its failure or by a later one", tenant, request.FirstAttempt))
		return nil
	}
	response, since := &wire.Response{Timestamp: uint64(timestamp)}, hlc.Timestamp(cmp.Or(request.Since, request.FirstAttempt))
	var skippedKeys [][]byte
	mayBeWritten := !l.evaluator.lastWriter.isOnlyImportAbove(since)
	for index, step := range request.Steps[:cmp.Or(call.MaxStepCount, len(request.Steps))] {
		if !r.view.Span.Contains(tenant, step.Key) {
			response.Route = r.makeRoute()
			break
		}
		// safeguard: bulk-write-duplicates
		_, isApplied, err := l.evaluator.findEarlierAttempt(call, step.Key)
		// safeguard: I1-concurrent-writes
		if err == nil && !isApplied && mayBeWritten && (request.SkipsChangedKeys || request.KeepsLaterWrites) {
			isApplied, err = l.evaluator.hasClientWriteAbove(tenant, step.Key, since)
			if isApplied && request.KeepsLaterWrites {
				response.SkippedIndexes, response.SkippedAt = append(response.SkippedIndexes, uint32(index)), uint64(timestamp)
				skippedKeys = append(skippedKeys, step.Key)
			}
		}
		var refusal *wire.Response
		if err == nil && !isApplied {
			// safeguard: bulk-write-condition
			refusal, err = l.evaluator.checkCondition(tenant, step.Key, step.Condition, step.ExpectedTimestamp)
		}
		if err != nil {
			return err
		}
		if !isApplied && refusal == nil {
			growth, groupRefusal, err := r.checkGroup(call, request.Steps[index:index+1], index, timestamp)
			if err != nil {
				return err
			}
			if groupRefusal != nil {
				if index == 0 {
					response = groupRefusal
				}
				break
			}
			write := newPendingWrite(step.Operation, tenant, step.Key, step.Value, timestamp)
			write.mutation.RequestId, write.mutation.ExpiresAt = request.RequestId, r.computeExpiry(step.Expiry, timestamp)
			l.addStep(p, write)
			l.groups.recordGrowth(growth)
		}
		if response.ItemCount++; refusal != nil {
			response.UnmatchedCount++
		}
	}
	if !request.IsFirstAttempt {
		l.evaluator.retryHighWater = timestamp
	}
	r.updateImportHold(call, skippedKeys)
	p.addResult(call, response)
	return nil
}

// hasClientWriteAbove reports whether key has a pending or applied version above since, other than the tombstone of an expiry.
// It assumes one if a sweep may have removed it, so a true result never changes.
func (e *evaluator) hasClientWriteAbove(tenant keyspace.TenantID, key []byte, since hlc.Timestamp) (bool, error) {
	if since < hlc.Timestamp(e.state.Watermark) {
		return true, nil
	}
	for write := range e.pending.visitWrites(tenant, key) {
		mutation := &write.mutation
		isExpiry := mutation.Kind == wire.MutationKind_MUTATION_KIND_DELETE && mutation.ExpiresAt != 0
		if mutation.StoresVersion() && !isExpiry && hlc.Timestamp(mutation.Timestamp) > since {
			return true, nil
		}
	}
	return e.host.Reader().HasClientWriteAbove(tenant, key, since)
}
