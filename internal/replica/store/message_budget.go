package store

import "github.com/driftproof/driftproof/internal/base/keyspace"

// maxCycleEntryBytes bounds the entries that a worker receives in one cycle; the message that crosses it still fits.
const maxCycleEntryBytes = 2 << 20

// maxCycleBatchBytes bounds the writes that a worker applies in one cycle; those of the replica that crosses it still fit.
const maxCycleBatchBytes = 2 * maxCycleEntryBytes

// messageBudget spreads a backlog of Raft entries over several cycles. Replicas that catch up would otherwise hold up
// requests, and make batches so large that each seals a memtable. The messages of one shard stay in order.
type messageBudget struct {
	// freeBytes is negative once the cycle has used its budget, and 0 if it has none.
	freeBytes int
	deferred  []envelope
	// deferredShards holds the shards of deferred.
	deferredShards map[keyspace.ShardID]bool
}

// beginCycle returns the deferred messages, which the caller passes to admit before any newer one. A cycle calls it with takesEntries at most once.
func (b *messageBudget) beginCycle(takesEntries bool) (deferred []envelope) {
	if b.freeBytes = 0; takesEntries {
		deferred, b.deferred, b.freeBytes = b.deferred, nil, maxCycleEntryBytes
		clear(b.deferredShards)
	}
	return deferred
}

// admit reports whether received belongs to this cycle, and otherwise defers it.
func (b *messageBudget) admit(received envelope) bool {
	switch {
	case b.deferredShards[received.shard]:
	case len(received.message.Raft.GetEntries()) == 0:
		return true
	case b.freeBytes > 0:
		b.freeBytes -= estimateMessageBytes(received.message)
		return true
	case b.deferredShards == nil:
		b.deferredShards = map[keyspace.ShardID]bool{}
	}
	b.deferred, b.deferredShards[received.shard] = append(b.deferred, received), true
	return false
}

func (b *messageBudget) hasDeferred() bool { return len(b.deferred) > 0 }

// isExhausted reports whether a backlog remains, for which the next cycle should not wait.
func (b *messageBudget) isExhausted() bool { return b.freeBytes < 0 && b.hasDeferred() }
