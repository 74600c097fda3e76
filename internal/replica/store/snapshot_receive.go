package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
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
	id     uint64
	sender snapshotOrigin
	header *wire.SnapshotHeader
	staged *mvcc.Import
	// receivedBytes belongs to the owner of staged.
	receivedBytes, replacedBytes uint64
	// The receiver's mutex guards the rest. isBusy is set while a task handles a part, and so owns staged.
	isBusy        bool
	nextPartIndex uint64
	usedAt        time.Duration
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

// acquire returns the transfer that expects part, or nil. The caller must release it.
func (r *snapshotReceiver) acquire(part *wire.SnapshotPart) *transfer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.transfers {
		if t.id == part.TransferId && t.nextPartIndex == part.PartIndex && !t.isBusy {
			t.isBusy = true
			return t
		}
	}
	return nil
}

func (r *snapshotReceiver) release(t *transfer, hasEnded bool) {
	if hasEnded {
		t.staged.Abort() // Does nothing after Install.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	t.isBusy, t.nextPartIndex, t.usedAt = false, t.nextPartIndex+1, r.store.ReadMonotonic()
	r.transfers = slices.DeleteFunc(r.transfers, func(other *transfer) bool { return hasEnded && other == t })
}

// abort ends the transfers that match and are not busy, and returns how many remain.
func (r *snapshotReceiver) abort(matches func(*transfer) bool) (remainingCount int) {
	var aborted []*transfer
	r.mutex.Lock()
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool {
		isMatch := !t.isBusy && matches(t)
		if isMatch {
			aborted = append(aborted, t)
		}
		return isMatch
	})
	remainingCount = len(r.transfers)
	r.mutex.Unlock()
	for _, t := range aborted {
		t.staged.Abort()
	}
	return remainingCount
}

// deferToRunningTransfer reports whether another live node is sending the replica that header is for. A change of leader then discards no progress.
func (r *snapshotReceiver) deferToRunningTransfer(sender snapshotOrigin, header *wire.SnapshotHeader) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.transfers {
		isSameReplica := t.header.State.Shard.ShardId == header.State.Shard.ShardId && t.header.ToReplicaId == header.ToReplicaId
		peer := r.store.peers.GetView().GetPeer(t.sender.node)
		isAdvancing := peer.IsAlive() && peer.Boot == t.sender.boot && (t.isBusy || r.store.ReadMonotonic()-t.usedAt < transferIdleTimeout)
		if isSameReplica && isAdvancing && t.sender.node != sender.node {
			if sender.term > max(t.deferred.term, t.sender.term) && sender.term >= max(t.header.State.AppliedTerm, t.header.State.MinTerm) {
				t.deferred = sender
			}
			return true
		}
	}
	return false
}

// listLeaders returns the senders that wait for t as leaders, the newest last.
func (r *snapshotReceiver) listLeaders(t *transfer) []snapshotOrigin {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc([]snapshotOrigin{t.sender, t.deferred}, func(sender snapshotOrigin) bool { return sender.term == 0 })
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
	if errors.Is(err, errSnapshotDeferred) && s.config.VersionGate.IsActive(clusterversion.Guarded) {
		return wire.Marshal(&wire.SnapshotAnswer{IsDeferred: true}), nil
	}
	return nil, err
}

func (r *snapshotReceiver) receivePart(from keyspace.NodeID, boot lease.BootID, part *wire.SnapshotPart) (err error) {
	s := r.store
	if part.Header != nil {
		r.waitForCompactions(s.config.Engine.IsNearWriteStall)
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
		r.waitForCompactions(func() bool { return s.DelaysWrites() && s.scheduler.CountRequests() > 0 })
		return r.installSnapshot(t)
	}
	if delay := r.scheduleChunk(s.config.Clock.Read().Monotonic, s.counters.requests.Load(), len(s.workers)); delay > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, delay) // A stopping store aborts the transfer.
	}
	if err := t.staged.Write(part.Chunk); err != nil {
		return err
	}
	t.receivedBytes += uint64(len(part.Chunk))
	if !s.spaceGuard.admitSnapshot(from, t.header, t.staged.GetStagedBytes(), t.receivedBytes < t.replacedBytes) {
		return fmt.Errorf("node %d cannot stage shard %d: %w", s.config.Node, t.header.State.Shard.ShardId, diskspace.ErrNoSpace)
	}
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
	remainingCount := r.abort(func(t *transfer) bool { return t.header.State.Shard.ShardId == descriptor.ShardId })
	if remainingCount >= maxSnapshotReceives {
		return errSnapshotDeferred
	}
	staged, err := s.config.Engine.NewFittingImport(makeStoredShard(header), wasRefused)
	if err == nil {
		r.put(&transfer{
			id: id, sender: sender, header: header, staged: staged, replacedBytes: replacedBytes, nextPartIndex: 1, usedAt: s.config.Clock.Read().Monotonic,
		})
	}
	return err
}

func makeStoredShard(header *wire.SnapshotHeader) mvcc.StoredShard {
	return mvcc.StoredShard{
		State: header.State, Fences: header.Fences, Holds: mvcc.DecodeHolds(header.Holds), Lineages: header.Lineages, TransactionRecords: header.TransactionRecords,
	}
}
