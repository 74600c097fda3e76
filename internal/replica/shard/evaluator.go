package shard

import (
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// evaluator judges conditions and retries against the applied data and the leader's pending writes (T11, T12).
type evaluator struct {
	*shardData
	pending *pipeline
	// retryHighWater is at or above the timestamp of every write that was not a first attempt.
	retryHighWater hlc.Timestamp
	lastWriter     lastWriter
	cacheOwner     cacheOwner
}

// checkCondition returns a refusal if the key's newest version, pending or applied, fails the condition.
func (e *evaluator) checkCondition(tenant keyspace.TenantID, key []byte, condition wire.Condition, expected uint64) (*wire.Response, error) {
	if condition == wire.Condition_CONDITION_NONE {
		return nil, nil
	}
	current, err := e.findCurrentVersion(tenant, key)
	if err != nil {
		return nil, err
	}
	return evaluateCondition(condition, expected, current), nil
}

// evaluateCondition returns a refusal if current, which is 0 for an absent key, fails the condition.
func evaluateCondition(condition wire.Condition, expected uint64, current hlc.Timestamp) (refusal *wire.Response) {
	switch {
	case condition == wire.Condition_CONDITION_ABSENT && current != 0:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected the key to be absent, but it has version %s", current)
	case condition == wire.Condition_CONDITION_MATCH && current == 0:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected version %d, but the key is absent", expected)
	case condition == wire.Condition_CONDITION_MATCH && uint64(current) != expected:
		refusal = wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "expected version %d, but the key has version %s", expected, current)
	default:
		return nil
	}
	refusal.VersionTimestamp = uint64(current)
	return refusal
}

// findCurrentVersion returns the timestamp of key's value, or 0 if it has none.
func (e *evaluator) findCurrentVersion(tenant keyspace.TenantID, key []byte) (hlc.Timestamp, error) {
	// safeguard: T12-pending-condition
	for write := range e.pending.visitWrites(tenant, key) {
		switch write.mutation.Kind {
		case wire.MutationKind_MUTATION_KIND_PUT:
			return hlc.Timestamp(write.mutation.Timestamp), nil
		case wire.MutationKind_MUTATION_KIND_DELETE:
			return 0, nil
		case wire.MutationKind_MUTATION_KIND_REJECTED, wire.MutationKind_MUTATION_KIND_BATCH_RESULT:
		}
	}
	switch version, isCached := e.host.Cache().findVersion(e.cacheOwner, tenant, key, hlc.Max); {
	case !isCached:
		return e.host.Reader().GetTimestamp(tenant, key)
	case version.Deleted:
		return 0, nil
	default:
		return version.Timestamp, nil
	}
}

// findVersionAt is findCurrentVersion for the state at timestamp at.
func (e *evaluator) findVersionAt(tenant keyspace.TenantID, key []byte, at hlc.Timestamp) (hlc.Timestamp, error) {
	for write := range e.pending.visitWrites(tenant, key) {
		switch version := makeVersion(&write.mutation); {
		case !write.mutation.StoresVersion() || version.Timestamp > at:
		case version.Deleted:
			return 0, nil
		default:
			return version.Timestamp, nil
		}
	}
	version, _, _, err := e.host.Reader().GetBounded(tenant, key, at, 1)
	return version.Timestamp, err
}

// findVersion returns the pending or applied version that was written at timestamp, and false if it is a tombstone.
func (e *evaluator) findVersion(tenant keyspace.TenantID, key []byte, timestamp hlc.Timestamp) (mvcc.Version, bool, error) {
	for write := range e.pending.visitWrites(tenant, key) {
		if version := makeVersion(&write.mutation); version.Timestamp == timestamp {
			return version, !version.Deleted, nil
		}
	}
	return e.host.Reader().Get(tenant, key, timestamp)
}

// findFence returns tenant's fence, pending or applied, or nil.
func (e *evaluator) findFence(tenant keyspace.TenantID) *wire.Fence {
	if pending := e.pending.findPendingFence(tenant); pending != nil {
		return pending.command.Fence
	}
	return e.fences[tenant]
}
