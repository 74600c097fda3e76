package store

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// A full disk must still take the snapshots of its voters, since only they bring the deletions that free it (S6).
const (
	// A transfer of up to smallSnapshotBytes need not wait for another one that uses the reserve.
	smallSnapshotBytes = 1 << 20
	// Transfers of up to uncheckedSnapshotBytes are staged whatever the free space is, until they total maxUncheckedBytes.
	uncheckedSnapshotBytes, maxUncheckedBytes = 64 << 10, 8 << 20
	// A shard waits reserveRetryDelay if another one was using the reserve, and spaceRetryDelay if its snapshot did not fit.
	reserveRetryDelay, spaceRetryDelay = time.Second, 20 * time.Second
	// spaceRetryTimeout is how long after that delay the shard's imports stay differential.
	spaceRetryTimeout = time.Minute
)

// snapshotSpace lets one transfer at a time use the disk's reserve. Several could each stop the others from finishing.
type snapshotSpace struct {
	mutex sync.Mutex
	// holder, if not nil, may use the reserve.
	holder *transfer
	// uncheckedBytes <= maxUncheckedBytes were staged since the disk last had headroom.
	uncheckedBytes atomic.Uint64
	// retryTimes has the shards whose last transfer lacked space.
	retryTimes map[keyspace.ShardID]retryTime
}

type retryTime struct {
	at time.Duration
	// wasBlockingCommits is set if the transfer had the larger part of the reserve already.
	wasBlockingCommits bool
}

func (s *snapshotSpace) acquireReserve(t *transfer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.holder == nil || s.holder.staged.IsClosed() {
		s.holder = t
	}
	return s.holder == t
}

// admitSmall reports whether a transfer with stagedBytes may continue without holding the reserve.
func (s *snapshotSpace) admitSmall(stagedBytes uint64, fitsInReserve bool) bool {
	if fitsInReserve {
		return stagedBytes <= smallSnapshotBytes
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stagedBytes > uncheckedSnapshotBytes || s.uncheckedBytes.Load()+stagedBytes > maxUncheckedBytes {
		return false
	}
	s.uncheckedBytes.Add(stagedBytes)
	return true
}

func (s *snapshotSpace) setRetryTime(id keyspace.ShardID, retry retryTime) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retryTimes == nil {
		s.retryTimes = map[keyspace.ShardID]retryTime{}
	}
	s.retryTimes[id] = retry
}

func (s *snapshotSpace) getRetryTime(id keyspace.ShardID, now time.Duration) (retry retryTime, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.retryTimes, func(_ keyspace.ShardID, retry retryTime) bool { return now-retry.at > spaceRetryTimeout })
	retry, isFound = s.retryTimes[id]
	return retry, isFound
}

func (s *Store) isForLearner(header *wire.SnapshotHeader) bool {
	return header.State.Shard.FindByNode(s.config.Node).Role == wire.Role_ROLE_LEARNER
}

// isBlockingCommits reports whether the shard may have no majority until this node has installed the snapshot.
func (s *Store) isBlockingCommits(header *wire.SnapshotHeader) bool {
	return !s.isForLearner(header) && hasUnavailableVoterExcept(header.State.Shard, s.peers.Snapshot(), s.config.Node)
}

// startImport requires that the header's descriptor lists this node.
func (s *Store) startImport(header *wire.SnapshotHeader) (*mvcc.Import, error) {
	engine, descriptor, now := s.config.Engine, header.State.Shard, s.config.Clock.Read().Monotonic
	retry, hasLackedSpace := s.receiver.space.getRetryTime(descriptor.ID(), now)
	isDelayed := hasLackedSpace && now < retry.at && (retry.wasBlockingCommits || !s.isBlockingCommits(header))
	if isDelayed || (s.config.IsDiskFull() && s.isForLearner(header)) {
		return nil, fmt.Errorf("node %d cannot receive shard %d: %w", s.config.Node, descriptor.ShardId, mvcc.ErrNoSpace)
	}
	shard := mvcc.StoredShard{State: header.State, Fences: header.Fences, Holds: mvcc.DecodeHolds(header.Holds)}
	return engine.NewFittingImport(shard, hasLackedSpace)
}

// writeSnapshotChunk stages chunk. It aborts the import on any error, such as a lack of space for more.
func (s *Store) writeSnapshotChunk(t *transfer, chunk []byte) error {
	engine, id := s.config.Engine, t.header.State.Shard.ID()
	if err := t.staged.Write(chunk); err != nil {
		return err
	}
	delay, isBlockingCommits, fitsInReserve := spaceRetryDelay, s.isBlockingCommits(t.header), t.staged.FitsInReserve
	if isBlockingCommits {
		fitsInReserve = t.staged.FitsWhileBlockingCommits
	}
	switch {
	case engine.HasHeadroom(0):
		s.receiver.space.uncheckedBytes.Store(0)
		return nil
	case s.receiver.space.admitSmall(t.staged.GetStagedBytes(), fitsInReserve()):
		return nil
	case s.isForLearner(t.header):
	case !s.receiver.space.acquireReserve(t):
		delay = reserveRetryDelay
	case fitsInReserve():
		return nil
	case !t.staged.IsDifferential():
		delay = 0
	}
	if delay == spaceRetryDelay {
		s.config.Logger.Warn("a Raft snapshot does not fit on the disk", "shard", id, "staged_bytes", t.staged.GetStagedBytes())
	}
	t.staged.Abort()
	s.receiver.space.setRetryTime(id, retryTime{at: s.config.Clock.Read().Monotonic + delay, wasBlockingCommits: isBlockingCommits})
	return fmt.Errorf("node %d cannot stage shard %d: %w", s.config.Node, id, mvcc.ErrNoSpace)
}
