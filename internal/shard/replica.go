package shard

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// Replica holds one shard's data on one node.
type Replica struct {
	// Member is its part in the shard's consensus. The host passes messages to it directly.
	Member *consensus.Member

	config *Config
	host   Host
	log    *raftlog.Group

	// state, fences and holds equal the engine's, except between Advance and Finish, when they include the open batch.
	state  *wire.ShardState
	fences map[keyspace.TenantID]*wire.Fence
	holds  mvcc.Holds
	view   *View

	// leader is non-nil exactly while Member leads.
	leader  *leadership
	merge   mergeProgress
	load    load
	cleanup cleanup
	// parked holds calls that wait for a leader or for a stamp.
	parked []*Call

	status atomic.Pointer[Status]
}

// Open starts the replica that stored describes. log is its group in the node's Raft log.
func Open(config *Config, host Host, stored mvcc.StoredShard, log *raftlog.Group, promise *consensus.Promise) (r *Replica, err error) {
	r = &Replica{
		config: config, host: host, log: log, state: stored.State, holds: stored.Holds, view: newView(stored.State, stored.Holds),
		fences: make(map[keyspace.TenantID]*wire.Fence, len(stored.Fences)),
	}
	for _, fence := range stored.Fences {
		r.fences[keyspace.TenantID(fence.TenantId)] = fence
		r.cleanup.recordGarbage(fence.DeletedAt)
	}
	if r.Member, err = consensus.Open(&config.Config, host, stateMachine{r}, r.state, log, promise); err != nil {
		return nil, err
	}
	r.scheduleWatermark(host.RandomDuration(config.GCInterval))
	r.cleanup.recordGarbage(r.state.Stamp)
	r.publishStatus()
	return r, nil
}

// State returns the applied state, which the caller must neither keep nor modify.
func (r *Replica) State() *wire.ShardState { return r.state }

// CloneStored returns the applied state, fences and holds, from which Open can reopen the replica.
func (r *Replica) CloneStored() mvcc.StoredShard {
	return mvcc.StoredShard{State: r.state.CloneVT(), Fences: r.listFences(r.state.Shard.Span()), Holds: r.holds}
}

// IsRemoved reports whether the host must now close and destroy the replica. One that learns of its
// removal from outside first applies what is committed: a split among that keeps the right half's keys.
func (r *Replica) IsRemoved() bool {
	return r.state.Shard.HasRemoved(r.Member.ID()) || (r.Member.IsRemovalKnown() && !r.Member.HasUnappliedEntries())
}

// ObserveDescriptor learns of a removal from a committed descriptor of this shard.
func (r *Replica) ObserveDescriptor(descriptor *wire.Descriptor) {
	if descriptor.HasRemoved(r.Member.ID()) {
		r.Member.MarkRemoved()
	}
}

func (r *Replica) now() time.Duration { return r.host.Conditions().Now.Monotonic }

// Tick runs timers. It reports whether the replica now needs a cycle.
func (r *Replica) Tick() bool {
	r.resubmitParked()
	if r.Member.Tick() {
		if merge := r.state.Merge; merge != nil && !merge.IsFrozen() {
			r.host.QueryMergeOutcome(r.Status(), merge.Partner)
		}
		if r.leader != nil {
			r.tickLeader()
		}
	}
	return r.HasWork() || r.currentStatus() != *r.status.Load()
}

// IsIdle reports whether the replica needs no tick until it gets input, its node's Conditions
// change in more than time and grants, or a watermark is due.
func (r *Replica) IsIdle() bool {
	return r.state.Merge == nil && len(r.parked) == 0 && (r.leader == nil || !r.leader.hasCalls()) && r.Member.IsIdle()
}

// HasWork reports whether another cycle would make progress without further input.
func (r *Replica) HasWork() bool {
	l := r.leader
	return r.Member.HasWork() || (l.isServing() && ((len(l.writes) > 0 && l.hasCapacity() && !r.isPaused()) || l.needsRound()))
}

// Advance proposes queued work, sends messages, appends to the log and adds committed entries to the host's batch.
func (r *Replica) Advance() {
	r.Member.Prepare()
	if r.leader.isServing() {
		r.leader.startReadRound()
		r.proposeWrites()
	} else if r.leader != nil {
		r.proposeFloor()
	}
	r.Member.Advance()
}

// Finish runs after the host has committed the batch. It acknowledges applied writes and starts reads.
func (r *Replica) Finish() {
	r.Member.Finish()
	if r.leader != nil {
		r.admitReads()
	}
	r.publishStatus()
}

// Close answers every call that the replica holds and invalidates its view.
func (r *Replica) Close() {
	r.view.invalidate()
	r.Member.Close()
	for _, call := range r.parked {
		call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT})
	}
	r.parked = nil
}
