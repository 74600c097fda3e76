package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// maxReleaseDelay bounds the memory that a slow fetch keeps in the log's cache.
const maxReleaseDelay = 200 * time.Millisecond

// Fetch reads evicted entries for a lagging follower. Each may take a disk read, for which the member's task must not wait.
type Fetch struct {
	log       Log
	low, high uint64
	entries   []*raftpb.Entry
}

// GetBounds returns the index after which the entries start, and their largest size.
func (f *Fetch) GetBounds() (index uint64, maxBytes int64) { return f.low - 1, maxMessageBytes }

// Run may be called on any task. The log itself reports a failed read, and Raft sends a snapshot in place of truncated entries.
func (f *Fetch) Run() { f.entries, _ = f.log.Entries(f.low, f.high, maxMessageBytes) }

// fetcher gives Raft the applied entries that the log has evicted. Applied entries never change, so a result is valid in any term.
type fetcher struct {
	// pending has the first indexes of the fetches in progress.
	pending []uint64
	// releaseAt ends the period in which the log keeps newly applied entries, so that a follower reaches the cache with its last fetch.
	releaseAt time.Duration
	// finished is set during FinishFetch.
	finished *Fetch
}

// readEntries implements raft.Storage's Entries. An empty result makes Raft postpone its append.
func (m *Member) readEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	f := &m.fetcher
	switch {
	// Raft reads the entries above the applied index to apply them, and cannot postpone that. Only a restart evicts those.
	case low > m.state.AppliedIndex || !m.log.IsEvicted(low):
		return m.log.Entries(low, high, maxBytes)
	case f.finished != nil && f.finished.low == low:
		return slices.Clone(f.finished.entries[:min(uint64(len(f.finished.entries)), high-low)]), nil
	case !slices.Contains(f.pending, low):
		f.pending, f.releaseAt = append(f.pending, low), m.now()+maxReleaseDelay
		m.machine.StartFetch(&Fetch{log: m.log, low: low, high: min(high, m.state.AppliedIndex+1)})
	}
	return nil, nil
}

// isPostponed reports whether an append is empty only because its entries are being fetched. If both were sent, each rejection would cause two more.
func (f *fetcher) isPostponed(message *raftpb.Message) bool {
	return len(message.Entries) == 0 && slices.Contains(f.pending, message.GetIndex()+1)
}

// releaseApplied evicts the applied entries, unless a fetch is about to need them.
func (m *Member) releaseApplied() {
	if len(m.fetcher.pending) == 0 || m.now() >= m.fetcher.releaseAt {
		m.log.Release(m.state.AppliedIndex)
	}
}

// FinishFetch sends the entries of fetch, which has run, to the followers that wait for them.
func (m *Member) FinishFetch(fetch *Fetch) {
	f := &m.fetcher
	f.pending, f.finished = slices.DeleteFunc(f.pending, func(low uint64) bool { return low == fetch.low }), fetch
	nextIndexes := m.getNextIndexes()
	for _, id := range slices.Sorted(maps.Keys(nextIndexes)) {
		if nextIndexes[id] == fetch.low {
			m.resumeAppends(id)
		}
	}
	f.finished = nil
	m.log.Release(m.state.AppliedIndex)
}

// resumeAppends sends until the follower's window is full, or until it needs another fetch.
// Raft has no call for that, but sends one append for each response to a heartbeat. A response without a context confirms no read.
func (m *Member) resumeAppends(id keyspace.ReplicaID) {
	for previous, next := uint64(0), m.getNextIndexes()[id]; next > previous; previous, next = next, m.getNextIndexes()[id] {
		m.stepRaft(NewRaftMessage(raftpb.MsgHeartbeatResp, id, m.id, m.term))
	}
}

// getNextIndexes returns the index that each other member will be sent next. It is empty unless this member leads.
func (m *Member) getNextIndexes() map[keyspace.ReplicaID]uint64 {
	indexes := map[keyspace.ReplicaID]uint64{}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m.leader != nil && id != uint64(m.id) {
			indexes[keyspace.ReplicaID(id)] = progress.Next
		}
	})
	return indexes
}
