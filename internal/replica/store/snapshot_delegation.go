package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// An export gets only the time that requests leave, so a saturated leader asks a follower to send its snapshot. Any
// replica's applied state is safe to install. The leader's job lasts until that transfer ends, and so keeps the log for it.

const (
	// A shard below minDelegatedBytes costs the leader about as little as the calls would.
	minDelegatedBytes = 4 << 20
	// A follower answers each call within delegationPollInterval, and keeps a result for delegationTimeout.
	delegationPollInterval, delegationTimeout = 500 * time.Millisecond, 5 * time.Second
)

// delegatedJobs holds the jobs that this node has taken from leaders. It is safe for concurrent use.
type delegatedJobs struct {
	mutex sync.Mutex
	jobs  []*snapshotJob
}

func (d *delegatedJobs) add(job *snapshotJob) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.jobs = append(d.jobs, job)
}

func (d *delegatedJobs) remove(job *snapshotJob) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.jobs = slices.DeleteFunc(d.jobs, func(other *snapshotJob) bool { return other == job })
}

func (d *delegatedJobs) find(matches func(*snapshotJob) bool) *snapshotJob {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index := slices.IndexFunc(d.jobs, matches); index >= 0 {
		return d.jobs[index]
	}
	return nil
}

func (s *Store) isSaturated() bool { return s.isOverloaded.Load() || s.config.Engine.IsSaturated() }

// delegateJob reports whether a follower has sent the job's snapshot.
func (d *snapshotSender) delegateJob(job *snapshotJob) bool {
	s, descriptor := d.store, job.from.Status().Descriptor
	// A receiver that is short of space must negotiate with its leader.
	if job.leaderTerm == 0 || job.isRequested || job.isNeededForQuorum || s.peers.GetView().GetPeer(job.to.Node()).DiskFull ||
		!s.isSaturated() || !s.config.VersionGate.IsActive(clusterversion.Guarded) {
		return false
	}
	if byteCount, err := s.config.Engine.EstimateFlushedSize(descriptor.Span()); err != nil || byteCount < minDelegatedBytes {
		return false
	}
	for _, member := range descriptor.Replicas {
		peer := s.peers.GetView().GetPeer(member.Node())
		if !member.IsVoter() || member.Node() == s.config.Node || member.ID() == job.to.ID() || !peer.IsAlive() || peer.IsOverloaded || peer.IsDegraded {
			continue
		}
		err := d.pollDelegation(job, member.Node())
		if err == nil {
			return true
		}
		s.config.Logger.Debug("a follower has not sent a snapshot", "shard", descriptor.ShardId, "from_node", member.NodeId, "error", err)
	}
	return false
}

// pollDelegation starts a transfer from follower, and returns once that has ended or stalled.
func (d *snapshotSender) pollDelegation(job *snapshotJob, follower keyspace.NodeID) error {
	s, chunkCount := d.store, uint64(0)
	request := &wire.SnapshotDelegation{
		DelegationId: s.config.Runtime.Uint64(), ShardId: job.from.Status().Descriptor.ShardId, ToReplicaId: job.to.ReplicaId, MinAppliedIndex: job.appliedIndex,
	}
	for advancedAt := s.ReadMonotonic(); d.isUseful(job); request.IsPoll = true {
		ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, delegationTimeout)
		payload, err := s.config.Network.Call(ctx, follower, append(s.newFrame(frameDelegation, 0), wire.Marshal(request)...))
		cancel()
		var status wire.DelegationStatus
		if err := errors.Join(err, status.UnmarshalVT(payload)); err != nil || status.IsInstalled {
			return err
		}
		if now := s.ReadMonotonic(); status.ChunkCount > chunkCount {
			chunkCount, advancedAt = status.ChunkCount, now
			d.postProgress(job, true)
		} else if timeout := max(s.receiver.partTimeout.getDuration(snapshotPartTimeout, now), computeWindowTimeout(chunkCount+1)); now-advancedAt > timeout {
			return fmt.Errorf("the transfer has made no progress for %s", timeout)
		}
	}
	return errSnapshotObsolete
}

func (d *snapshotSender) answerDelegation(body []byte) ([]byte, error) {
	s := d.store
	var request wire.SnapshotDelegation
	if err := request.UnmarshalVT(body); err != nil {
		return nil, err
	}
	if !request.IsPoll {
		return nil, d.startDelegatedJob(&request)
	}
	job := d.delegated.find(func(job *snapshotJob) bool { return job.delegationID == request.DelegationId })
	if job == nil {
		return nil, fmt.Errorf("node %d has no delegated snapshot of shard %d", s.config.Node, request.ShardId)
	}
	ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, delegationPollInterval)
	defer cancel()
	isFinished := job.finished.Wait(ctx) == nil
	if isFinished && job.failure != nil {
		return nil, job.failure
	}
	return wire.Marshal(&wire.DelegationStatus{ChunkCount: job.chunkCount.Load(), IsInstalled: isFinished}), nil
}

func (d *snapshotSender) startDelegatedJob(request *wire.SnapshotDelegation) error {
	s := d.store
	if s.isSaturated() {
		return fmt.Errorf("node %d is saturated too", s.config.Node)
	}
	for deadline := s.ReadMonotonic() + delegationPollInterval; ; {
		job, err := d.makeDelegatedJob(request)
		if err == nil {
			if !d.queue.addIfIdle(job) {
				return fmt.Errorf("node %d is sending that snapshot already, or %d others", s.config.Node, maxSnapshotSends)
			}
			d.delegated.add(job)
			d.startJob(job)
			return nil
		}
		if s.ReadMonotonic() >= deadline || s.config.Runtime.Sleep(s.ctx, tickInterval) != nil {
			return err
		}
	}
}

// makeDelegatedJob fails until the replica has applied as much as its leader, and so knows a new learner too.
func (d *snapshotSender) makeDelegatedJob(request *wire.SnapshotDelegation) (*snapshotJob, error) {
	s, id := d.store, keyspace.ShardID(request.ShardId)
	job := &snapshotJob{delegationID: request.DelegationId, finished: s.config.Runtime.NewSignal()}
	w := s.findWorker(id)
	return job, w.runAction(func() error {
		if slot := w.slots[id]; slot != nil && slot.replica != nil && slot.replica.State().AppliedIndex >= request.MinAppliedIndex {
			job.from, job.to = slot.replica, slot.replica.State().Shard.FindByID(keyspace.ReplicaID(request.ToReplicaId))
		}
		if job.to == nil {
			return fmt.Errorf("node %d lacks index %d of shard %d, or its replica %d", s.config.Node, request.MinAppliedIndex, id, request.ToReplicaId)
		}
		return nil
	})
}

// finishDelegatedJob passes the job's result to the polls.
func (d *snapshotSender) finishDelegatedJob(job *snapshotJob, failure error) {
	job.failure = failure
	job.finished.Set()
	d.leaveQueue(job)
	_ = d.store.config.Runtime.Sleep(d.store.ctx, delegationTimeout) // A stopping store answers no poll.
	d.delegated.remove(job)
}
