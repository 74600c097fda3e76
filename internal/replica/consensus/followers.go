package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// syncInterval paces heartbeats to followers that are neither up to date nor making progress.
	syncInterval = 200 * time.Millisecond
	// urgentSyncInterval replaces it while the leader cannot serve without their answers.
	urgentSyncInterval = 40 * time.Millisecond
	// followerApplyInterval is how often the appends of a busy shard raise the commit index.
	followerApplyInterval = 20 * time.Millisecond
	// maxPromotionLag is how many entries a learner may trail the applied index when it becomes a voter.
	maxPromotionLag = 16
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
	// announcedIndex is the commit index that appends carry until nextAnnouncementAt.
	announcedIndex     *uint64
	nextAnnouncementAt time.Duration
}

// followers schedules a leader's heartbeats and bindings.
type followers struct {
	known []follower
	// pendingBinds are sent at the end of this cycle's Advance.
	pendingBinds []*wire.Replica
	nextSyncAt   time.Duration
	// settledIndex is the log index that all live followers had confirmed at peer table version settledVersion, or 0.
	settledIndex, settledVersion uint64
	// announceUntil ends the period in which followers should apply at once.
	announceUntil time.Duration
}

func (f *followers) getFollower(id keyspace.ReplicaID) *follower {
	for index := range f.known {
		if f.known[index].id == id {
			return &f.known[index]
		}
	}
	f.known = append(f.known, follower{id: id})
	return &f.known[len(f.known)-1]
}

// ScheduleSync makes the next Tick send to the followers that lag.
func (f *followers) ScheduleSync() { f.nextSyncAt = 0 }

// PollFlushedGeneration reports whether member has flushed the freeze of generation, and otherwise asks it again.
func (f *followers) PollFlushedGeneration(member *wire.Replica, generation uint64) bool {
	isFlushed := f.getFollower(member.ID()).flushedGeneration == generation
	if !isFlushed {
		f.pendingBinds = append(f.pendingBinds, member)
	}
	return isFlushed
}

// recordResponse notes a response after which the follower may be missing entries.
func (f *followers) recordResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgHeartbeatResp || response.GetReject() {
		f.getFollower(keyspace.ReplicaID(response.GetFrom())).isProbeDue = true
	}
}

// AnnounceCommits makes followers apply the next entries at once, as a split, a merge or a follower read needs.
func (l *Leader) AnnounceCommits() { l.announceUntil = l.member.now() + syncInterval }

// isCommitNotice reports whether an append only announces a commit index. That, and its
// response, would be half of all messages. The index is sent with the next append or heartbeat instead.
func (l *Leader) isCommitNotice(message *raftpb.Message) bool {
	f := l.getFollower(keyspace.ReplicaID(message.GetTo()))
	isProbe := f.isProbeDue
	f.isProbeDue = false
	return len(message.Entries) == 0 && !isProbe && l.Phase == PhaseServing && l.member.now() >= l.announceUntil
}

// delayCommitIndex lowers the commit index of an append, which is always safe, so that the follower applies many entries at once. l may be nil.
func (l *Leader) delayCommitIndex(message *raftpb.Message) {
	if l == nil || l.Phase != PhaseServing || len(message.Entries) == 0 {
		return
	}
	f, now := l.getFollower(keyspace.ReplicaID(message.GetTo())), l.member.now()
	if now >= f.nextAnnouncementAt || now < l.announceUntil {
		f.announcedIndex, f.nextAnnouncementAt = new(message.GetCommit()), now+followerApplyInterval
	}
	message.Commit = f.announcedIndex
}

func (l *Leader) receiveBound(sender keyspace.ReplicaID, bound *wire.Bound) {
	if l.Term != bound.Term {
		return
	}
	f := l.getFollower(sender)
	f.boundEpoch, f.commitIndex = lease.Epoch(bound.Epoch), max(f.commitIndex, bound.CommitIndex)
	f.flushedGeneration = max(f.flushedGeneration, bound.FlushedGeneration)
	l.quorumGrant = quorumGrant{}
	l.member.machine.RetryCalls()
}

