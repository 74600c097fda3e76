package store

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// A full disk stops only new puts, so the entries that the other replicas have committed can exceed a follower's free space (S6).
// The follower drops an append of such entries if it does not fit, which Raft treats as a lost message. The deletions that would
// free the disk may come later in the same log, so it asks for a snapshot, which has their effect without the deleted values.
// It never drops an append that starts with an uncommitted entry, so a majority that is current always commits deletes.
const (
	// spaceSampleDelay is the time after which the sampled free space includes an append.
	spaceSampleDelay = time.Second
	// Until then an append counts backlogCopyCount times: for the log, and for the engine.
	backlogCopyCount = 2
	// backlogRetryDelay is how long a leader offers no backlog to a follower that has asked for a snapshot instead.
	backlogRetryDelay = 5 * time.Second
	// backlogContextBytes is the length of the context that markBlockingBacklog sets.
	backlogContextBytes = 8
)

// backlogClass selects the part of the disk's reserve that a backlog may take.
type backlogClass int

const (
	// backlogWithPuts takes a quarter of what is left of the reserve, so that a snapshot that frees space still fits.
	backlogWithPuts backlogClass = iota
	// backlogBlockingCommits takes two thirds of that. Its shard may have no majority without this node.
	backlogBlockingCommits
	// backlogWithoutPuts takes all above its floor.
	backlogWithoutPuts
)

// backlogVerdict is ordered from the most permissive value to the least.
type backlogVerdict int

const (
	backlogFits backlogVerdict = iota
	// backlogMayFitLater depends on the space that recent appends have taken.
	backlogMayFitLater
	backlogDoesNotFit
)

// backlogSpace accounts for the backlogs of all shards and leaders. The zero value is ready for use.
type backlogSpace struct {
	mutex sync.Mutex
	// currentBytes were admitted since periodStart, and previousBytes in the spaceSampleDelay before it.
	periodStart                 time.Duration
	currentBytes, previousBytes int64
	// sampledBytes were admitted earlier. sampledBytes <= the used part of the reserve.
	sampledBytes int64
}

// backlogAppend describes one append, and the disk at its arrival.
type backlogAppend struct {
	class backlogClass
	// The append has byteCount bytes, and is admitted if requiredBytes >= byteCount fit.
	byteCount, requiredBytes     int64
	availableBytes, reserveBytes int64
}

// admitAppend counts request if it returns backlogFits.
func (s *backlogSpace) admitAppend(request backlogAppend, now time.Duration) backlogVerdict {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range min((now-s.periodStart)/spaceSampleDelay, 2) {
		s.sampledBytes, s.previousBytes, s.currentBytes, s.periodStart = s.sampledBytes+s.previousBytes, s.currentBytes, 0, now
	}
	s.sampledBytes = min(s.sampledBytes, max(request.reserveBytes-request.availableBytes, 0))
	switch recentBytes := s.previousBytes + s.currentBytes; {
	case request.requiredBytes > request.computeLimit(request.availableBytes, s.sampledBytes):
		return backlogDoesNotFit
	case request.requiredBytes > request.computeLimit(request.availableBytes-backlogCopyCount*recentBytes, s.sampledBytes+recentBytes):
		return backlogMayFitLater
	}
	s.currentBytes += request.byteCount
	return backlogFits
}

// computeLimit returns the part of availableBytes that the append's class may take, after backlogs have taken admittedBytes.
func (a backlogAppend) computeLimit(availableBytes, admittedBytes int64) int64 {
	freeReserveBytes := min(availableBytes, a.reserveBytes)
	limitBytes := availableBytes - freeReserveBytes - min(admittedBytes, a.reserveBytes-freeReserveBytes)
	// Each admitted byte also lowers freeReserveBytes, so a factor f permits f/(1+f) of its initial value.
	switch a.class {
	case backlogWithPuts:
		limitBytes += freeReserveBytes / 3
	case backlogBlockingCommits:
		limitBytes += freeReserveBytes * 2
	case backlogWithoutPuts:
		limitBytes = availableBytes
	}
	return min(limitBytes, availableBytes-a.computeFloorBytes())
}

// computeFloorBytes returns the free space that the append's class always leaves. Deletes must fit after puts have reached their floor,
// and a snapshot that frees space after both. The log grows by whole segments, so in a small reserve the floors are whole segments too.
func (a backlogAppend) computeFloorBytes() int64 {
	const maxSegmentCount = 3
	segmentCount := min(a.reserveBytes/4/raftlog.DefaultSegmentBytes, maxSegmentCount)
	if a.class == backlogWithoutPuts {
		return max(a.reserveBytes/10, (segmentCount-1)*raftlog.DefaultSegmentBytes)
	}
	return max(a.reserveBytes/8, segmentCount*raftlog.DefaultSegmentBytes)
}

