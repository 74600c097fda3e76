package shard

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxPendingRounds bounds the quorum round trips in flight. Reads that arrive meanwhile share the next one.
const maxPendingRounds = 2

// maxReadRewind is how far below the clock a current read may move to avoid waiting for a write.
const maxReadRewind = 100 * time.Millisecond

// readRound confirms leadership for the current reads that arrived before it started (T8).
type readRound struct {
	id    uint64
	calls []*Call
	// commitIndex is 0 until a majority has answered.
	commitIndex uint64
}

// readQueue holds reads that have no timestamp yet.
type readQueue struct {
	unconfirmed []*Call
	rounds      []*readRound
	lastRoundID uint64
	// admissible holds reads that arrived under a lease or with a Confirmation, or whose round is complete and applied.
	admissible []*Call
}

func isRead(operation wire.Operation) bool {
	return operation.GetProperties().Effect == wire.EffectRead
}

// confirmRead lets a read run while its node probes a supporter. Without one, it waits for a round of the whole shard.
func (r *Replica) confirmRead(call *Call) {
	l := r.leader
	if supporters := l.GetSupporters(); supporters != (consensus.Supporters{}) && r.config.VersionGate.IsActive(clusterversion.Extended) {
		call.confirmation = r.host.RequestConfirmation(supporters, call.Deadline)
		l.admissible = append(l.admissible, call)
	} else {
		call.Timing.AwaitsReadRound = true
		l.unconfirmed = append(l.unconfirmed, call)
	}
}

func (q *readQueue) needsRound() bool {
	return len(q.unconfirmed) > 0 && len(q.rounds) < maxPendingRounds
}

func (l *leadership) startReadRound() {
	if !l.needsRound() {
		return
	}
	l.lastRoundID++
	l.rounds = append(l.rounds, &readRound{id: l.lastRoundID, calls: l.unconfirmed})
	l.unconfirmed = nil
	l.RequestReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.Term), l.lastRoundID))
}

func (l *leadership) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		term, id := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.Uint64(state.RequestCtx[8:])
		for _, round := range l.rounds {
			if term == l.Term && round.id == id {
				round.commitIndex = state.Index
			}
		}
	}
}

// admitReads runs only while the engine holds everything that state describes.
func (r *Replica) admitReads() {
	l := r.leader
	// safeguard: T5-no-read-after-release
	if !l.isServing() || !r.host.Conditions().IsClockHealthy() || r.isPaused() {
		return
	}
	for len(l.rounds) > 0 && l.rounds[0].commitIndex != 0 && l.rounds[0].commitIndex <= r.state.AppliedIndex {
		l.admissible = append(l.admissible, l.rounds[0].calls...)
		l.rounds = slices.Delete(l.rounds, 0, 1)
	}
	for _, call := range l.admissible {
		r.admitRead(call)
	}
	l.admissible = slices.Delete(l.admissible, 0, len(l.admissible))
}

// admitRead fixes the read's timestamp, so that no later write lands at or below it, and waits for earlier ones (T3).
func (r *Replica) admitRead(call *Call) {
	l, request := r.leader, call.Request
	if !r.holdsKey(call) {
		r.host.Redirect(call)
		return
	}
	if request.Evidence != nil && !r.admitEvidence(call) {
		return
	}
	if request.Operation == wire.Operation_OPERATION_POLL {
		r.admitPoll(call)
		return
	}
	timestamp, ok := l.acquireReadTimestamp(call)
	if !ok {
		return
	}
	r.updateWriteHold(call)
	read := r.newRead(call, timestamp)
	switch {
	case len(request.CheckedKeys) > 0:
		call.hasMetLocks = l.locks.blocksRead(read)
	case request.Operation == wire.Operation_OPERATION_READ_TIMESTAMP:
		call.hasMetLocks = l.locks.hasWriteLocks(call.tenant())
	case request.Operation == wire.Operation_OPERATION_SCAN && request.At == 0 && l.locks.blocksRead(read):
		l.scannedUntil = timestamp
	}
	// safeguard: pending-write-wait
	if awaited := r.findAwaitedProposal(&read); awaited != nil {
		awaited.reads = append(awaited.reads, read)
	} else {
		r.startRead(read)
	}
}

