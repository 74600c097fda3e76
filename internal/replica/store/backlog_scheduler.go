package store

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// The backlogs in flight to one peer may take Config.AdmissionBytes divided by backlogShareDivisor.
	backlogShareDivisor = 4
	// maxExemptBacklogBytes is the largest backlog that never queues, so that an election or the catalog does not wait behind a catch-up.
	maxExemptBacklogBytes = 16 << 10
	// backlogTimeout ends the grant of a follower that has stopped acknowledging.
	backlogTimeout = 2 * time.Second
)

// backlogScheduler pauses and resumes the lagging followers of all shards that this node leads. Raft sends a backlog only in
// answer to a response, and bounds it only for each shard. So a follower is paused by holding its response, and resumed by
// delivering that. A follower waits for its share of the peer's capacity, and for the delay that a full disk has asked for.
type backlogScheduler struct {
	capacityBytes int64
	// resume delivers a held response again. It must not block.
	resume func(envelope)
	// grantCount is the total length of the grants.
	grantCount atomic.Int64
	mutex      sync.Mutex
	peers      map[keyspace.NodeID]*peerBacklogs
}

type peerBacklogs struct {
	// grantedBytes is the sum of grants.
	grantedBytes int64
	grants       map[keyspace.ShardID]backlog
	// queue has the keys of waiting, oldest first.
	queue   []keyspace.ShardID
	waiting map[keyspace.ShardID]backlog
	// pauses has the shards that the peer has refused for lack of space.
	pauses map[keyspace.ShardID]followerPause
}

// followerPause follows a refusal. wasFull and wasNeeded describe the follower at that time.
type followerPause struct {
	until              time.Duration
	wasFull, wasNeeded bool
}

// isActive is false once the follower may accept what it has refused: it is no longer full, or has become needed.
func (p followerPause) isActive(now time.Duration, isFull bool, isNeeded func() bool) bool {
	return now < p.until && (!p.wasFull || (isFull && (p.wasNeeded || !isNeeded())))
}

// backlog is the entries up to lastIndex that response would make a leader send.
type backlog struct {
	response  envelope
	shard     *wire.Descriptor
	byteCount int64
	lastIndex uint64
	// isAwaited is the result of isCommitSlow at the last response.
	isAwaited bool
	// expiresAt is set with the grant.
	expiresAt time.Duration
}

// admitResponse reports whether the replica in slot should see received now.
func (s *backlogScheduler) admitResponse(slot *slot, received envelope, conditions *consensus.Conditions) bool {
	member, message, now := slot.replica.Member, received.message.Raft, conditions.Now.Monotonic
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() && s.grantCount.Load() > 0 {
		s.recordAcknowledgement(received.node, slot.id, message.GetIndex(), now)
	}
	byteCount, hasBacklog := measureBacklog(slot, message)
	if !hasBacklog {
		return true
	}
	// The leader's next heartbeat causes another response.
	if s.getPause(received.node, slot.id).isActive(now, conditions.Peers.GetPeer(received.node).DiskFull, member.NeedsFullVoter) {
		return false
	}
	lastIndex, _ := slot.log.LastIndex()
	return byteCount <= maxExemptBacklogBytes || s.requestGrant(backlog{
		response: received, shard: slot.replica.State().Shard, byteCount: byteCount, lastIndex: lastIndex, isAwaited: isCommitSlow(slot.replica, conditions.Peers),
	}, now)
}

// measureBacklog returns the size of what response would make the replica in slot send.
func measureBacklog(slot *slot, response *raftpb.Message) (byteCount int64, hasBacklog bool) {
	if slot.replica == nil {
		return 0, false
	}
	index, hasBacklog := slot.replica.Member.FindBacklog(response)
	if hasBacklog {
		byteCount = slot.log.MeasureSuffix(index, consensus.MaxBacklogBytes)
	}
	return byteCount, hasBacklog
}

// resumeFollower delivers a held response. It returns the grant at once if the shard no longer needs it, as after a change of leader.
func (w *worker) resumeFollower(response envelope) {
	w.post(input{action: func() {
		if byteCount, _ := measureBacklog(w.getSlot(response.shard), response.message.Raft); byteCount == 0 {
			w.store.backlogs.recordAcknowledgement(response.node, response.shard, math.MaxUint64, w.conditions.Now.Monotonic)
		}
		w.deliver(response)
	}})
}

// lockPeer locks s.mutex.
func (s *backlogScheduler) lockPeer(node keyspace.NodeID) *peerBacklogs {
	s.mutex.Lock()
	if s.peers[node] == nil {
		s.peers[node] = &peerBacklogs{
			grants: map[keyspace.ShardID]backlog{}, waiting: map[keyspace.ShardID]backlog{}, pauses: map[keyspace.ShardID]followerPause{},
		}
	}
	return s.peers[node]
}

