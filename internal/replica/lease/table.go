// Package lease renews the ceilings and leases of all shards that two nodes
// share with one heartbeat between them. The same heartbeat detects failure,
// skew between the two clocks (T6) and rolled-back disks (S4).
//
// A node grants each peer an epoch. The grant promises two things. The epoch
// lasts for a lease period after the peer's heartbeat was sent, and when it ends,
// the node's votes carry a floor at or above every ceiling granted in it, also
// after a crash. Package shard binds replicas to epochs, which turns these
// promises between nodes into a lease and a ceiling for each shard.
//
// It is a state machine: its caller supplies time, and carries and stores its messages.
package lease

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// HeartbeatInterval is the longest time between two heartbeats to one peer.
	HeartbeatInterval = 100 * time.Millisecond
	// Period is the longest lease, and so the time after a start in which a node must not vote.
	Period = 400 * time.Millisecond
	// MaxFastSyncLatency is the sync latency up to which no disk counts as slow, however fast the others are.
	MaxFastSyncLatency = 300 * time.Millisecond
	// heldPercent is the part of a lease that its holder relies on. It tolerates monotonic clocks whose rates differ by 5%.
	heldPercent = 95
)

// peerState is the table's record of one other node.
type peerState struct {
	Peer
	sendTimes   sendTimes
	receiveGaps receiveGaps
	delays      delays
	// grantedUntil is when the last of the leases that this node has granted in Epoch expires.
	grantedUntil time.Duration
	// previousGrantedUntil is the same for PreviousEpoch.
	previousGrantedUntil time.Duration
	// heldLease is the duration of the peer's newest grant, or 0.
	heldLease time.Duration
	// reserved is the reserved_ceiling of the last heartbeat to the peer.
	reserved      hlc.Timestamp
	exitTokenHash []byte
	hasExited     bool
	// sequence is the highest log sequence number that the peer has advertised.
	sequence uint64
	// heartbeatSentAt is the peer's monotonic time in its newest heartbeat.
	heartbeatSentAt time.Duration
	// requested is the highest ceiling that this node accepted in Epoch. granted <= min(requested, maxGranted).
	requested, granted hlc.Timestamp
	isReplyDue         bool
	// isAdmitting is set if the peer's newest heartbeat echoed this run.
	isAdmitting bool
}

func (p *peerState) makeObservedSync() *wire.ObservedSync {
	return &wire.ObservedSync{NodeId: uint64(p.Node), BootId: uint64(p.Boot), Sequence: p.sequence}
}

// Table holds a node's peers. It is safe for concurrent use.
type Table struct {
	boot         BootID
	maxClockSkew time.Duration
	minLease     time.Duration
	runs         RunHistory

	view atomic.Pointer[View]
	// demand is the highest timestamp that a local leader has used or waits for.
	demand atomic.Uint64
	// lastRequested is the ceiling that the newest heartbeat asked for, before its allowance for the round trip.
	lastRequested atomic.Uint64

	mutex sync.Mutex
	// peers is in node order.
	peers     []*peerState
	lastEpoch Epoch
	// maxGranted is durable, and rises to cover endedFloor, nextMaxGranted and projectedMaxGranted at the next sync.
	endedFloor, maxGranted, nextMaxGranted, projectedMaxGranted hlc.Timestamp
	version                                                     uint64
	// allowList is replaced, never modified.
	allowList *wire.AllowList
}

// NewTable returns the table of a new run. All epochs of earlier runs have ended.
func NewTable(boot BootID, maxClockSkew time.Duration, record *wire.PeerRecord) *Table {
	maxGranted := hlc.Timestamp(record.MaxGranted)
	// safeguard: R4-durable-exclusion, B5-floor-after-restart
	t := &Table{
		boot: boot, maxClockSkew: maxClockSkew, minLease: MinLease, runs: record.Runs, allowList: record.AllowList,
		// Epochs count up from a random number, so they do not repeat across runs.
		lastEpoch:  Epoch(boot >> 1),
		endedFloor: maxGranted, maxGranted: maxGranted,
	}
	for _, observed := range record.ObservedSyncs {
		peer := t.getPeer(keyspace.NodeID(observed.NodeId))
		peer.Boot, peer.sequence = BootID(observed.BootId), observed.Sequence
	}
	t.publish()
	return t
}

