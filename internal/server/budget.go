package server

import (
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// memoryBudgetBytes bounds the results, the gRPC requests and the fixed cost of all calls in progress.
	memoryBudgetBytes = 256 << 20
	// smallCallMarginBytes is available beyond that to calls of at most smallBodyBytes, so that large ones do not starve them.
	smallCallMarginBytes = 64 << 20
	// callOverheadBytes is the fixed cost of one call: a goroutine, its stream and its buffers.
	callOverheadBytes = 16 << 10
)

// MemoryBudget counts the bytes that a node's HTTP and unary gRPC calls hold. The zero value is ready for concurrent use.
type MemoryBudget struct{ usedBytes atomic.Int64 }

// reservation is one call's part of a budget. It implements kv.Reservation.
type reservation struct {
	budget    *MemoryBudget
	byteCount atomic.Int64
}

// Reserve never waits, because calls that each hold a part of their results would deadlock.
func (r *reservation) Reserve(byteCount int64) error {
	limit := int64(memoryBudgetBytes)
	if r.byteCount.Add(byteCount) <= smallBodyBytes {
		limit += smallCallMarginBytes
	}
	if r.budget.usedBytes.Add(byteCount) <= limit {
		return nil
	}
	r.byteCount.Add(-byteCount)
	r.budget.usedBytes.Add(-byteCount)
	return wire.Errorf(wire.Code_CODE_OVERLOADED,
		"no memory for %d more bytes; the limit for all requests and responses in progress on this node is %d", byteCount, limit)
}

func (r *reservation) release() { r.budget.usedBytes.Add(-r.byteCount.Swap(0)) }
