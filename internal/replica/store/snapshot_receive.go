package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxSnapshotReceives = 16
	// transferIdleTimeout is the shortest wait for a transfer's next part.
	transferIdleTimeout = 10 * time.Second
	// Each request delays the node's next chunk by chunkDelayPerRequest, up to maxChunkDelay. Both are divided among the workers.
	chunkDelayPerRequest, maxChunkDelay = 250 * time.Microsecond, 40 * time.Millisecond
	// maxCompactionWait is limited because a full disk may need the snapshot before it can compact.
	maxCompactionWait = 5 * time.Second
)

// transfer is a snapshot that is being staged.
type transfer struct {
	id            uint64
	header        *wire.SnapshotHeader
	staged        *mvcc.Import
	nextPartIndex uint64
	usedAt        time.Duration
}

// snapshotReceiver holds transfers between their parts. A task that handles a part owns its transfer meanwhile.
type snapshotReceiver struct {
	store     *Store
	mutex     sync.Mutex
	transfers []*transfer
	expired   []expiredTransfer
	// partTimeout follows the node's links, so it counts the parts that the node sends too.
	partTimeout transferTimeout
	// lastChunkAt is the start of the last scheduled chunk, and requestCount the node's count when it was scheduled.
	lastChunkAt  time.Duration
	requestCount uint64
}

// scheduleChunk returns how long a chunk must wait. An idle node takes chunks at full speed, and a busy one spaces them.
func (r *snapshotReceiver) scheduleChunk(now time.Duration, requestCount uint64, workerCount int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	newCount := max(requestCount, r.requestCount) - r.requestCount
	delay := min(time.Duration(newCount)*chunkDelayPerRequest, maxChunkDelay) / time.Duration(workerCount)
	r.lastChunkAt, r.requestCount = max(now, r.lastChunkAt+delay), r.requestCount+newCount
	return r.lastChunkAt - now
}

func (r *snapshotReceiver) isReceiving() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.transfers) > 0
}

func (r *snapshotReceiver) put(t *transfer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transfers = append(r.transfers, t)
}

// take removes the transfers that match, and also returns how many remain.
func (r *snapshotReceiver) take(matches func(*transfer) bool) (taken []*transfer, remainingCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool {
		isMatch := matches(t)
		if isMatch {
			taken = append(taken, t)
		}
		return isMatch
	})
	return taken, len(r.transfers)
}

func (r *snapshotReceiver) abort(matches func(*transfer) bool) (remainingCount int) {
	taken, remainingCount := r.take(matches)
	for _, t := range taken {
		t.staged.Abort()
	}
	return remainingCount
}

func (r *snapshotReceiver) abortAll() { r.abort(func(*transfer) bool { return true }) }

// HandleCall takes a replication request, a version request or one part of a snapshot from a peer's Call.
func (s *Store) HandleCall(ctx context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	reader := frameReader{remaining: payload}
	kind, origin := reader.readHeader()
	if reader.err == nil && kind == frameReplication {
		return s.answerReplicationRequest(ctx, reader.remaining)
	}
	if reader.err == nil && kind == frameVersions {
		return s.answerVersionRequest(reader.remaining)
	}
	var part wire.SnapshotPart
	if err := errors.Join(reader.err, part.UnmarshalVTUnsafe(reader.remaining)); err != nil || kind != frameSnapshot {
		return nil, errors.Join(fmt.Errorf("the call of kind %d is not a snapshot part", kind), err)
	}
	err := errors.New("the node is stopping, or does not admit the sender")
	if s.admitFrame(from, origin, s.config.Clock.Read()) {
		s.tasks.Run(func() { err = s.receiver.receivePart(from, origin.Boot, &part) })
	}
	return nil, err
}

