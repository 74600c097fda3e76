package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/admission"
)

// garbagePercent lets the heap grow to five times its live size between collections. The soft
// memory limit takes over when that would exceed the budget.
const garbagePercent = 400

// getReserve returns the part of the budget for what neither share counts: the executable, and the
// blocks that malloc keeps after unflushed memtables have displaced them from the cache.
func getReserve(budget ByteSize) ByteSize {
	const executableBytes, maxReserve = 32 * mebibyte, 256 * mebibyte
	mallocBytes := max(budget-maxReserve, 0) / 4
	return min(max(mallocBytes, min(budget/8, executableBytes)), maxReserve)
}

// getEngineShare returns the part of the budget for the engine's block cache and memtables.
func getEngineShare(budget ByteSize) ByteSize {
	return (budget-getReserve(budget))/2 - getCacheSupplement(budget)
}

// getCacheSupplement returns what the engine's half of the budget cedes to the cache of newest versions, where a byte saves
// more CPU than in the block cache (journal/decisions/newest-version-cache.md).
func getCacheSupplement(budget ByteSize) ByteSize {
	const minEngineShare = 96 * mebibyte
	return min(max((budget-getReserve(budget))/2-minEngineShare, 0), budget/8)
}

// getCacheShare returns the part of the budget for the cache of newest versions, which is on the Go heap.
func getCacheShare(budget ByteSize) ByteSize { return budget/8 + getCacheSupplement(budget) }

// getRequestShare returns the part of the budget for requests in progress. It always fits a few of the largest.
func getRequestShare(budget ByteSize) ByteSize { return max(budget/8, 32<<20) }

// getTransferShare returns the capacity of the node's admission.Account.
func getTransferShare(budget ByteSize) int64 { return max(int64(budget/4), admission.MinCapacity) }

// newFetchLimit returns an mvcc.Options.AdmitLargeValue that lets readers fetch capacity bytes at once.
func newFetchLimit(capacity int64) func(byteCount int64) (release func()) {
	fetching := semaphore.NewWeighted(capacity)
	return func(byteCount int64) func() {
		byteCount = min(byteCount, capacity)
		_ = fetching.Acquire(context.Background(), byteCount) // It fails only with its context.
		collectIfAboveLimit()
		return func() { fetching.Release(byteCount) }
	}
}

// collectIfAboveLimit enforces the runtime's soft memory limit. A result that finds no memory is garbage, which
// no account bounds, and many threads fetch hundreds of megabytes during one concurrent collection.
func collectIfAboveLimit() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64() {
		runtime.GC()
	}
}

// configureGarbageCollector fits the Go heap into budget. GOGC and GOMEMLIMIT take precedence.
func configureGarbageCollector(budget ByteSize) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	limit := budget - getReserve(budget)
	if !isEngineOnGoHeap {
		limit -= getEngineShare(budget)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit))
	}
}
