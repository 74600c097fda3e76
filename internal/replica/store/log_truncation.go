package store

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	defaultLogKeepBytes = 16 << 20
	// logRetainFactor times keepBytes is the log size up to which slow followers block truncation.
	logRetainFactor = 64
	// That size is at most 1/logSpaceDivisor of the space for optional work.
	logSpaceDivisor = 4
	// While a peer is awaited, a log of that size loses 1/logExcessDivisor of it.
	logExcessDivisor = 8
	// A replica whose entries are gone needs a copy of its shard, so the log that is worth keeping grows with the data.
	// It is 1/keepDivisor of that, up to half of what slow followers can hold. See journal/measurements/fleet-peak.md.
	keepDivisor = 32
	// probeTimeout is the time in which leaders find the last entries of a peer that has returned.
	probeTimeout = 5 * time.Second
	// maxBlockedCount truncations in a row that were blocked cause a flush of the engine.
	maxBlockedCount = int64(10 * time.Second / maintenanceInterval)
)

// logTruncator removes the log entries that the engine has flushed and that no live follower needs.
type logTruncator struct {
	log       *raftlog.Log
	engine    *mvcc.Engine
	registry  *registry
	getPeers  func() *lease.View
	space     *diskspace.Allocator
	keepBytes int64
	// retention is Config.LogRetention.
	retention time.Duration
	// dataBytes is the engine's size at the last call of scheduleTruncation.
	dataBytes atomic.Int64
	// awaitsPeer keeps the whole log. It is set until awaitedUntil, which belongs to observePeers.
	awaitsPeer   atomic.Bool
	awaitedUntil time.Duration
	// dueIndexes holds the flushed index of each shard while a truncation is due, and is otherwise nil.
	dueIndexes atomic.Pointer[map[keyspace.ShardID]uint64]
	// blockedCount is the number of consecutive truncations that were blocked.
	blockedCount atomic.Int64
	// durableIndexes belongs to scheduleTruncation. Each index <= the one that the engine has flushed.
	durableIndexes map[keyspace.ShardID]uint64
}

// observePeers keeps the log for a peer that is down or has just started, on followers too, since any of them may lead when it returns.
// The leaders hold what it needs once they have found its last entry.
func (t *logTruncator) observePeers(peers *lease.View, now time.Duration) {
	if t.retention > 0 && slices.ContainsFunc(t.registry.getPeerNodes(), func(node keyspace.NodeID) bool {
		peer := peers.GetPeer(node)
		return (!peer.IsAlive() && now-peer.HeartbeatAt < t.retention) || (peer.IsCatchingUp && now-peer.AdmittedAt < t.retention)
	}) {
		t.awaitedUntil = now + probeTimeout
	}
	t.awaitsPeer.Store(now < t.awaitedUntil)
}

// scheduleTruncation reads the engine's indexes again only after the previous ones have blocked a truncation.
func (t *logTruncator) scheduleTruncation() error {
	if t.blockedCount.Load() > 0 {
		current, err := t.engine.ReadDurableIndexes()
		if err != nil {
			return err
		}
		if !maps.Equal(current, t.durableIndexes) {
			t.durableIndexes = current
			t.blockedCount.Store(0)
		}
	}
	t.dataBytes.Store(int64(t.engine.Metrics().DiskSpaceUsage()) + t.engine.GetValueFiles().Size())
	t.dueIndexes.Store(new(t.durableIndexes))
	return nil
}

// truncateIfDue runs on the syncer's task. It never passes what the engine has flushed (S5).
func (t *logTruncator) truncateIfDue() error {
	durableIndexes := t.dueIndexes.Swap(nil)
	if durableIndexes == nil {
		return nil
	}
	// The log's own size counts as free, or the limit would fall as the log grows.
	freeBytes := min(t.space.GetUsage().GetFreeBytes(diskspace.Optional), math.MaxInt64/2)
	maxBytes := min(logRetainFactor*t.keepBytes, max((int64(freeBytes)+t.log.Size())/logSpaceDivisor, 2*t.keepBytes))
	divisor := t.space.GetUsage().GetSegmentDivisor()
	t.log.SetSegmentDivisor(divisor)
	waitsForFollowers := t.log.Size() < maxBytes && divisor == 1
	keepBytes := maxBytes / 2 // The followers that are less far behind can still catch up.
	switch awaitsPeer := t.awaitsPeer.Load(); {
	case awaitsPeer && waitsForFollowers:
		keepBytes = maxBytes
	case awaitsPeer: // A snapshot is useless if the entries after it are gone by its end.
		keepBytes = maxBytes - maxBytes/logExcessDivisor
	case waitsForFollowers:
		keepBytes = min(max(t.dataBytes.Load()/keepDivisor, t.keepBytes), keepBytes)
	}
	isBlocked, err := t.log.Truncate(func(group raftlog.GroupID) uint64 {
		// safeguard: S5-truncation-limit
		limit := (*durableIndexes)[group.Shard]
		if replica := t.registry.get(group.Shard); replica != nil && waitsForFollowers {
			limit = min(limit, t.getRetainIndex(replica))
		}
		return limit
	}, keepBytes)
	if err == nil && isBlocked {
		t.blockedCount.Add(1)
	} else {
		t.blockedCount.Store(0)
	}
	if err == nil && t.space.IsFull() {
		return t.log.DeleteSurplusSpares()
	}
	return err
}

// getRetainIndex keeps the whole log for a live learner on another node. Only the sender knows where its copy ends, and any voter may lead next.
func (t *logTruncator) getRetainIndex(replica *shard.Replica) uint64 {
	if slices.ContainsFunc(replica.Status().Descriptor.ListLearners(), func(learner *wire.Replica) bool {
		return t.getPeers().GetPeer(learner.Node()).IsAlive()
	}) {
		return 0
	}
	return replica.Member.RetainIndex()
}

// flushIfBlocked flushes an idle engine. A busy one flushes often enough by itself. A log with smaller segments waits less.
func (t *logTruncator) flushIfBlocked() error {
	if t.blockedCount.Load()*t.space.GetUsage().GetSegmentDivisor() < maxBlockedCount {
		return nil
	}
	t.blockedCount.Store(0)
	return t.engine.Flush()
}