// visitProgress calls visit for each other live member.
func (l *Leader) visitProgress(visit func(*wire.Replica, tracker.Progress)) {
	m := l.member
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if member := m.state.Shard.FindByID(keyspace.ReplicaID(id)); member != nil && member.ID() != m.id && m.IsAlive(member) {
			visit(member, progress)
		}
	})
}

func (l *Leader) getProgress(member *wire.Replica) (result tracker.Progress) {
	l.visitProgress(func(other *wire.Replica, progress tracker.Progress) {
		if other.ID() == member.ID() {
			result = progress
		}
	})
	return result
}

// HasCaughtUp reports whether member is close enough to become a voter, or the leader.
func (l *Leader) HasCaughtUp(member *wire.Replica) bool {
	progress := l.getProgress(member)
	return progress.State == tracker.StateReplicate && progress.Match+maxPromotionLag >= l.member.state.AppliedIndex
}

// MeasureLag returns the applied entries that member lacks. isKnown is false until it has acknowledged one, and while it needs a snapshot.
func (l *Leader) MeasureLag(member *wire.Replica) (entryCount uint64, isKnown bool) {
	progress, appliedIndex := l.getProgress(member), l.member.state.AppliedIndex
	return appliedIndex - min(progress.Match, appliedIndex), progress.Match > 0 && progress.State != tracker.StateSnapshot
}

// syncFollowers sends a heartbeat and a binding to each live follower that lacks one, or that
// lags without progress. Once all have confirmed the last commit, the shard sends nothing.
func (l *Leader) syncFollowers() {
	m, peers := l.member, l.member.host.Conditions().Peers
	l.nextSyncAt = m.now() + syncInterval
	if l.quorumLostAt != 0 {
		l.nextSyncAt = m.now() + urgentSyncInterval + peers.RoundTrip
	}
	lastIndex, _ := m.log.LastIndex()
	retainIndex := uint64(math.MaxUint64)
	var unsynced []*wire.Replica
	l.settledIndex, l.settledVersion = lastIndex, peers.Version
	l.visitProgress(func(member *wire.Replica, progress tracker.Progress) {
		retainIndex = min(retainIndex, getRetainIndex(progress))
		if slices.Contains(m.snapshotTargets, member.ID()) {
			retainIndex = 0
		}
		_, isBound := l.findGrant(member)
		f := l.getFollower(member.ID())
		if !isBound || f.commitIndex < lastIndex || progress.State != tracker.StateReplicate {
			l.settledIndex = 0
			if !isBound || progress.Match == f.syncedMatch {
				unsynced = append(unsynced, member)
			}
		}
		f.syncedMatch = progress.Match
	})
	m.retainIndex.Store(retainIndex)
	if len(unsynced) > 0 || m.machine.HasUnconfirmedReads() {
		m.raft.Tick()
	}
	l.pendingBinds = append(l.pendingBinds, unsynced...)
}

// sendBinds runs after Raft's own messages, so that a follower has entered the term when its binding arrives.
func (l *Leader) sendBinds() {
	for _, member := range l.pendingBinds {
		l.member.sendControl(member.ID(), &wire.ReplicaMessage{Bind: &wire.Bind{Term: l.Term, CommitIndex: l.member.commitIndex}})
	}
	l.pendingBinds = slices.Delete(l.pendingBinds, 0, len(l.pendingBinds))
}

// isSettled reports whether the last sync found nothing to do, and neither the log nor any epoch has changed since.
func (l *Leader) isSettled() bool {
	lastIndex, _ := l.member.log.LastIndex()
	return l.settledIndex == lastIndex && l.settledVersion == l.member.host.Conditions().Peers.Version
}

// RetainIndex returns the highest log index that live followers no longer need. Any task may call it.
func (m *Member) RetainIndex() uint64 { return m.retainIndex.Load() }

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
