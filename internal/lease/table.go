// Package lease tracks what a node knows about its peers from one heartbeat per
// node pair: whether they are alive, whether their clocks agree with its own
// (T6), and whether their disks went back in time (S4).
//
// It is a state machine: its caller supplies time and carries its messages.
package lease

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// HeartbeatInterval is the time between two heartbeats to one peer.
const HeartbeatInterval = 100 * time.Millisecond

// BootID is a random, non-zero number that identifies one run of a node.
type BootID uint64

// Peer is what is known about one other node. The zero value describes a node that was never heard.
type Peer struct {
	// Boot is the run that frames are admitted from.
	Boot BootID
	// HasVouched is set once the peer has compared this run's starting sequence number with its memory and accepted it.
	HasVouched bool
	// DiskSlow, DiskFull and ClockUnhealthy are the peer's own reports.
	DiskSlow, DiskFull, ClockUnhealthy bool

	isHeard bool
	heardAt time.Duration
	// sequence is the highest log sequence number that the peer has advertised.
	sequence uint64
	// heartbeatAt is when the newest heartbeat of Boot arrived, and heartbeatSentAt the peer's monotonic time in it.
	hasHeartbeat                 bool
	heartbeatAt, heartbeatSentAt time.Duration
	clock                        clockEstimate
}

// IsHeardWithin reports whether a frame from the peer arrived in the period before now.
func (p Peer) IsHeardWithin(period time.Duration, now hlc.Reading) bool {
	return p.isHeard && now.Monotonic-p.heardAt < period
}

// Table holds a node's peers. It is safe for concurrent use.
type Table struct {
	boot         BootID
	maxClockSkew time.Duration

	mutex sync.Mutex
	peers map[keyspace.NodeID]*Peer

	verdict atomic.Pointer[clockVerdict]
}

// NewTable returns a table that remembers witnesses from earlier runs.
func NewTable(boot BootID, maxClockSkew time.Duration, witnesses *wire.Witnesses) *Table {
	table := &Table{boot: boot, maxClockSkew: maxClockSkew, peers: map[keyspace.NodeID]*Peer{}}
	for _, witness := range witnesses.GetPeers() {
		table.peers[keyspace.NodeID(witness.NodeId)] = &Peer{Boot: BootID(witness.BootId), sequence: witness.Sequence}
	}
	return table
}

// GetPeer returns a copy of node's state.
func (t *Table) GetPeer(node keyspace.NodeID) Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer := t.peers[node]; peer != nil {
		return *peer
	}
	return Peer{}
}

// Origin is the part of every frame that identifies the state of the sender's disk.
type Origin struct {
	Boot BootID
	// StartSequence is the log sequence number that this run found on disk.
	StartSequence uint64
	// Sequence is the sender's synced number. StartSequence < Sequence, because a run syncs before it sends.
	Sequence uint64
}

// Admit records a frame from node. It returns false, with the remembered sequence number, if
// the frame's run started below that number: either its disk was rolled back,
// or the frame is a late one from a run that has ended.
func (t *Table) Admit(node keyspace.NodeID, origin Origin, now hlc.Reading) (remembered uint64, admitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[node]
	if peer == nil {
		peer = &Peer{}
		t.peers[node] = peer
	}
	if origin.Boot != peer.Boot {
		if origin.StartSequence < peer.sequence {
			return peer.sequence, false
		}
		*peer = Peer{Boot: origin.Boot, HasVouched: peer.HasVouched}
	}
	peer.sequence = max(peer.sequence, origin.Sequence)
	peer.isHeard, peer.heardAt = true, max(peer.heardAt, now.Monotonic)
	return peer.sequence, true
}

// ListWitnesses returns the sequence numbers to persist, in node order.
func (t *Table) ListWitnesses() *wire.Witnesses {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	witnesses := &wire.Witnesses{}
	for _, node := range slices.Sorted(maps.Keys(t.peers)) {
		peer := t.peers[node]
		witnesses.Peers = append(witnesses.Peers,
			&wire.Witness{NodeId: uint64(node), BootId: uint64(peer.Boot), Sequence: peer.sequence})
	}
	return witnesses
}

// MakeHeartbeat returns the next heartbeat for node. The caller fills in the disk flags.
func (t *Table) MakeHeartbeat(node keyspace.NodeID, now hlc.Reading) *wire.Heartbeat {
	heartbeat := &wire.Heartbeat{
		Wall:           int64(now.Wall),
		Monotonic:      int64(now.Monotonic),
		ClockUnhealthy: !t.IsClockHealthy(now),
	}
	if peer := t.GetPeer(node); peer.hasHeartbeat {
		heartbeat.EchoBootId = uint64(peer.Boot)
		heartbeat.EchoMonotonic = int64(peer.heartbeatSentAt)
		heartbeat.EchoAge = int64(now.Monotonic - peer.heartbeatAt)
	}
	return heartbeat
}

// ReceiveHeartbeat records a heartbeat from an admitted frame of boot. It reports whether
// this is the first one of that run; an immediate reply then shortens the peer's start.
func (t *Table) ReceiveHeartbeat(node keyspace.NodeID, boot BootID, heartbeat *wire.Heartbeat, now hlc.Reading) (isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.peers[node]
	sentAt := time.Duration(heartbeat.Monotonic)
	if peer.Boot != boot || (peer.hasHeartbeat && sentAt < peer.heartbeatSentAt) {
		return false
	}
	isFirst = !peer.hasHeartbeat
	peer.hasHeartbeat, peer.heartbeatAt, peer.heartbeatSentAt = true, now.Monotonic, sentAt
	peer.DiskSlow, peer.DiskFull, peer.ClockUnhealthy = heartbeat.DiskSlow, heartbeat.DiskFull, heartbeat.ClockUnhealthy
	if BootID(heartbeat.EchoBootId) == t.boot {
		peer.HasVouched = true
		peer.clock.update(heartbeat, now)
		t.verdict.Store(nil)
	}
	return isFirst
}