// acquireReadTimestamp returns false if it has blocked or refused call.
func (l *leadership) acquireReadTimestamp(call *Call) (hlc.Timestamp, bool) {
	given, timestamp := hlc.Timestamp(call.Request.At), hlc.Timestamp(call.Request.At)
	if given == 0 {
		given = hlc.Timestamp(call.Request.After)
		// safeguard: session-timestamp
		timestamp = max(l.stamper.readClockFor(call), l.HighWater, given+1)
	}
	// safeguard: T3-read-raises-high-water
	return timestamp, l.stamper.acquire(call, given, timestamp)
}

// newRead fixes the view with the timestamp, so a split or merge that follows invalidates the read.
func (d *shardData) newRead(call *Call, timestamp hlc.Timestamp) Read {
	return Read{Call: call, Timestamp: timestamp, view: d.view}
}

// findAwaitedProposal returns the newest proposal that could change read's
// result, or nil. It may lower a current read's timestamp to avoid the wait.
func (r *Replica) findAwaitedProposal(read *Read) *proposal {
	l, request := r.leader, read.Call.Request
	if len(l.proposals) == 0 || read.Timestamp <= hlc.Timestamp(r.state.AppliedTimestamp) {
		return nil
	}
	switch request.Operation {
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		return l.findCheckedProposal(read.Call)
	case wire.Operation_OPERATION_SCAN:
		return l.proposals[len(l.proposals)-1]
	}
	awaited := l.findPendingFence(read.Call.tenant())
	for write := range l.visitWrites(read.Call.tenant(), request.Key) {
		switch written := hlc.Timestamp(write.mutation.Timestamp); {
		// A retry record changes no result. It may have passed a lock, whose transaction can be acknowledged above it.
		// safeguard: T3-no-rewind-below-record
		case !write.mutation.StoresVersion():
		// safeguard: X4-no-rewind
		case written > read.Timestamp || write.isLocked:
			// safeguard: fix-read-below-old-write
		case request.At == 0 && written-1 > hlc.Timestamp(request.After) && l.HasAppliedCommitIndex() &&
			written >= r.readClock().Add(-maxReadRewind):
			// The write was not committed when the read began, so the read may precede it.
			read.Timestamp = written - 1
		case awaited != nil && awaited.command.Sequence > write.proposal.command.Sequence:
			return awaited
		default:
			return write.proposal
		}
	}
	return awaited
}

func isReplicaRead(request *wire.Request) bool {
	return request.Operation == wire.Operation_OPERATION_CHECKSUM || (request.AllowFollower && request.At != 0 && isRead(request.Operation) && request.Evidence == nil)
}

// submitReplicaRead serves a read that any replica can answer once it has applied a timestamp at or above it (T10).
func (r *Replica) submitReplicaRead(call *Call) {
	read := r.newRead(call, hlc.Timestamp(call.Request.At))
	isChecksum := call.Request.Operation == wire.Operation_OPERATION_CHECKSUM
	// Only a leader with a lease knows the shard's watermark; others need a bound on it, above or below.
	// A checksum is about this replica alone.
	// safeguard: G2-follower-watermark
	knowsWatermark := isChecksum || read.isRefused() || r.isPermittedEverywhere(read) || (r.leader.isServing() && r.leader.HasLease())
	if call.Request.Operation == wire.Operation_OPERATION_HISTORY && !read.isRefused() {
		// A history also depends on the watermark's value.
		if r.leader == nil {
			read.watermarkBound, _ = r.host.GetWatermarkBound(keyspace.TenantSpan(call.tenant()))
		} else {
			knowsWatermark = r.leader.isServing() && r.leader.HasLease()
		}
	}
	switch at := call.Request.At; {
	// safeguard: T10-follower-timestamp, S2-frozen-follower, X4-follower-read
	case at <= r.state.AppliedTimestamp && !r.view.IsFrozen && knowsWatermark && (r.leader.isServing() || !r.isReadLocked(read)):
		r.startRead(read)
	case r.leader != nil:
		r.leader.writes = append(r.leader.writes, call)
	case !isChecksum:
		r.redirect(call)
	case r.now() < call.Deadline:
		r.parked = append(r.parked, call)
	default:
		call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE,
			"the replica of shard %d on node %d has applied timestamp %d, which is below %d", r.state.Shard.ShardId, r.config.Node, r.state.AppliedTimestamp, at))
	}
}

