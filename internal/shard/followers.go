package shard

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// syncInterval paces heartbeats to followers that are neither up to date nor making progress.
	syncInterval = 200 * time.Millisecond
	// urgentSyncInterval replaces it while the leader cannot serve without their answers.
	urgentSyncInterval = 40 * time.Millisecond
)

// follower is what a leader knows about another member beyond Raft's own progress.
type follower struct {
	id keyspace.ReplicaID
	// boundEpoch is the epoch of its node in which it confirmed a binding to this term.
	boundEpoch lease.Epoch
	// commitIndex is the highest commit index that it has confirmed.
	commitIndex uint64
	// flushedGeneration is the generation whose freeze it has flushed.
	flushedGeneration uint64
	// isProbeDue is set by a response that Raft may answer with an empty append, to find lost entries.
	isProbeDue bool
	// syncedMatch is its Raft match index at the last sync.
	syncedMatch uint64
}

func (l *leadership) getFollower(id keyspace.ReplicaID) *follower {
	for index := range l.followers {
		if l.followers[index].id == id {
			return &l.followers[index]
		}
	}
	l.followers = append(l.followers, follower{id: id})
	return &l.followers[len(l.followers)-1]
}

func (r *Replica) receiveBound(bound *raftpb.Message) {
	l := r.leader
	if l == nil || l.term != bound.GetTerm() {
		return
	}
	f := l.getFollower(keyspace.ReplicaID(bound.GetFrom()))
	f.boundEpoch, f.commitIndex = lease.Epoch(bound.GetIndex()), max(f.commitIndex, bound.GetCommit())
	f.flushedGeneration = max(f.flushedGeneration, bound.GetLogTerm())
	l.support.isKnown = false
	l.unblock()
}

// recordResponse notes a response after which the follower may be missing entries.
func (r *Replica) recordResponse(response *raftpb.Message) {
	if r.leader != nil && (response.GetType() == raftpb.MsgHeartbeatResp || response.GetReject()) {
		r.leader.getFollower(keyspace.ReplicaID(response.GetFrom())).isProbeDue = true
	}
}

// isCommitNotice reports whether an append only announces a commit index. That, and its
// response, would be half of all messages. The index rides on the next append or heartbeat instead.
func (r *Replica) isCommitNotice(message *raftpb.Message) bool {
	l := r.leader
	if l == nil {
		return false
	}
	f := l.getFollower(keyspace.ReplicaID(message.GetTo()))
	isProbe := f.isProbeDue
	f.isProbeDue = false
	return len(message.Entries) == 0 && !isProbe && l.phase == phaseServing && r.now() >= l.announceUntil
}

// findGrant returns the grant of member's node if it counts for this shard (B2).
func (r *Replica) findGrant(member *wire.Replica) (lease.Grant, bool) {
	if member.ID() == r.id {
		return lease.Grant{LeaseUntil: math.MaxInt64, Ceiling: r.host.Conditions().Peers.MaxGranted}, true
	}
	if grant := r.getPeer(member.Node()).Grant; grant.Epoch != 0 && grant.Epoch == r.leader.getFollower(member.ID()).boundEpoch {
		return grant, true
	}
	return lease.Grant{}, false
}

// support is the highest ceiling and lease that a majority of bound voters has granted.
type support struct {
	// The values are for peers and the applied descriptor, if isKnown. They are never carried over
	// to another configuration: grants bind only elections one membership step away, and the
	// high-water mark in each step's entry binds the later ones (B6).
	isKnown    bool
	peers      *lease.Snapshot
	ceiling    hlc.Timestamp
	leaseUntil time.Duration
}

func (r *Replica) getSupport() *support {
	s, peers, descriptor := &r.leader.support, r.host.Conditions().Peers, r.state.Shard
	if s.isKnown && s.peers == peers {
		return s
	}
	*s = support{isKnown: true, peers: peers}
	for _, member := range descriptor.Replicas {
		candidate, _ := r.findGrant(member)
		if candidate.Ceiling > s.ceiling && r.hasGrantQuorum(func(grant lease.Grant) bool { return grant.Ceiling >= candidate.Ceiling }) {
			s.ceiling = candidate.Ceiling
		}
		if candidate.LeaseUntil > s.leaseUntil && r.hasGrantQuorum(func(grant lease.Grant) bool { return grant.LeaseUntil >= candidate.LeaseUntil }) {
			s.leaseUntil = candidate.LeaseUntil
		}
	}
	return s
}

