package shard

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 8 << 20
	maxApplyBytes    = 8 << 20
)

// Replica is one member of a shard.
type Replica struct {
	config *Config
	host   Host
	logger *slog.Logger
	id     keyspace.ReplicaID
	raft   *raft.RawNode
	log    *raftlog.Group

	// state and fences equal the engine's, except between Advance and Finish, when they include the open batch.
	state  *wire.ShardState
	fences map[keyspace.TenantID]*wire.Fence
	view   *View

	// term, commitIndex, role and leaderID mirror Raft as of the last Advance.
	commitIndex uint64
	term        uint64
	role        raft.StateType
	leaderID    keyspace.ReplicaID
	// leader is non-nil exactly while role is StateLeader.
	leader   *leadership
	election election
	promise  *Promise
	merge    mergeProgress
	load     load
	// snapshotTargets are the members that a snapshot is being sent to.
	snapshotTargets []keyspace.ReplicaID
	// newMembers locates senders that the applied descriptor does not list yet.
	newMembers map[keyspace.ReplicaID]keyspace.NodeID

	// unsynced holds messages that wait for the log, in sequence order.
	unsynced []unsyncedMessages
	// applied holds Raft's acknowledgements of the entries in the open batch.
	applied []*raftpb.Message
	// parked holds calls that wait for a leader or for a stamp.
	parked []*Call

	cleanup cleanup
	// catchUpIndex is the commit index of the first leader that this replica bound to, or was; 0 before.
	catchUpIndex uint64
	// isAwake is set for good once S4 lets the replica take part.
	isAwake bool
	// isRemovalKnown is set by evidence other than the replica's own log.
	isRemovalKnown bool

	status atomic.Pointer[Status]
	// retainIndex is the lowest log index that a live follower still needs, less one.
	retainIndex atomic.Uint64
}

// Open starts the replica that stored describes. log is its group in the node's Raft log.
func Open(config *Config, host Host, stored mvcc.StoredShard, log *raftlog.Group, promise *Promise) (*Replica, error) {
	descriptor := stored.State.Shard
	r := &Replica{
		config:  config,
		host:    host,
		logger:  config.Logger.With("shard", descriptor.ShardId),
		id:      descriptor.FindByNode(config.Node).ID(),
		log:     log,
		promise: promise,
		state:   stored.State,
		fences:  make(map[keyspace.TenantID]*wire.Fence, len(stored.Fences)),
		view:    newView(stored.State),
	}
	for _, fence := range stored.Fences {
		r.fences[keyspace.TenantID(fence.TenantId)] = fence
		r.cleanup.recordGarbage(fence.DeletedAt)
	}
	r.alignLog()
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.id),
		// Only leaders tick, for heartbeats. Elections are timed in election.go, from a source that can be seeded.
		HeartbeatTick:             1,
		ElectionTick:              math.MaxInt32 / 2,
		Storage:                   storage{Group: log, replica: r},
		Applied:                   r.state.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.logger},
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft for shard %d: %w", descriptor.ShardId, err)
	}
	r.raft, r.term = node, log.HardState().Term
	r.scheduleWatermark(host.RandomDuration(config.GCInterval))
	r.cleanup.recordGarbage(r.state.Stamp)
	r.retainIndex.Store(math.MaxUint64)
	r.publishStatus()
	return r, nil
}

// ID returns the replica's Raft ID.
func (r *Replica) ID() keyspace.ReplicaID { return r.id }

// State returns the applied state, which the caller must neither keep nor modify.
func (r *Replica) State() *wire.ShardState { return r.state }

// CloneStored returns the applied state and fences, from which Open can reopen the replica.
func (r *Replica) CloneStored() mvcc.StoredShard {
	return mvcc.StoredShard{State: r.state.CloneVT(), Fences: r.listFences(r.state.Shard.Span())}
}

// IsRemoved reports whether the host must now close and destroy the replica. One that learns of its
// removal from outside first applies what is committed: a split among that keeps the right half's keys.
func (r *Replica) IsRemoved() bool {
	return r.state.Shard.HasRemoved(r.id) || (r.isRemovalKnown && !r.HasUnappliedEntries())
}

// HasUnappliedEntries reports whether the replica knows of a committed entry that it has not applied, as after a restart.
func (r *Replica) HasUnappliedEntries() bool {
	return r.raft.BasicStatus().GetCommit() > r.state.AppliedIndex
}

// MarkRemoved records that the shard has committed the replica's removal.
func (r *Replica) MarkRemoved() { r.isRemovalKnown = true }

