package lease

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Epoch is one uninterrupted period in which a node supports a peer. It never repeats; zero means none.
type Epoch uint64

// Grant is what a peer has promised to this node.
type Grant struct {
	Epoch Epoch
	// LeaseUntil is the local monotonic time before which Epoch cannot end.
	LeaseUntil time.Duration
	Ceiling    hlc.Timestamp
}

// Peer is what is known about one other node.
type Peer struct {
	Node keyspace.NodeID
	// Boot is the run that frames are admitted from.
	Boot BootID
	// Runs ends with Boot, and was admitted at AdmittedAt. It is empty until this run has heard from the peer.
	Runs       RunHistory
	AdmittedAt time.Duration
	// IsObservedSyncDurable is set once this node would remember Boot after a restart.
	IsObservedSyncDurable bool
	// Epoch is this node's epoch for the peer.
	Epoch Epoch
	// PreviousEpoch is that of the run before Boot, until its leases expire. That run may continue on a copy of the disk.
	PreviousEpoch Epoch
	Grant         Grant
	// SyncLatency and these flags are the peer's own reports.
	SyncLatency                                                                                              time.Duration
	DiskFull, DiskExhausted, ClockUnhealthy, IsDraining, IsCatchingUp, IsOverloaded, IsDegraded, HasHungRead bool
	// HeartbeatAt is when the newest heartbeat of Boot arrived, if hasHeartbeat.
	HeartbeatAt time.Duration
	// Wall is the peer's wall clock in that heartbeat.
	Wall time.Duration

	hasHeartbeat bool
	roundTrip    time.Duration
	// lastEcho is the echo_monotonic of the newest sample of roundTrip.
	lastEcho int64
	// lastRoundTrip is the lowest since sampledAt.
	lastRoundTrip, sampledAt time.Duration
	hasClock                 bool
	clock                    hlc.OffsetEstimate
}

// HasEpoch reports whether epoch, which is not 0, still binds the replicas of this node.
func (p *Peer) HasEpoch(epoch Epoch) bool { return epoch == p.Epoch || epoch == p.PreviousEpoch }

// GetRoundTrip returns the smoothed round trip of the heartbeats.
func (p *Peer) GetRoundTrip() time.Duration { return p.roundTrip }

// IsAlive reports whether a frame from the peer arrived within the last Period.
func (p *Peer) IsAlive() bool { return p.Epoch != 0 }

// View is an immutable copy of a table, which workers read without a lock.
type View struct {
	// Version rises whenever an epoch begins or ends, in either direction, or the allow-list changes.
	Version uint64
	// EndedFloor is at or above every ceiling that this node granted in an epoch that has ended (B5).
	EndedFloor hlc.Timestamp
	// MaxGranted is the floor that this node would restart with, and so its grant to itself.
	MaxGranted hlc.Timestamp
	// RoundTrip is the longest recent round trip to a live peer.
	RoundTrip time.Duration
	// Runs is this node's history, which ends with the present run.
	Runs RunHistory

	allowList    *wire.AllowList
	maxClockSkew time.Duration
	// peers is in node order.
	peers []Peer
}

var unknownPeer Peer

// GetPeer returns node's state, which the caller must not modify. An unknown node has the zero state.
func (v *View) GetPeer(node keyspace.NodeID) *Peer {
	low, high := 0, len(v.peers)
	for low < high { // slices.BinarySearchFunc would copy a Peer for each comparison.
		if middle := (low + high) / 2; v.peers[middle].Node < node {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == len(v.peers) || v.peers[low].Node != node {
		return &unknownPeer
	}
	return &v.peers[low]
}

// GetView returns the table's present state.
func (t *Table) GetView() *View { return t.view.Load() }

func (t *Table) publish() {
	view := &View{
		Version: t.version, EndedFloor: t.endedFloor, MaxGranted: t.maxGranted,
		maxClockSkew: t.maxClockSkew, Runs: t.runs, allowList: t.allowList, peers: make([]Peer, len(t.peers)),
	}
	for index, peer := range t.peers {
		view.peers[index] = peer.Peer
		if peer.IsAlive() {
			view.RoundTrip = max(view.RoundTrip, peer.roundTrip)
		}
	}
	t.view.Store(view)
}
