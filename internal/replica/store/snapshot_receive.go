package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxSnapshotReceives = 16
	// maxEarlyParts exceeds the parts of the largest window.
	maxEarlyParts = 2 * maxWindowBytes / minWindowBytes
	// transferIdleTimeout is the shortest wait for a transfer's next part.
	transferIdleTimeout = 10 * time.Second
	// Each request delays the node's next chunk by chunkDelayPerRequest, up to maxChunkDelay. Both are divided among the workers.
	chunkDelayPerRequest, maxChunkDelay = 250 * time.Microsecond, 40 * time.Millisecond
	// maxCompactionWait is limited because a full disk may need the snapshot before it can compact.
	maxCompactionWait = 5 * time.Second
)

// transfer is a snapshot that is being staged.
type transfer struct {
	id        uint64
	sender    snapshotOrigin
	header    *wire.SnapshotHeader
	staged    *mvcc.Import
	startedAt time.Duration
	// receivedBytes belongs to the owner of staged.
	receivedBytes, replacedBytes uint64
	// The receiver's mutex guards the rest. isBusy is set while a task handles a part, and so owns staged.
	isBusy        bool
	nextPartIndex uint64
	usedAt        time.Duration
	// maxPartsInFlight is the largest number of parts that the answers have let the sender start together.
	maxPartsInFlight uint64
	// isBatched is that of staged after the last part. isCommitted is set once the engine has that batch, and only its flush remains.
	isBatched, isCommitted bool
	// earlyParts holds a signal for each part that waits for the previous one. The first is that of the part after nextPartIndex.
	earlyParts []task.Signal
	// deferred is the newest leader whose own snapshot had to wait for this one. Its term is 0 if there is none.
	deferred snapshotOrigin
}

// snapshotOrigin is the sender of a header. term is its term as leader, or 0.
type snapshotOrigin struct {
	node    keyspace.NodeID
	boot    lease.BootID
	replica keyspace.ReplicaID
	term    uint64
}

// snapshotReceiver holds the transfers in progress.
type snapshotReceiver struct {
	store     *Store
	flusher   *snapshotFlusher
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

// HandleCall takes a replication request, a version request, a delegation or one part of a snapshot from a peer's Call.
func (s *Store) HandleCall(ctx context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	reader := frameReader{remaining: payload}
	kind, origin := reader.readHeader()
	if reader.err == nil && kind == frameReplication {
		return s.answerReplicationRequest(ctx, reader.remaining)
	}
	if reader.err == nil && kind == frameVersions {
		return s.answerVersionRequest(reader.remaining)
	}
	err := errors.New("the node is stopping, or does not admit the sender")
	if reader.err == nil && kind == frameDelegation {
		var status []byte
		if s.admitFrame(from, origin, s.config.Clock.Read()) {
			s.tasks.Run(func() { status, err = s.sender.answerDelegation(reader.remaining) })
		}
		return status, err
	}
	var part wire.SnapshotPart
	if err := errors.Join(reader.err, part.UnmarshalVTUnsafe(reader.remaining)); err != nil || kind != frameSnapshot {
		return nil, errors.Join(fmt.Errorf("the call of kind %d is not a snapshot part", kind), err)
	}
	if s.admitFrame(from, origin, s.config.Clock.Read()) {
		s.tasks.Run(func() { err = s.receiver.receivePart(from, origin.Boot, &part) })
	}
	isDeferred := errors.Is(err, errSnapshotDeferred)
	if (err != nil && !isDeferred) || !s.config.VersionGate.IsActive(clusterversion.Guarded) {
		return nil, err
	}
	answer := s.receiver.makeAnswer(part.TransferId)
	answer.IsDeferred = isDeferred
	return wire.Marshal(answer), nil
}

func (r *snapshotReceiver) receivePart(from keyspace.NodeID, boot lease.BootID, part *wire.SnapshotPart) (err error) {
	s := r.store
	if part.IsCanceled {
		return r.cancelTransfer(part.TransferId)
	}
	if part.Header != nil {
		s.waitForEngine(s.config.Engine.IsNearWriteStall)
		sender := snapshotOrigin{node: from, boot: boot, replica: keyspace.ReplicaID(part.Header.FromReplicaId), term: part.Header.Term}
		return r.beginTransfer(sender, part.TransferId, part.Header.CloneVT())
	}
	t, now := r.acquire(part), s.ReadMonotonic()
	if t == nil {
		r.recordLatePart(part.TransferId, now)
		return fmt.Errorf("no snapshot transfer expects part %d", part.PartIndex)
	}
	defer func() { r.release(t, part.IsLast || err != nil) }()
	r.partTimeout.recordPart(now-t.usedAt, now)
	if part.IsLast {
		if err := t.staged.Finish(); err != nil {
			return err
		}
		if t.staged.IsBatched() {
			s.waitForEngine(s.config.Engine.IsFlushBehind)
		} else {
			s.waitForEngine(s.delaysRequests)
		}
		return r.installSnapshot(t)
	}
	if delay := r.scheduleChunk(s.config.Clock.Read().Monotonic, s.counters.requests.Load(), len(s.workers)); delay > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, delay) // A stopping store aborts the transfer.
	}
	return s.spaceGuard.stageChunk(t, part.Chunk)
}

func (r *snapshotReceiver) beginTransfer(sender snapshotOrigin, id uint64, header *wire.SnapshotHeader) error {
	s, descriptor := r.store, header.GetState().GetShard()
	if member := descriptor.FindByNode(s.config.Node); member == nil || member.ReplicaId != header.ToReplicaId {
		return fmt.Errorf("the snapshot's descriptor does not put replica %d on node %d", header.ToReplicaId, s.config.Node)
	}
	replacedBytes, err := s.spaceGuard.measureReplacedBytes(header)
	if err != nil {
		return err
	}
	wasRefused, isDelayed := s.spaceGuard.getShortage(header)
	if isDelayed || !s.spaceGuard.admitSnapshot(sender.node, header, 0, replacedBytes > 0) {
		return fmt.Errorf("node %d cannot receive shard %d: %w", s.config.Node, descriptor.ShardId, diskspace.ErrNoSpace)
	}
	if _, err := s.claims.reserve(header.State, false); err != nil {
		s.ObserveDescriptor(descriptor)
		return err
	}
	if err := r.checkRequiredNeighbour(header); err != nil {
		return err
	}
	if r.deferToRunningTransfer(sender, header) {
		return errSnapshotDeferred
	}
	r.abort(func(t *transfer) bool { return t.header.State.Shard.ShardId == descriptor.ShardId })
	t := &transfer{id: id, sender: sender, header: header, startedAt: s.ReadMonotonic(), replacedBytes: replacedBytes, isBusy: true}
	if err := r.add(t); err != nil {
		return err
	}
	t.staged, err = s.config.Engine.NewFittingImport(makeStoredShard(header), wasRefused)
	r.release(t, err != nil)
	return err
}

func makeStoredShard(header *wire.SnapshotHeader) mvcc.StoredShard {
	return mvcc.StoredShard{
		State: header.State, Fences: header.Fences, Holds: mvcc.DecodeHolds(header.Holds), Lineages: header.Lineages, TransactionRecords: header.TransactionRecords,
	}
}
