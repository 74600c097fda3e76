package store

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// isReceivingVoter reports whether a transfer is for a voter. No majority depends on a learner.
// An idle transfer does not count, because it may be abandoned long before it expires.
func (r *snapshotReceiver) isReceivingVoter() bool {
	now := r.store.ReadMonotonic()
	timeout := r.partTimeout.getDuration(transferIdleTimeout, now)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.transfers, func(t *transfer) bool {
		return (t.isBusy || now-t.usedAt <= timeout) && t.header.State.Shard.FindByNode(r.store.config.Node).IsVoter()
	})
}

// countStaging returns the transfers that hold memory or staged files. It requires r.mutex.
func (r *snapshotReceiver) countStaging() (count int) {
	for _, t := range r.transfers {
		if !t.isCommitted {
			count++
		}
	}
	return count
}

// makeAnswer follows a part of transfer id.
func (r *snapshotReceiver) makeAnswer(id uint64) *wire.SnapshotAnswer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	answer := &wire.SnapshotAnswer{WindowBytes: uint64(r.store.computeWindowShare(r.countStaging()))}
	if index := slices.IndexFunc(r.transfers, func(t *transfer) bool { return t.id == id }); index >= 0 {
		t := r.transfers[index]
		answer.IsBatched = t.isBatched
		// The sender's window grows by one part for each answer.
		t.maxPartsInFlight = max(t.maxPartsInFlight, min(answer.WindowBytes/minWindowBytes, t.nextPartIndex))
	}
	return answer
}

// flushBatch waits until the committed batch of t is durable. Any number of transfers may do so.
func (r *snapshotReceiver) flushBatch(t *transfer) error {
	r.mutex.Lock()
	t.isCommitted = true
	r.mutex.Unlock()
	return r.flusher.waitForFlush()
}

// add registers a busy transfer before it touches the disk, so a stalled disk holds at most one task for each shard.
func (r *snapshotReceiver) add(t *transfer) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id := t.header.State.Shard.ShardId
	if slices.ContainsFunc(r.transfers, func(other *transfer) bool { return other.header.State.Shard.ShardId == id }) {
		return fmt.Errorf("node %d is still writing an earlier snapshot of shard %d", r.store.config.Node, id)
	}
	if r.countStaging() >= maxSnapshotReceives {
		return errSnapshotDeferred
	}
	r.transfers = append(r.transfers, t)
	return nil
}

// acquire waits until the earlier parts are staged, and returns the transfer of part, or nil. The caller must release it.
func (r *snapshotReceiver) acquire(part *wire.SnapshotPart) *transfer {
	t, turn := r.tryAcquire(part)
	if turn == nil {
		return t
	}
	// abortIdle ends the wait if an earlier part is lost.
	if turn.Wait(r.store.ctx) != nil {
		return nil
	}
	t, _ = r.tryAcquire(part)
	return t
}

// tryAcquire returns a signal instead of the transfer if part is early. That is set once the part is due, or the transfer has ended.
func (r *snapshotReceiver) tryAcquire(part *wire.SnapshotPart) (*transfer, task.Signal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.transfers, func(t *transfer) bool { return t.id == part.TransferId })
	if index < 0 {
		return nil, nil
	}
	t := r.transfers[index]
	offset := part.PartIndex - t.nextPartIndex // It wraps around for a repeated part.
	if offset == 0 && !t.isBusy {
		t.isBusy = true
		return t, nil
	}
	if offset == 0 || offset >= maxEarlyParts {
		return nil, nil
	}
	for uint64(len(t.earlyParts)) < offset {
		t.earlyParts = append(t.earlyParts, r.store.config.Runtime.NewSignal())
	}
	return nil, t.earlyParts[offset-1]
}

// wakeParts sets the signals of the next count early parts. It requires the receiver's mutex.
func (t *transfer) wakeParts(count int) {
	count = min(count, len(t.earlyParts))
	for _, turn := range t.earlyParts[:count] {
		turn.Set()
	}
	t.earlyParts = t.earlyParts[count:]
}

func (r *snapshotReceiver) release(t *transfer, hasEnded bool) {
	if hasEnded && t.staged != nil {
		t.staged.Abort() // Does nothing after Install.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	t.isBusy, t.nextPartIndex, t.usedAt = false, t.nextPartIndex+1, r.store.ReadMonotonic()
	t.isBatched = !hasEnded && t.staged.IsBatched()
	if t.wakeParts(1); hasEnded {
		t.wakeParts(maxEarlyParts)
		r.transfers = slices.DeleteFunc(r.transfers, func(other *transfer) bool { return other == t })
	}
}

// abort ends the transfers that match and are not busy.
func (r *snapshotReceiver) abort(matches func(*transfer) bool) {
	var aborted []*transfer
	r.mutex.Lock()
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool {
		isMatch := !t.isBusy && matches(t)
		if isMatch {
			t.wakeParts(maxEarlyParts)
			aborted = append(aborted, t)
		}
		return isMatch
	})
	r.mutex.Unlock()
	for _, t := range aborted {
		t.staged.Abort()
	}
}

// cancelTransfer ends transfer id, or fails while one of its parts is being handled.
func (r *snapshotReceiver) cancelTransfer(id uint64) error {
	hasID := func(t *transfer) bool { return t.id == id }
	r.abort(hasID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.transfers, hasID) {
		return fmt.Errorf("node %d is still writing a part of the canceled snapshot", r.store.config.Node)
	}
	return nil
}

// deferToRunningTransfer reports whether another node is sending the replica that header is for. A change of leader then discards no progress.
// A transfer without recent parts counts too: its link may be slow, and a sender that gives up cancels it.
func (r *snapshotReceiver) deferToRunningTransfer(sender snapshotOrigin, header *wire.SnapshotHeader) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.transfers {
		isSameReplica := t.header.State.Shard.ShardId == header.State.Shard.ShardId && t.header.ToReplicaId == header.ToReplicaId
		if isSameReplica && t.sender.node != sender.node && r.mayContinue(t, header) {
			if sender.term > max(t.deferred.term, t.sender.term) && sender.term >= max(t.header.State.AppliedTerm, t.header.State.MinTerm) {
				t.deferred = sender
			}
			return true
		}
	}
	return false
}

// mayContinue reports whether the sender of t may still complete it. A full link delays heartbeats too, so a silent sender
// gets as long as t has run, up to transferIdleTimeout, unless the commits of the shard wait for the replacement with header.
func (r *snapshotReceiver) mayContinue(t *transfer, header *wire.SnapshotHeader) bool {
	peer := r.store.peers.GetView().GetPeer(t.sender.node)
	// A sender whose read hangs cancels nothing, but is degraded.
	if now := r.store.ReadMonotonic(); peer.IsDegraded && !t.isBusy && now-t.usedAt > r.partTimeout.getDuration(transferIdleTimeout, now) {
		return false
	}
	isBrieflySilent := r.store.ReadMonotonic()-peer.HeartbeatAt < min(peer.HeartbeatAt-t.startedAt, transferIdleTimeout)
	return peer.Boot == t.sender.boot && (peer.IsAlive() || (isBrieflySilent && !header.IsNeededForQuorum))
}

// listLeaders returns the senders that wait for t as leaders, the newest last.
func (r *snapshotReceiver) listLeaders(t *transfer) []snapshotOrigin {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc([]snapshotOrigin{t.sender, t.deferred}, func(sender snapshotOrigin) bool { return sender.term == 0 })
}

func (r *snapshotReceiver) abortAll() { r.abort(func(*transfer) bool { return true }) }
