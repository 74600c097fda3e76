package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A refused shard waits for as long as it has been refused, within these bounds.
	minSpaceRetryDelay, maxSpaceRetryDelay = time.Second, 20 * time.Second
	// transientShortageTimeout exceeds the time for which the allocator counts recent entries twice.
	transientShortageTimeout = 2 * time.Second
	// snapshotRequestDelay is how long a replica that its majority does not need waits for the space of its backlog.
	snapshotRequestDelay = 15 * time.Second
	// shortageTimeout exceeds the time for which a transfer runs until it is refused.
	shortageTimeout = 5 * time.Minute
)

// refusal describes an append or a snapshot that this node has dropped.
type refusal struct {
	shard  *wire.Descriptor
	sender keyspace.NodeID
	// lastIndex is the end of the replica's log, or 0 for a snapshot.
	lastIndex                  uint64
	isNeeded, isFull, isPruned bool
}

// shortage is a series of refusals of one shard, without progress between them.
type shortage struct {
	// refusal is the one that began the last attempt, with the last lastIndex that was not 0.
	refusal
	// The delays between attempts grow from backoffStartedAt on.
	firstAt, backoffStartedAt, retryAt time.Duration
	// hasRefusedSnapshot refers to the last attempt.
	hasRefusedSnapshot bool
	// receivingUntil is in the future while a snapshot is being staged.
	receivingUntil time.Duration
}

// hasImproved reports whether something may fit now that did not at the last attempt.
func (s shortage) hasImproved(isNeeded, isFull bool) bool {
	return (isNeeded && !s.isNeeded) || (s.isFull && !isFull)
}

func (s shortage) isAttemptDue(now time.Duration, isNeeded, isFull bool) bool {
	return now >= s.retryAt || s.hasImproved(isNeeded, isFull)
}

// needsSnapshot reports whether the replica should give up on its backlog. A snapshot lacks the values that have been removed since.
func (s shortage) needsSnapshot(now time.Duration) bool {
	return s.isPruned || now-s.firstAt >= snapshotRequestDelay || (s.isNeeded && now-s.firstAt >= transientShortageTimeout)
}

// needsPruning reports whether the shard has been refused for long and until now, and no snapshot is being staged, which pruning would abort.
func (s shortage) needsPruning(now time.Duration) bool {
	return s.shard.ID() != keyspace.CatalogShard && now-s.firstAt >= snapshotRequestDelay && now < s.retryAt+transientShortageTimeout && now >= s.receivingUntil
}

// shortageTable is safe for concurrent use.
type shortageTable struct {
	mutex     sync.Mutex
	shortages map[keyspace.ShardID]shortage
}

// recordRefusal returns the shard's shortage, and whether refused begins an attempt.
func (t *shortageTable) recordRefusal(refused refusal, now time.Duration) (current shortage, isNewAttempt bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, isFound := t.shortages[refused.shard.ID()]
	if hasProgressed := current.lastIndex != 0 && refused.lastIndex > current.lastIndex; !isFound || hasProgressed {
		current = shortage{firstAt: now, backoffStartedAt: now}
	}
	lastIndex := cmp.Or(refused.lastIndex, current.lastIndex)
	if isNewAttempt = current.isAttemptDue(now, refused.isNeeded, refused.isFull); isNewAttempt {
		if current.hasImproved(refused.isNeeded, refused.isFull) {
			current.backoffStartedAt = now
		}
		current.refusal, current.hasRefusedSnapshot = refused, false
		current.retryAt = now + min(max(now-current.backoffStartedAt, minSpaceRetryDelay), maxSpaceRetryDelay)
	}
	if current.lastIndex = lastIndex; refused.lastIndex == 0 {
		current.hasRefusedSnapshot, current.receivingUntil = true, 0
	}
	t.shortages[refused.shard.ID()] = current
	return current, isNewAttempt
}

// recordTransfer notes that a part of the shard's snapshot has fit.
func (t *shortageTable) recordTransfer(id keyspace.ShardID, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current, isFound := t.shortages[id]; isFound {
		current.receivingUntil = now + transferIdleTimeout
		t.shortages[id] = current
	}
}

func (t *shortageTable) findShortage(id keyspace.ShardID) (current shortage, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, isFound = t.shortages[id]
	return current, isFound
}

// listShortages returns their shards in ascending order.
func (t *shortageTable) listShortages() []keyspace.ShardID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(maps.Keys(t.shortages))
}

// removeEndedShortages drops the shortages whose retry was not refused, and that of installed, which may be 0.
func (t *shortageTable) removeEndedShortages(installed keyspace.ShardID, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.shortages, func(id keyspace.ShardID, current shortage) bool {
		return id == installed || now > current.retryAt+shortageTimeout
	})
}