// ObserveDescriptor learns of a removal from a committed descriptor of this shard.
func (r *Replica) ObserveDescriptor(descriptor *wire.Descriptor) {
	if descriptor.HasRemoved(r.id) {
		r.MarkRemoved()
	}
}

func (r *Replica) now() time.Duration { return r.host.Conditions().Now.Monotonic }

func (r *Replica) getPeer(node keyspace.NodeID) *lease.Peer {
	return r.host.Conditions().Peers.GetPeer(node)
}

// Step handles a message from a replica on node from.
func (r *Replica) Step(from keyspace.NodeID, message *raftpb.Message) {
	sender := keyspace.ReplicaID(message.GetFrom())
	switch {
	case message.GetType() == MsgRemoved:
		r.MarkRemoved()
		return
	case !r.wake():
		return
	case r.state.Shard.HasRemoved(sender) && message.GetType() != MsgRelease:
		r.host.SendMessage(from, r.state.Shard.ID(), NewMessage(MsgRemoved, r.id, sender, 0))
		return
	case countsTowardQuorum(message) && !r.isDiskConfirmed(from):
		return
	case r.state.Shard.FindByID(sender) == nil:
		if r.newMembers == nil {
			r.newMembers = map[keyspace.ReplicaID]keyspace.NodeID{}
		}
		r.newMembers[sender] = from
	}
	if r.screenMessage(from, message) {
		r.stepRaft(message)
	}
}

// stepRaft ignores Raft's only error here, a response from a replica that is no longer a member.
func (r *Replica) stepRaft(message *raftpb.Message) { _ = r.raft.Step(message) }

// wake reports whether B4 and S4 let the replica send, vote and answer.
func (r *Replica) wake() bool {
	if r.isAwake {
		return true
	}
	if r.host.Conditions().WaitsForLeases {
		return false
	}
	if r.host.Conditions().WaitsForWitnesses {
		// An unapplied entry may name further voters.
		if r.HasUnappliedEntries() {
			return false
		}
		for _, member := range r.state.Shard.Replicas {
			if member.IsVoter() && member.ID() != r.id && !r.getPeer(member.Node()).HasVouched {
				return false
			}
		}
	}
	r.isAwake = true
	r.scheduleFirstCampaign(r.state.Shard.Replicas[0].ID() == r.id)
	return true
}

// Submit takes a validated request for this shard.
func (r *Replica) Submit(call *Call) {
	switch {
	case !r.holdsKey(call):
		r.host.Redirect(call)
	case isReplicaRead(call.Request) && r.wake() && r.isDiskConfirmed(r.config.Node):
		r.submitReplicaRead(call)
	case r.leader != nil:
		r.submitToLeader(call)
	default:
		r.parkOrRedirect(call)
	}
}

func (r *Replica) holdsKey(call *Call) bool {
	return r.view.Span.Contains(call.tenant(), call.Request.Key)
}

// Tick runs timers. It reports whether the replica now needs a cycle.
func (r *Replica) Tick() bool {
	r.resubmitParked()
	if !r.wake() {
		return r.HasUnappliedEntries()
	}
	if merge := r.state.Merge; merge != nil && !merge.IsFrozen() {
		r.host.QueryMergeOutcome(r.Status(), merge.Partner)
	}
	if r.leader != nil {
		r.tickLeader()
	} else {
		r.tickElection()
	}
	return r.HasWork() || r.currentStatus() != *r.status.Load()
}

// IsIdle reports whether the replica can do without ticks until it gets input, its node's Conditions
// change in more than time and grants, or a watermark is due.
func (r *Replica) IsIdle() bool {
	if r.state.Merge != nil {
		return false
	}
	if l := r.leader; l != nil {
		return l.phase == phaseServing && r.isFitToLead() && l.quorumLostAt == 0 && !l.hasCalls() && r.isSettled() && r.state.Shard.IsStable()
	}
	return len(r.parked) == 0 && r.election.deferredVote == nil && r.isBound() && r.isLeaderAlive()
}

// HasWork reports whether another cycle would make progress without further input.
func (r *Replica) HasWork() bool {
	return r.raft.HasReady() || (r.leader != nil && r.hasLeaderWork())
}

// Close answers every call that the replica holds and invalidates its view.
func (r *Replica) Close() {
	r.view.invalidate()
	if r.leader != nil {
		r.endLeadership()
	}
	for _, call := range r.parked {
		call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT})
	}
	r.parked = nil
}