// admitBacklog reports whether the replica in slot should see received. It asks for a snapshot in place of a backlog that does not fit.
func (w *worker) admitBacklog(slot *slot, received envelope) bool {
	verdict := w.checkBacklog(slot, received.message.Raft)
	if verdict == backlogDoesNotFit {
		w.SendMessage(received.node, slot.id, received.message.MakeReply(&wire.ReplicaMessage{SnapshotRequest: &wire.SnapshotRequest{}}))
	}
	return verdict == backlogFits
}

func (w *worker) checkBacklog(slot *slot, message *raftpb.Message) backlogVerdict {
	byteCount := measureBacklog(slot.log, message)
	if byteCount <= maxExemptBacklogBytes || w.conditions.IsDiskStalled { // The replica drops the entries for a stalled disk.
		return backlogFits
	}
	availableBytes, reserveBytes := w.store.config.GetDiskSpace()
	if reserveBytes == 0 {
		return backlogFits
	}
	admitAs := func(class backlogClass, requiredBytes int64) backlogVerdict {
		return w.store.backlogSpace.admitAppend(backlogAppend{
			class: class, byteCount: byteCount, requiredBytes: requiredBytes, availableBytes: int64(availableBytes), reserveBytes: int64(reserveBytes),
		}, w.conditions.Now.Monotonic)
	}
	switch verdict := admitAs(backlogWithPuts, byteCount); {
	case verdict == backlogFits:
		return verdict
	case slot.id == keyspace.CatalogShard || !slices.ContainsFunc(message.Entries, containsPut):
		return admitAs(backlogWithoutPuts, byteCount)
	case len(message.Context) == backlogContextBytes:
		// Only the whole backlog lets the shard commit again.
		return min(verdict, admitAs(backlogBlockingCommits, max(int64(binary.LittleEndian.Uint64(message.Context)), byteCount)))
	case w.hasUnavailableVoter(slot):
		// The leader has sent no size, as before cluster version 3, so it is estimated from the entries of this append.
		remainingBytes := byteCount * int64(message.GetCommit()-message.GetIndex()) / int64(len(message.Entries))
		return min(verdict, admitAs(backlogBlockingCommits, max(remainingBytes, byteCount)))
	default:
		return verdict
	}
}

// markBlockingBacklog tells a full follower that the leader lacks another voter, which the follower may still reach.
// It sets the context of an append of committed entries, which Raft does not use, to the size of the remaining backlog.
func (w *worker) markBlockingBacklog(follower keyspace.NodeID, id keyspace.ShardID, message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp || message.GetCommit() <= message.GetIndex() || len(message.Entries) == 0 ||
		!w.conditions.Peers.GetPeer(follower).DiskFull {
		return
	}
	slot, gate := w.slots[id], w.store.config.VersionGate
	if slot == nil || slot.replica == nil || gate == nil || !gate.IsActive(clusterversion.Fenced) {
		return
	}
	if hasUnavailableVoterExcept(slot.replica.State().Shard, w.conditions.Peers, w.store.config.Node, follower) {
		message.Context = binary.LittleEndian.AppendUint64(nil, uint64(slot.log.MeasureSuffix(message.GetIndex(), math.MaxInt64)))
	}
}

// measureBacklog returns the size of the entries that message would add to log, or 0 unless the first of them is committed.
func measureBacklog(log consensus.Log, message *raftpb.Message) (byteCount int64) {
	entries := message.GetEntries()
	if len(entries) == 0 || message.GetCommit() <= message.GetIndex() || !consensus.HasEntry(log, message.GetIndex(), message.GetLogTerm()) {
		return 0
	}
	firstNew := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool { return !consensus.HasEntry(log, entry.GetIndex(), entry.GetTerm()) })
	if firstNew < 0 || entries[firstNew].GetIndex() > message.GetCommit() {
		return 0
	}
	for _, entry := range entries[firstNew:] {
		byteCount += int64(len(entry.Data))
	}
	return byteCount
}

// containsPut leaves it to the application of entry to report a malformed command.
func containsPut(entry *raftpb.Entry) bool {
	var command wire.Command
	return entry.GetType() == raftpb.EntryNormal && command.UnmarshalVTUnsafe(entry.Data) == nil &&
		slices.ContainsFunc(command.Mutations, func(mutation *wire.Mutation) bool { return mutation.Kind == wire.MutationKind_MUTATION_KIND_PUT })
}

func (w *worker) hasUnavailableVoter(slot *slot) bool {
	return hasUnavailableVoterExcept(slot.replica.Status().Descriptor, w.conditions.Peers, w.store.config.Node)
}

func hasUnavailableVoterExcept(shard *wire.Descriptor, peers *lease.Snapshot, excluded ...keyspace.NodeID) bool {
	return slices.ContainsFunc(shard.Replicas, func(member *wire.Replica) bool {
		peer := peers.GetPeer(member.Node())
		return member.IsVoter() && !slices.Contains(excluded, member.Node()) && (!peer.IsAlive() || peer.DiskSlow)
	})
}
