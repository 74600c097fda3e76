package lease

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A file copy of a data directory may lack what its node acknowledged later (S4). Whoever received
// such an acknowledgement refuses to vouch for the copy. The copy cannot know who that is: its
// shards may have changed their members since, and it may have joined other shards.
//
// So each replica judges the copy for itself, from the vouchers that the copy's heartbeats list.
// It counts the copy only if every member that it knows has vouched. That suffices for a replica
// that lags, too. A majority of those members logged the first change that it lacks, and either
// one of them refuses it a vote, or the copy acknowledged that change to one of them.
//
// A replica that has applied an entry proposed after the restore holds everything that the copy
// can have lost, and needs no other voucher. Without that, a node that was ever copied would
// depend on each new member for good. Only this exemption relies on a clock: that of the copy or
// of the judging node must be within the bound.

// MarkRestored records that this run started on a file copy. The result must be durable before the run sends anything.
func (t *Table) MarkRestored(now hlc.Reading) *wire.Restoration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.restoration, t.restoredAt, t.isRestoredRun = &wire.Restoration{Timestamp: t.boundStamps(now)}, now.Monotonic, true
	t.publish()
	return t.restoration
}

// boundStamps returns a timestamp above the ceiling of any leader whose clock agrees with reading.
func (t *Table) boundStamps(reading hlc.Reading) uint64 {
	return uint64(reading.Timestamp().Add(2*t.maxClockSkew + ceilingWindow + maxRoundTrip))
}

func (t *Table) recordVoucher(node keyspace.NodeID, heartbeat *wire.Heartbeat, now hlc.Reading) {
	index, isFound := slices.BinarySearch(t.restoration.GetVoucherNodeIds(), uint64(node))
	if t.restoration == nil || isFound {
		return
	}
	t.restoration = t.restoration.CloneVT()
	t.restoration.VoucherNodeIds = slices.Insert(t.restoration.VoucherNodeIds, index, uint64(node))
	if t.isRestoredRun {
		atRestore := hlc.Reading{Wall: time.Duration(heartbeat.Wall) - (now.Monotonic - t.restoredAt)}
		t.restoration.Timestamp = max(t.restoration.Timestamp, t.boundStamps(atRestore))
	}
}

// IsDiskConfirmed reports whether the replica with state on node self may count the peer's votes and acknowledgements.
func (p *Peer) IsDiskConfirmed(self keyspace.NodeID, state *wire.ShardState) bool {
	return p.hasHeartbeat && isConfirmed(p.restoration, p.Node, self, state)
}

// IsOwnDiskConfirmed reports whether the replica with state on this node, self, may count its own vote.
func (s *Snapshot) IsOwnDiskConfirmed(self keyspace.NodeID, state *wire.ShardState) bool {
	return isConfirmed(s.restoration, self, self, state)
}

func isConfirmed(restoration *wire.Restoration, restored, judge keyspace.NodeID, state *wire.ShardState) bool {
	if restoration == nil {
		return true
	}
	hasVouched := func(node keyspace.NodeID) bool {
		_, isFound := slices.BinarySearch(restoration.VoucherNodeIds, uint64(node))
		return isFound || node == restored
	}
	if state.Stamp > restoration.Timestamp {
		return hasVouched(judge)
	}
	return !slices.ContainsFunc(state.Shard.Replicas, func(member *wire.Replica) bool { return !hasVouched(member.Node()) })
}