// startRead hands a read whose timestamp is final to the host.
func (r *Replica) startRead(read Read) {
	call := read.Call
	call.Timing.ReadStartedAt = r.now()
	fence := r.fences[call.tenant()]
	if call.Request.Operation == wire.Operation_OPERATION_POLL {
		fence = nil // A poll returns the versions below the fence, and then reports it. On an idle shard it causes no watermark entry.
	} else if !call.Request.IgnoresWatermark {
		r.cleanup.isWatched = r.cleanup.isWatched || call.Request.At != 0 || call.Request.Operation != wire.Operation_OPERATION_GET
		r.cleanup.hasIssuedTimestamp = r.cleanup.hasIssuedTimestamp || call.Request.Operation == wire.Operation_OPERATION_READ_TIMESTAMP
	}
	switch operation := call.Request.Operation; {
	case read.view != r.view:
		r.host.Redirect(call)
	case r.leader.awaitResolution(read):
		call.Timing.ReadStartedAt = 0
	case len(call.Request.CheckedKeys) > 0:
		read.route = r.makeRoute()
		r.host.StartRead(read)
	case operation == wire.Operation_OPERATION_READ_TIMESTAMP:
		response := &wire.Response{
			Timestamp: uint64(read.Timestamp), Watermark: r.state.Watermark, Route: r.makeRoute(), HasWriteLocks: call.hasMetLocks,
			AcceptsBulkWrites: r.config.VersionGate.IsActive(clusterversion.Extended),
		}
		if call.Request.DescribesLeader {
			response.PassedTime, response.AcceptsRollbackFences = uint64(r.computePassedTime()), r.config.VersionGate.IsActive(clusterversion.Guarded)
		}
		call.Finish(response)
	// The fence precedes the watermark, which does not apply to a successor of the same name (N3).
	// safeguard: N3-fence-on-reads, N3-fence-before-watermark
	case fence != nil && fence.Timestamp <= uint64(read.Timestamp) && !call.Request.Resolved && operation != wire.Operation_OPERATION_CHECKSUM:
		call.Finish(describeFence(fence))
	case fence != nil && hasEmptyLifetime(fence) && operation != wire.Operation_OPERATION_CHECKSUM:
		call.Finish(describeFence(fence))
		// safeguard: watermark-check
	case read.isRefused():
		call.Finish(read.describeWatermark(read.view.watermark.Load(), read.view.getHolds()))
	case r.leader != nil && r.cleanup.precedesDueWatermark(read):
		call.Timing.ReadStartedAt = 0
		r.cleanup.isAwaited = !r.leader.hasPendingWatermark()
		r.leader.stamper.blocked = append(r.leader.stamper.blocked, blockedCall{call: call, awaitsWatermark: true})
	case !r.hasHistoryOf(call.Request.Evidence):
		call.Finish(r.describeChangedHistory(call.Request.Evidence))
	case operation == wire.Operation_OPERATION_POLL:
		r.startPoll(read)
	case operation == wire.Operation_OPERATION_CHECKSUM:
		read.route, read.fences = r.makeRoute(), r.listFences(read.view.Span)
		r.host.StartRead(read)
	case operation == wire.Operation_OPERATION_GET && r.leader.isServing():
		r.startCachedGet(read)
	default:
		if operation == wire.Operation_OPERATION_SCAN && (call.Request.At == 0 || call.Request.Reverse) {
			read.route = r.makeRoute() // Shows whether this shard alone made the timestamp fresh (T9), and holds the end of the scan.
		}
		if call.Request.Evidence != nil {
			read.evidence = r.makeEvidence(read.Timestamp)
		}
		r.host.StartRead(read)
	}
}

func (r *Replica) startCachedGet(read Read) {
	cache, owner, tenant, key := r.host.Cache(), r.leader.evaluator.cacheOwner, read.Call.tenant(), read.Call.Request.Key
	if version, isCached := cache.get(owner, tenant, key, read.Timestamp); isCached {
		read.Call.Finish(read.describeVersion(version))
		return
	}
	// Only a read at or above the applied timestamp is sure to see the newest version.
	if read.Timestamp >= hlc.Timestamp(r.state.AppliedTimestamp) {
		read.cache, read.reservation = cache, cache.reserve(owner, hashKey(tenant, key), tenant, key)
	}
	r.host.StartRead(read)
}