func (t *Table) getPeer(node keyspace.NodeID) *peerState {
	index, isFound := slices.BinarySearchFunc(t.peers, node, func(peer *peerState, node keyspace.NodeID) int {
		return cmp.Compare(peer.Node, node)
	})
	if !isFound {
		t.peers = slices.Insert(t.peers, index, &peerState{Peer: Peer{Node: node}})
	}
	return t.peers[index]
}

// Origin identifies the state of the disk that a frame was sent from.
type Origin struct {
	Boot BootID
	// Sequence is the sender's synced log sequence number. It is above the run's start, because a run syncs before it sends.
	Sequence uint64
	// Runs is that of a heartbeat, or empty.
	Runs RunHistory
}

// Admission says whether a frame may be processed.
type Admission int

const (
	// Admitted frames come from a disk that holds everything that it has acknowledged to this node.
	Admitted Admission = iota
	// Unproven frames come from a run whose history has not arrived yet.
	Unproven
	// RolledBack frames come from a disk that went back in time, or are late ones from a run that has ended.
	RolledBack
)

// Admit records a frame from node, and returns the sequence number remembered for it (S4).
func (t *Table) Admit(node keyspace.NodeID, origin Origin, now hlc.Reading) (remembered uint64, admission Admission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.getPeer(node)
	if origin.Boot != peer.Runs.GetBoot() {
		if len(origin.Runs) == 0 {
			return peer.sequence, Unproven
		}
		if !origin.Runs.Includes(peer.makeObservedSync()) {
			return peer.sequence, RolledBack
		}
		next := peerState{Peer: Peer{Node: node, Boot: origin.Boot, Runs: origin.Runs, AdmittedAt: now.Monotonic}, sequence: peer.sequence}
		next.PreviousEpoch, next.previousGrantedUntil = cmp.Or(peer.PreviousEpoch, peer.Epoch), max(peer.previousGrantedUntil, peer.grantedUntil)
		t.endEpoch(peer)
		*peer = next
		t.publish()
	}
	peer.sequence = max(peer.sequence, origin.Sequence)
	peer.receiveGaps.recordFrame(now.Monotonic)
	return peer.sequence, Admitted
}

func (t *Table) endEpoch(peer *peerState) {
	t.endedFloor = max(t.endedFloor, peer.granted)
	peer.Epoch, peer.requested, peer.granted = 0, 0, 0
	t.version++
}

// RaiseFloor makes all later votes cover a ceiling that an earlier run may have granted. The next record makes that durable.
func (t *Table) RaiseFloor(floor hlc.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if floor > t.endedFloor {
		t.endedFloor = floor
		t.publish()
	}
}

// AllowForSyncLatency makes the next record cover the requests that arrive until its successor is durable.
// No grant rises by that, only the floor after a restart, which stays within ComputeMaxCeilingLead of every verified clock.
func (t *Table) AllowForSyncLatency(syncLatency time.Duration, now hlc.Reading) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.IsUnverified {
		t.projectedMaxGranted = min(t.nextMaxGranted.Add(2*syncLatency), now.Timestamp().Add(maxRoundTrip))
	}
}

// MakeRecord returns the state to persist. The caller passes it to MarkDurable after the sync.
func (t *Table) MakeRecord() *wire.PeerRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := &wire.PeerRecord{
		Runs: t.runs, AllowList: t.allowList, MaxGranted: uint64(max(t.maxGranted, t.endedFloor, t.nextMaxGranted.Add(grantSlack), t.projectedMaxGranted)),
	}
	for _, peer := range t.peers {
		record.ObservedSyncs = append(record.ObservedSyncs, peer.makeObservedSync())
	}
	return record
}

// MarkDurable allows grants up to record's max_granted. It returns the peers that wait for one.
func (t *Table) MarkDurable(record *wire.PeerRecord) (waiting []keyspace.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxGranted = hlc.Timestamp(record.MaxGranted)
	for _, observed := range record.ObservedSyncs {
		peer := t.getPeer(keyspace.NodeID(observed.NodeId))
		peer.IsObservedSyncDurable = BootID(observed.BootId) == peer.Boot
	}
	for _, peer := range t.peers {
		if peer.isReplyDue && peer.requested <= t.maxGranted {
			peer.isReplyDue = false
			waiting = append(waiting, peer.Node)
		}
	}
	t.publish()
	return waiting
}
