// Package consensus decides who may vote for and lead one shard. It wraps a Raft member with
// elections, the bindings behind leases and ceilings (Promise), and recovery after a restart (recovery).
//
// A Member is a state machine for one task at a time. It does no I/O and starts no goroutine: time,
// randomness and messaging come from its Host, and its Log only buffers. The host runs it in cycles:
// any number of Step and Tick calls; Prepare; proposals; Advance; and Finish, once what Advance applied is stored.
package consensus

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// ErrRolledBack means that the node's disk holds less than the node has acknowledged (S4).
var ErrRolledBack = errors.New("the data directory is older than what this node has acknowledged")

// Host is the node as one member sees it.
type Host interface {
	// Conditions returns the node's state at the start of the current cycle.
	Conditions() *Conditions
	// RandomDuration returns a duration in [0, limit).
	RandomDuration(limit time.Duration) time.Duration
	// SendMessage queues message for another node. It may be lost.
	SendMessage(to keyspace.NodeID, shard keyspace.ShardID, message Message)
	// IsNodeLost reports whether node is permanently lost, so that waiting for it could save nothing.
	IsNodeLost(node keyspace.NodeID) bool
	// IsUnreplicated reports whether the cluster is known to be too small for a shard to have a second voter.
	IsUnreplicated() bool
	// IsSpanConfirmed reports whether the node is known to have forgotten nothing that it did for the keys of span (R1).
	IsSpanConfirmed(span keyspace.Span) bool
	// ConfirmSpan records that. It outlasts the process only once the log, and a max_granted of at least floor, are durable.
	ConfirmSpan(span keyspace.Span, floor hlc.Timestamp)
	// Fail stops the node.
	Fail(err error)
}

// Conditions is the state of the node that every member in a cycle shares.
type Conditions struct {
	// Now was read after the cycle's requests had arrived.
	Now   hlc.Reading
	Peers *lease.View
	// SyncedSequence is the newest write of the Raft log that may be acknowledged.
	SyncedSequence raftlog.Sequence
	// SyncLatency is the duration of the log's longest recent sync, or of the one in progress.
	SyncLatency time.Duration
	// IsDiskStalled is set while one sync takes so long that a leadership transfer would cost less.
	IsDiskStalled bool
	IsDiskFull    bool
	// IsDraining asks leaders to transfer their leaderships, because the node is about to stop.
	IsDraining bool
	// IsDegraded asks leaders to transfer leadership to a member that is not, because the node is slower than its peers.
	IsDegraded bool
	// HasHungRead asks leaders to transfer leadership to any member without a hung read, even a slow one.
	HasHungRead bool
	// IsOverloaded is what the node's heartbeats tell its peers.
	IsOverloaded bool
	// LeaderTransferShare is the part of its shards, from 0 to 1, to which IsDegraded applies so far.
	LeaderTransferShare float64
	// WaitsForLeases keeps a member silent while leaders may count on promises of the node's previous run (B4).
	WaitsForLeases bool
	// Checkpoint is nil unless the catalog holds one from before this run that the disk satisfies.
	Checkpoint *Checkpoint
}

// IsClockHealthy reports whether the cluster accepts the node's clock (T6).
func (c *Conditions) IsClockHealthy() bool { return !c.Now.IsUnverified }

// Checkpoint says that the disk holds everything that the node did for Spans, apart from its exchanges with Peers (R4).
type Checkpoint struct {
	Spans keyspace.SpanSet
	Peers []*wire.PeerRun
}

// StateMachine is the replica as its member sees it.
type StateMachine interface {
	// ApplyEntries applies committed entries to the state that was passed to Open.
	ApplyEntries(entries []*raftpb.Entry)
	// BeginLeadership and EndLeadership enclose each term as leader. successor is 0 unless the leader transferred leadership.
	BeginLeadership(leader *Leader)
	EndLeadership(successor keyspace.NodeID)
	// RetryCalls follows a change of the leader or of its followers' bindings.
	RetryCalls()
	// ConfirmReads takes the results of Leader.RequestReadIndex.
	ConfirmReads(states []raft.ReadState)
	// HasUnconfirmedReads reports whether such a result is outstanding.
	HasUnconfirmedReads() bool
	// FinishProposals answers the leader's proposals that are applied and stored.
	FinishProposals()
	// HasProposals reports whether the leader has proposed an entry that it has not answered.
	HasProposals() bool
	// GetFlushedGeneration returns the generation whose freeze the replica has flushed, or 0.
	GetFlushedGeneration() uint64
	// SendSnapshot starts a transfer, which ends with Member.ReportSnapshot.
	SendSnapshot(to *wire.Replica)
	// StartFetch runs fetch on another task, and then passes it to Member.FinishFetch.
	StartFetch(fetch *Fetch)
}

// Config is shared by all members on a node.
type Config struct {
	Node     keyspace.NodeID
	Counters *Counters
	Logger   *slog.Logger
}

// Counters are totals over all members on a node.
type Counters struct {
	EntriesProposed atomic.Uint64
	// Elections counts campaigns that raised the term.
	Elections       atomic.Uint64
	LeaderTransfers atomic.Uint64
}