// requestGrant reports whether the backlog may be sent now, and otherwise holds its response. The grant that crosses the capacity still fits.
func (s *backlogScheduler) requestGrant(requested backlog, now time.Duration) bool {
	peer, id := s.lockPeer(requested.response.node), requested.response.shard
	defer s.mutex.Unlock()
	if _, isGranted := peer.grants[id]; isGranted {
		return true
	}
	if peer.grantedBytes < s.capacityBytes { // The queue is empty.
		s.addGrant(peer, requested, now)
		return true
	}
	if _, isWaiting := peer.waiting[id]; !isWaiting {
		peer.queue = append(peer.queue, id)
	}
	peer.waiting[id] = requested
	return false
}

func (s *backlogScheduler) addGrant(peer *peerBacklogs, granted backlog, now time.Duration) {
	peer.grants[granted.response.shard] = backlog{byteCount: granted.byteCount, lastIndex: granted.lastIndex, expiresAt: now + backlogTimeout}
	peer.grantedBytes += granted.byteCount
	s.grantCount.Add(1)
}

// endGrant passes the shard's grant, if any, to the next in the queue.
func (s *backlogScheduler) endGrant(peer *peerBacklogs, id keyspace.ShardID, now time.Duration) {
	if ended, isGranted := peer.grants[id]; isGranted {
		delete(peer.grants, id)
		peer.grantedBytes -= ended.byteCount
		s.grantCount.Add(-1)
	}
	for ; len(peer.queue) > 0 && peer.grantedBytes < s.capacityBytes; peer.queue = peer.queue[1:] {
		next := peer.waiting[peer.queue[0]]
		delete(peer.waiting, peer.queue[0])
		s.addGrant(peer, next, now)
		s.resume(next.response)
	}
}

// recordAcknowledgement ends or extends the grant of a follower that has stored the entries up to index.
func (s *backlogScheduler) recordAcknowledgement(node keyspace.NodeID, id keyspace.ShardID, index uint64, now time.Duration) {
	peer := s.lockPeer(node)
	defer s.mutex.Unlock()
	if granted, isGranted := peer.grants[id]; isGranted && index < granted.lastIndex {
		granted.expiresAt = now + backlogTimeout
		peer.grants[id] = granted
	} else {
		s.endGrant(peer, id, now)
	}
}

// pauseFollower also frees the grant of a backlog that does not fit on the node's disk, since those of other shards may free that disk.
func (s *backlogScheduler) pauseFollower(node keyspace.NodeID, id keyspace.ShardID, pause followerPause, now time.Duration) {
	peer := s.lockPeer(node)
	defer s.mutex.Unlock()
	peer.pauses[id] = pause
	s.endGrant(peer, id, now)
}

func (s *backlogScheduler) getPause(node keyspace.NodeID, id keyspace.ShardID) followerPause {
	peer := s.lockPeer(node)
	defer s.mutex.Unlock()
	return peer.pauses[id]
}

// extendGrants renews the grants of ids, whose followers cannot acknowledge entries that wait in the fetchQueue.
func (s *backlogScheduler) extendGrants(ids []keyspace.ShardID, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range s.peers {
		for _, id := range ids {
			if granted, isGranted := peer.grants[id]; isGranted {
				granted.expiresAt = now + backlogTimeout
				peer.grants[id] = granted
			}
		}
	}
}

// hasWaiter reports whether a backlog that is awaited, or whose shard matches, waits for a grant.
func (s *backlogScheduler) hasWaiter(matches func(*wire.Descriptor) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range s.peers {
		for _, waiting := range peer.waiting {
			if waiting.isAwaited || matches(waiting.shard) {
				return true
			}
		}
	}
	return false
}

// markLaggingPeers sets IsLagging for the peers that are receiving a backlog.
func (s *backlogScheduler) markLaggingPeers(samples []health.PeerSample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range samples {
		peer := s.peers[keyspace.NodeID(samples[index].Node)]
		samples[index].IsLagging = peer != nil && len(peer.grants) > 0
	}
}

// removeExpired visits the grants in a fixed order, which the simulator needs.
func (s *backlogScheduler) removeExpired(now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range slices.Sorted(maps.Keys(s.peers)) {
		peer := s.peers[node]
		maps.DeleteFunc(peer.pauses, func(_ keyspace.ShardID, pause followerPause) bool { return pause.until <= now })
		for _, id := range slices.Sorted(maps.Keys(peer.grants)) {
			if peer.grants[id].expiresAt <= now {
				s.endGrant(peer, id, now)
			}
		}
	}
}