func (r *Replica) hasGrantQuorum(predicate func(lease.Grant) bool) bool {
	return r.state.Shard.HasQuorum(func(member *wire.Replica) bool {
		grant, isBound := r.findGrant(member)
		return isBound && predicate(grant)
	})
}

// hasLease reports whether no other replica can have become leader by the start of this cycle.
func (r *Replica) hasLease() bool { return r.now() < r.getSupport().leaseUntil }

// hasQuorum reports whether a majority is alive, bound and accepts the leader's clock.
func (r *Replica) hasQuorum() bool {
	return r.state.Shard.HasQuorum(func(member *wire.Replica) bool {
		_, isBound := r.findGrant(member)
		return isBound && r.isAlive(member) && r.agreesWithClock(member)
	})
}

func (r *Replica) isAlive(member *wire.Replica) bool {
	return member.ID() == r.id || r.getPeer(member.Node()).IsAlive()
}

func (r *Replica) agreesWithClock(member *wire.Replica) bool {
	conditions := r.host.Conditions()
	return member.ID() == r.id || conditions.Peers.AgreesWithClock(member.Node(), conditions.Now)
}

// visitProgress calls visit for each other live member.
func (r *Replica) visitProgress(visit func(*wire.Replica, tracker.Progress)) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member := r.state.Shard.FindByID(keyspace.ReplicaID(id)); member != nil && member.ID() != r.id && r.isAlive(member) {
			visit(member, progress)
		}
	})
}

// syncFollowers sends a heartbeat and a binding to each live follower that lacks one, or that
// lags without progress. Once all have confirmed the last commit, the shard sends nothing.
func (r *Replica) syncFollowers() {
	l := r.leader
	l.nextSyncAt = r.now() + syncInterval
	if l.quorumLostAt != 0 {
		l.nextSyncAt = r.now() + urgentSyncInterval + r.host.Conditions().Peers.RoundTrip
	}
	lastIndex, _ := r.log.LastIndex()
	retainIndex := uint64(math.MaxUint64)
	var unsynced []*wire.Replica
	l.settledIndex, l.settledVersion = lastIndex, r.host.Conditions().Peers.Version
	r.visitProgress(func(member *wire.Replica, progress tracker.Progress) {
		retainIndex = min(retainIndex, getRetainIndex(progress))
		if slices.Contains(r.snapshotTargets, member.ID()) {
			retainIndex = 0
		}
		_, isBound := r.findGrant(member)
		f := l.getFollower(member.ID())
		if !isBound || f.commitIndex < lastIndex || progress.State != tracker.StateReplicate {
			l.settledIndex = 0
			if !isBound || progress.Match == f.syncedMatch {
				unsynced = append(unsynced, member)
			}
		}
		f.syncedMatch = progress.Match
	})
	r.retainIndex.Store(retainIndex)
	if len(unsynced) > 0 || len(l.rounds) > 0 {
		r.raft.Tick()
	}
	l.pendingBinds = append(l.pendingBinds, unsynced...)
}

// sendBinds runs after Raft's own messages, so that a follower has entered the term when its binding arrives.
func (r *Replica) sendBinds() {
	l := r.leader
	for _, member := range l.pendingBinds {
		bind := NewMessage(MsgBind, r.id, member.ID(), l.term)
		bind.Commit = new(r.commitIndex)
		r.send(bind)
	}
	l.pendingBinds = slices.Delete(l.pendingBinds, 0, len(l.pendingBinds))
}

// isSettled reports whether the last sync found nothing to do, and neither the log nor any epoch has changed since.
func (r *Replica) isSettled() bool {
	lastIndex, _ := r.log.LastIndex()
	return r.leader.settledIndex == lastIndex && r.leader.settledVersion == r.host.Conditions().Peers.Version
}

// getRetainIndex returns the index after which a follower needs entries to catch up without another snapshot.
func getRetainIndex(progress tracker.Progress) uint64 {
	switch progress.State {
	case tracker.StateSnapshot:
		return progress.PendingSnapshot
	case tracker.StateProbe:
		return progress.Next - 1
	default:
		return progress.Match
	}
}