func (r *snapshotReceiver) receivePart(from keyspace.NodeID, boot lease.BootID, part *wire.SnapshotPart) error {
	s := r.store
	if part.Header != nil {
		r.waitForCompactions(s.config.Engine.IsNearWriteStall)
		return r.beginTransfer(from, part.TransferId, part.Header.CloneVT())
	}
	taken, _ := r.take(func(t *transfer) bool { return t.id == part.TransferId && t.nextPartIndex == part.PartIndex })
	now := s.ReadMonotonic()
	if len(taken) == 0 {
		r.recordLatePart(part.TransferId, now)
		return fmt.Errorf("no snapshot transfer expects part %d", part.PartIndex)
	}
	t := taken[0]
	r.partTimeout.recordPart(now-t.usedAt, now)
	if part.IsLast {
		defer t.staged.Abort() // Does nothing after Install.
		if err := t.staged.Finish(); err != nil {
			return err
		}
		r.waitForCompactions(func() bool { return s.DelaysWrites() && s.scheduler.CountRequests() > 0 })
		return r.installSnapshot(from, boot, t)
	}
	if delay := r.scheduleChunk(s.config.Clock.Read().Monotonic, s.counters.requests.Load(), len(s.workers)); delay > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, delay) // A stopping store aborts the transfer.
	}
	if err := t.staged.Write(part.Chunk); err != nil {
		return err
	}
	if !s.spaceGuard.admitSnapshot(from, t.header, t.staged.GetStagedBytes()) {
		t.staged.Abort()
		return fmt.Errorf("node %d cannot stage shard %d: %w", s.config.Node, t.header.State.Shard.ShardId, diskspace.ErrNoSpace)
	}
	t.nextPartIndex, t.usedAt = t.nextPartIndex+1, s.config.Clock.Read().Monotonic
	r.put(t)
	return nil
}

// waitForCompactions delays a transfer while isBehind, because each installation deepens level 0, however small its shard is.
func (r *snapshotReceiver) waitForCompactions(isBehind func() bool) {
	s := r.store
	for deadline := s.ReadMonotonic() + maxCompactionWait; isBehind() && s.ReadMonotonic() < deadline; {
		if s.config.Runtime.Sleep(s.ctx, snapshotRetryDelay) != nil {
			return
		}
	}
}

func (r *snapshotReceiver) beginTransfer(from keyspace.NodeID, id uint64, header *wire.SnapshotHeader) error {
	s, descriptor := r.store, header.GetState().GetShard()
	if member := descriptor.FindByNode(s.config.Node); member == nil || member.ReplicaId != header.ToReplicaId {
		return fmt.Errorf("the snapshot's descriptor does not put replica %d on node %d", header.ToReplicaId, s.config.Node)
	}
	wasRefused, isDelayed := s.spaceGuard.getShortage(header)
	if isDelayed || !s.spaceGuard.admitSnapshot(from, header, 0) {
		return fmt.Errorf("node %d cannot receive shard %d: %w", s.config.Node, descriptor.ShardId, diskspace.ErrNoSpace)
	}
	if _, err := s.claims.reserve(header.State, false); err != nil {
		s.ObserveDescriptor(descriptor)
		return err
	}
	if err := r.checkRequiredNeighbour(header); err != nil {
		return err
	}
	remainingCount := r.abort(func(t *transfer) bool { return t.header.State.Shard.ShardId == descriptor.ShardId })
	if remainingCount >= maxSnapshotReceives {
		return fmt.Errorf("node %d is receiving %d snapshots", s.config.Node, remainingCount)
	}
	staged, err := s.config.Engine.NewFittingImport(makeStoredShard(header), wasRefused)
	if err == nil {
		r.put(&transfer{id: id, header: header, staged: staged, nextPartIndex: 1, usedAt: s.config.Clock.Read().Monotonic})
	}
	return err
}

func makeStoredShard(header *wire.SnapshotHeader) mvcc.StoredShard {
	return mvcc.StoredShard{
		State: header.State, Fences: header.Fences, Holds: mvcc.DecodeHolds(header.Holds), Lineages: header.Lineages, TransactionRecords: header.TransactionRecords,
	}
}
