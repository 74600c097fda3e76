package store

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
)

const (
	// The backlogs in flight to one peer may take Config.AdmissionBytes divided by backlogShareDivisor.
	backlogShareDivisor = 4
	// maxExemptBacklogBytes is the largest backlog that never waits, so that an election or the catalog does not wait behind a catch-up.
	maxExemptBacklogBytes = 16 << 10
	// backlogTimeout ends the grant of a follower that has stopped acknowledging.
	backlogTimeout = 2 * time.Second
)

// backlogBudget bounds the entries that the leaders of all shards read for one lagging peer. Raft bounds them only for each shard,
// and sends a backlog when the follower responds. A response beyond the budget is therefore dropped.
// The leader's next heartbeat causes another. The zero value is ready for use.
type backlogBudget struct {
	// grantCount is the total length of the maps in grants.
	grantCount atomic.Int64
	mutex      sync.Mutex
	grants     map[keyspace.NodeID]map[keyspace.ShardID]backlogGrant
}

type backlogGrant struct {
	byteCount int64
	// lastIndex ends the backlog.
	lastIndex uint64
	expiresAt time.Duration
	// isSuspended refuses the shard until expiresAt or an acknowledgement. byteCount and lastIndex are then 0.
	isSuspended bool
}

// admitResponse reports whether the replica in slot should see received.
func (w *worker) admitResponse(slot *slot, received envelope) bool {
	budget, now := &w.store.admission.backlogs, w.conditions.Now.Monotonic
	peer, message := received.node, received.message.Raft
	// Without another voter, the leader needs this follower's responses to confirm its reads.
	if received.message.Control.GetSnapshotRequest() != nil && !w.hasUnavailableVoter(slot) {
		budget.suspendGrant(peer, slot.id, now)
	}
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		budget.recordAcknowledgement(peer, slot.id, message.GetIndex(), now)
	}
	index, hasBacklog := slot.replica.Member.FindBacklog(message)
	if !hasBacklog {
		return true
	}
	lastIndex, _ := slot.log.LastIndex()
	grant := backlogGrant{byteCount: slot.log.MeasureSuffix(index, consensus.MaxBacklogBytes), lastIndex: lastIndex, expiresAt: now + backlogTimeout}
	capacity := cmp.Or(w.store.config.AdmissionBytes, defaultAdmissionBytes) / backlogShareDivisor
	return grant.byteCount <= maxExemptBacklogBytes || budget.tryGrant(peer, slot.id, grant, capacity, now)
}

// tryGrant reports whether shard has a grant for peer. The grant that crosses capacity still fits.
func (b *backlogBudget) tryGrant(peer keyspace.NodeID, shard keyspace.ShardID, grant backlogGrant, capacity int64, now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeExpired(now)
	if existing, isGranted := b.grants[peer][shard]; isGranted {
		return !existing.isSuspended
	}
	for _, other := range b.grants[peer] {
		capacity -= other.byteCount
	}
	if capacity <= 0 {
		return false
	}
	if b.grants == nil {
		b.grants = map[keyspace.NodeID]map[keyspace.ShardID]backlogGrant{}
	}
	if b.grants[peer] == nil {
		b.grants[peer] = map[keyspace.ShardID]backlogGrant{}
	}
	b.grants[peer][shard] = grant
	b.grantCount.Add(1)
	return true
}

// suspendGrant passes the grant of a backlog that does not fit on peer's disk to the other shards, whose backlogs may free that disk.
func (b *backlogBudget) suspendGrant(peer keyspace.NodeID, shard keyspace.ShardID, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if grant, isGranted := b.grants[peer][shard]; isGranted && !grant.isSuspended {
		b.grants[peer][shard] = backlogGrant{expiresAt: now + backlogRetryDelay, isSuspended: true}
	}
}

// recordAcknowledgement ends or extends the grant of a follower that has stored the entries up to index.
func (b *backlogBudget) recordAcknowledgement(peer keyspace.NodeID, shard keyspace.ShardID, index uint64, now time.Duration) {
	if b.grantCount.Load() == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch grant, isGranted := b.grants[peer][shard]; {
	case !isGranted:
	case index >= grant.lastIndex:
		delete(b.grants[peer], shard)
		b.grantCount.Add(-1)
	default:
		grant.expiresAt = now + backlogTimeout
		b.grants[peer][shard] = grant
	}
}

// removeExpired requires b.mutex.
func (b *backlogBudget) removeExpired(now time.Duration) {
	grantCount := 0
	for _, grants := range b.grants {
		maps.DeleteFunc(grants, func(_ keyspace.ShardID, grant backlogGrant) bool { return grant.expiresAt <= now })
		grantCount += len(grants)
	}
	b.grantCount.Store(int64(grantCount))
}
