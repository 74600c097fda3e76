package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxUsedTimestamps bounds the memory beside a stuck lock. It covers the writes of a saturated shard within the skew bound.
const maxUsedTimestamps = 1 << 15

// usedTimestamps has the timestamps of a leader's writes that a commit timestamp could still equal (X3).
type usedTimestamps struct {
	// sorted is complete above unknownUntil, from the oldest lock on.
	sorted       []hlc.Timestamp
	unknownUntil hlc.Timestamp
}

// computeLockOffset returns 0 unless request is a prepare.
func computeLockOffset(request *wire.Request) hlc.Timestamp {
	if request.Operation != wire.Operation_OPERATION_PREPARE {
		return 0
	}
	return hlc.Timestamp(request.Attempt.ComputeOffset())
}

// recordTimestamp reports whether timestamp was unused. No commit timestamp is below the oldest lock.
func (s *transactionState) recordTimestamp(timestamp hlc.Timestamp) bool {
	used := &s.usedTimestamps
	if len(s.locks.held) == 0 {
		used.sorted = nil
		return true
	}
	for oldest := hlc.Timestamp(s.locks.held[0].Timestamp); len(used.sorted) > 0 && (used.sorted[0] < oldest || len(used.sorted) >= maxUsedTimestamps); {
		used.unknownUntil, used.sorted = max(used.unknownUntil, used.sorted[0]), used.sorted[1:]
	}
	index, isUsed := slices.BinarySearch(used.sorted, timestamp)
	// safeguard: X3-unused-timestamp
	if isUsed || timestamp <= used.unknownUntil {
		return false
	}
	used.sorted = slices.Insert(used.sorted, index, timestamp)
	return true
}

// reserveCommitTimestamp reports whether no other write of the shard has commit, or will. The high-water mark has reached it.
func (s *transactionState) reserveCommitTimestamp(attemptID []byte, commit uint64) bool {
	var own *lock
	for own = range s.locks.visitAttempt(attemptID) {
		if own.Timestamp == commit || own.reservedTimestamp == commit {
			return true
		}
	}
	if own == nil {
		return true
	}
	isUnused := s.recordTimestamp(hlc.Timestamp(commit))
	if isUnused {
		own.reservedTimestamp = commit
	}
	return isUnused
}
