package store

import (
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A busy node fetches catchUpFactor times as fast as its log grows, so a voter and a learner both catch up under any load.
	catchUpFactor = 3
	// minCatchUpRate is in bytes a second. A node with fewer than minPacedRequestRate requests a second delays no fetch.
	minCatchUpRate, minPacedRequestRate = 4 << 20, 200
	// maxFetchBurstBytes is the most credit that an empty queue keeps.
	maxFetchBurstBytes = 1 << 20
	// A shard's fetches are not paced while its commits take longer than both of these, whatever the cause.
	minAwaitedCommitDelay, awaitedRoundTrips = 50 * time.Millisecond, 4
	// fetchPollInterval separates the checks of the waiting fetches.
	fetchPollInterval = 10 * time.Millisecond
)

// queuedFetch reads byteCount bytes of entries for a lagging follower of shard, and has them sent.
type queuedFetch struct {
	shard     *wire.Descriptor
	byteCount int64
	isAwaited bool
	run       func()
}

// fetchQueue paces the entries that this node sends to all its lagging followers. At full speed, the backlog of a
// returning zone would take the cores, the disk and the network from the requests. It is safe for concurrent use.
type fetchQueue struct {
	store   *Store
	trigger *task.Trigger
	mutex   sync.Mutex
	// waiting is oldest first. The first may start while creditBytes is not negative.
	waiting     []queuedFetch
	creditBytes int64
	// creditBytes last grew at creditedAt, when the log was at logPosition.
	creditedAt  time.Duration
	logPosition int64
	// isBusy describes the maintenanceInterval at whose end the node had taken requestCount requests.
	isBusy       bool
	requestCount uint64
}

func newFetchQueue(s *Store) *fetchQueue {
	q := &fetchQueue{store: s}
	q.trigger = task.NewTrigger(s.tasks, func() {
		for s.config.Runtime.Sleep(s.ctx, fetchPollInterval) == nil {
			if q.startDueFetches() == 0 {
				return
			}
		}
	})
	return q
}

func (q *fetchQueue) add(fetch queuedFetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.addCredit()
		q.creditBytes = min(q.creditBytes, maxFetchBurstBytes)
	}
	if !q.startIfDue(fetch, len(q.waiting) == 0) {
		q.waiting = append(q.waiting, fetch)
		q.trigger.Fire()
	}
}

func (q *fetchQueue) startDueFetches() (waitingCount int) {
	// The waiting fetches hold their grants, which a shard that cannot commit may need.
	blocksGrant := q.store.backlogs.hasWaiter(q.mayBlockCommits)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.addCredit(); blocksGrant {
		for _, fetch := range q.waiting {
			q.store.reads.fetchPool.Submit(fetch.run)
		}
		q.waiting = nil
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(fetch queuedFetch) bool { return q.startIfDue(fetch, true) })
	return len(q.waiting)
}

// addCredit requires q.mutex.
func (q *fetchQueue) addCredit() {
	now, position := q.store.ReadMonotonic(), q.store.config.Log.GetSyncedPosition()
	q.creditBytes += max(int64((now-q.creditedAt).Seconds()*minCatchUpRate), catchUpFactor*(position-q.logPosition))
	q.creditedAt, q.logPosition = now, position
}

// startIfDue requires q.mutex.
func (q *fetchQueue) startIfDue(fetch queuedFetch, mayUseCredit bool) bool {
	if q.isBusy && !fetch.isAwaited && !q.mayBlockCommits(fetch.shard) {
		if !mayUseCredit || q.creditBytes < 0 {
			return false
		}
		q.creditBytes -= fetch.byteCount
	}
	q.store.reads.fetchPool.Submit(fetch.run)
	return true
}

// mayBlockCommits reports whether the majority of shard may need a lagging follower, because some voter is down, slow or full.
func (q *fetchQueue) mayBlockCommits(shard *wire.Descriptor) bool {
	s := q.store
	return slices.ContainsFunc(shard.Replicas, func(member *wire.Replica) bool {
		peer := s.peers.GetView().GetPeer(member.Node())
		return member.IsVoter() && member.Node() != s.config.Node && (!peer.IsAlive() || peer.IsDegraded || peer.SyncLatency > lease.MaxFastSyncLatency || peer.DiskFull)
	})
}

// isCommitSlow reports whether the nearest follower of replica, which may be the lagging one, could commit its writes much sooner.
// The round trip to another follower would include the queue of a narrow link.
func isCommitSlow(replica *shard.Replica, peers *lease.View) bool {
	roundTrip := peers.RoundTrip
	for _, member := range replica.Status().Descriptor.Replicas {
		if peer := peers.GetPeer(member.Node()); member.IsVoter() && peer.IsAlive() && peer.GetRoundTrip() > 0 {
			roundTrip = min(roundTrip, peer.GetRoundTrip())
		}
	}
	return replica.GetCommitDelay() > max(minAwaitedCommitDelay, awaitedRoundTrips*roundTrip)
}

// sampleLoad runs in each maintenanceInterval.
func (q *fetchQueue) sampleLoad() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requestCount := q.store.counters.requests.Load()
	q.isBusy, q.requestCount = float64(requestCount-q.requestCount) >= minPacedRequestRate*maintenanceInterval.Seconds(), requestCount
}

func (q *fetchQueue) listWaitingShards() (ids []keyspace.ShardID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, fetch := range q.waiting {
		ids = append(ids, fetch.shard.ID())
	}
	return ids
}
