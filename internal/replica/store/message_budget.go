package store

import "github.com/driftproof/driftproof/internal/base/keyspace"

// maxCycleEntryBytes bounds the entries that a worker receives in one cycle; the message that crosses it still fits.
const maxCycleEntryBytes = 2 << 20

// messageBudget spreads a backlog of Raft entries over several cycles. Replicas that catch up would otherwise hold up
// requests, and make batches so large that each seals a memtable. The messages of one shard stay in order.
type messageBudget struct {
	usedBytes int
	deferred  []envelope
	// deferredShards holds the shards of deferred.
	deferredShards map[keyspace.ShardID]bool
}

// beginCycle returns the deferred messages, which the caller passes to admit before any newer one.
func (b *messageBudget) beginCycle() []envelope {
	deferred := b.deferred
	*b = messageBudget{}
	return deferred
}

// admit reports whether received belongs to this cycle, and otherwise defers it.
func (b *messageBudget) admit(received envelope) bool {
	switch {
	case b.deferredShards[received.shard]:
	case len(received.message.Raft.GetEntries()) == 0:
		return true
	case b.usedBytes < maxCycleEntryBytes:
		b.usedBytes += estimateMessageBytes(received.message)
		return true
	case b.deferredShards == nil:
		b.deferredShards = map[keyspace.ShardID]bool{}
	}
	b.deferred, b.deferredShards[received.shard] = append(b.deferred, received), true
	return false
}

func (b *messageBudget) hasDeferred() bool { return len(b.deferred) > 0 }
