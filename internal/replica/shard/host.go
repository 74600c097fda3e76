// Package shard is one replica of one shard: it stamps writes, admits reads and
// applies committed commands. Package consensus decides who leads.
//
// A Replica is a state machine for one task at a time. It starts no goroutine
// and takes time, randomness, storage and messaging from its Host. The host runs
// it in cycles: any number of Submit, Member.Step and Tick calls; Advance; a commit of
// the engine batch that Advance filled; then Finish.
//
// # Why timestamps never go backwards
//
// A leader keeps HighWater, the highest timestamp that it has issued or read
// at. A write is stamped above it in the same step that appends it (T1), so log
// order is timestamp order, except for the locked writes of a transaction (X3). That alone would let a new leader write below a
// read that its predecessor answered, because reads leave no trace in the log.
// So a leader uses no timestamp above the ceiling that a majority has durably
// granted (T2), and its successor starts above that ceiling (T4). consensus.Promise
// describes how the ceiling reaches the successor without a log entry.
package shard

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// Host is the node as one replica sees it.
type Host interface {
	consensus.Host
	// SendSnapshot starts a transfer after this cycle's commit, and later calls ReportSnapshot.
	SendSnapshot(from *Replica, to *wire.Replica)
	// StartFetch runs fetch on another task, and later calls Member.FinishFetch.
	StartFetch(replica *Replica, fetch *consensus.Fetch)
	// Batch returns the engine batch of this cycle.
	Batch() *mvcc.Batch
	// Reader returns a view that holds every batch of earlier cycles.
	Reader() *mvcc.Reader
	// Cache returns the cache that the replica shares with the others of its cycle.
	Cache() *Cache
	// Space returns the allocator of the node's volume.
	Space() *diskspace.Allocator
	// StartRead executes read on another task.
	StartRead(read Read)
	// Post runs action before a later cycle of the shard, if the node still has a replica of it. Any task may call it.
	Post(shard keyspace.ShardID, action func())
	// RecoverTransaction tries on another task to remove record, and then calls finish there.
	RecoverTransaction(record *wire.TransactionRecord, finish func())
	// RequestConfirmation returns a confirmation that passes once one of supporters has shown that its epoch
	// lasted beyond the start of this cycle. It is decided by deadline, or soon after.
	RequestConfirmation(supporters consensus.Supporters, deadline time.Duration) *Confirmation
	// DemandCeiling reports a timestamp that a leader has used or, if isBlocked, waits for.
	DemandCeiling(timestamp hlc.Timestamp, isBlocked bool)
	// GetWatermarkLimit returns the highest watermark that the catalog permits for span.
	GetWatermarkLimit(span keyspace.Span) hlc.Timestamp
	// GetWatermarkBound returns a timestamp that no replica's watermark for span is above. It may be hlc.Max.
	// No replica has released one of the returned holds.
	GetWatermarkBound(span keyspace.Span) (hlc.Timestamp, mvcc.Holds)
	// ListHolds returns span's holds and their safe point's version, which is not older than that of an earlier GetWatermarkLimit.
	ListHolds(span keyspace.Span) (holds mvcc.Holds, safePointVersion uint64)
	// GetSafePointVersion returns the version that ListHolds would.
	GetSafePointVersion() uint64
	// Redirect answers a call whose key is not in the replica's span.
	Redirect(call *Call)
	// FindDescriptor returns the descriptor of this node's replica of a shard, or nil.
	FindDescriptor(shard keyspace.ShardID) *wire.Descriptor
	// GetEstablishment returns what this node knows about a shard that a split created.
	GetEstablishment(shard keyspace.ShardID) Establishment
	// CreateReplica opens the right half of a split after this cycle's commit.
	CreateReplica(stored mvcc.StoredShard)
	// AbsorbReplica drops the right shard of a merge, but not its data, after this cycle's commit.
	AbsorbReplica(right *wire.Descriptor)
	// QueryMergeOutcome calls ObserveLock on this node's replica of right, and then ObserveMergeOutcome on left.
	QueryMergeOutcome(left *Status, right *wire.Descriptor)
	// FlushEngine makes all earlier cycles durable, and later calls ReportFlush.
	FlushEngine(replica *Replica)
}

// Config is shared by all replicas of a node.
type Config struct {
	consensus.Config
	MaxClockSkew time.Duration
	GCInterval   time.Duration
	VersionGate  clusterversion.Gate
	// BootID is random for each run of the node.
	BootID uint64
	// PollMemory is for the node's waiting polls and recent changes.
	PollMemory *admission.Queue
	// ExpiredKeys counts the expiries that the node has applied as leader. ExpiryDelayMilliseconds sums the distances of their tombstones from them.
	ExpiredKeys, ExpiryDelayMilliseconds atomic.Uint64

	expiryBudget expiryBudget
}

// Call is one request on its way through a replica.
type Call struct {
	Request *wire.Request
	// Deadline is on the monotonic clock.
	Deadline time.Duration
	// Respond is called exactly once, on any task.
	Respond func(*Call, *wire.Response)
	// MaxStepCount, unless it is 0, ends a bulk write early.
	MaxStepCount int
	// IsOverQuota refuses the call if it has a put, unless it repeats an applied write.
	IsOverQuota bool
	// IsOverfull does the same if it deletes a key without a value, or would store only a retry record.
	IsOverfull bool
	Timing     Timing

	// firstClock is the clock when the call was first stamped, or 0.
	firstClock hlc.Timestamp
	// parkedUntil limits the wait for an election; it is 0 before the first wait.
	parkedUntil time.Duration
	// heldUntil limits the wait for write holds; it is 0 before the first wait.
	heldUntil time.Duration
	// lockedUntil limits a prepare's wait for locks; it is 0 before the first wait.
	lockedUntil time.Duration
	// isGranted is set while the call is evaluated after its wait for locks.
	isGranted  bool
	isFinished bool
	// hasMetLocks is set if its checked keys, or else its tenant, had write locks when the call, a timestamp read, took its timestamp.
	hasMetLocks bool
	// rangeCheck is nil unless the call is a transaction whose ranges have been searched, or are.
	rangeCheck *rangeCheck
	// poll is nil unless the call is a poll that has waited, or that reads the engine.
	poll *poll
	// expiries is nil unless the leader has made the call, to delete these keys.
	expiries *expiryBatch
	// confirmation, if not nil, must pass the response. It holds heldResponse in a list.
	confirmation *Confirmation
	heldResponse *wire.Response
	nextHeld     *Call
}

// Finish answers the call, unless it has been answered already.
func (c *Call) Finish(response *wire.Response) {
	if c.isFinished {
		return
	}
	c.isFinished, response.Id = true, c.Request.Id
	// safeguard: T8-await-probe
	if c.confirmation != nil && response.Code != wire.Code_CODE_REDIRECT {
		c.confirmation.pass(c, response)
	} else {
		c.Respond(c, response)
	}
}

func (c *Call) tenant() keyspace.TenantID { return keyspace.TenantID(c.Request.TenantId) }
