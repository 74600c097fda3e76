// Package store hosts a node's replicas. It runs them on a fixed set of workers
// and gives them one log, one engine and one stream per peer, so that a sync, an
// engine batch and a network message each serve many shards.
//
// It obeys the rules of package task, so the simulator runs it unchanged.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/replica/clustertime"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const maintenanceInterval = time.Second

// Network carries opaque messages to the stores of other nodes.
type Network interface {
	// Send and SendUrgent never block, own frame, and may lose it. Urgent frames do not queue behind others.
	Send(to keyspace.NodeID, frame []byte)
	SendUrgent(to keyspace.NodeID, frame []byte)
	// Call returns the result of the peer's HandleCall. It does not use payload after a success.
	Call(ctx context.Context, to keyspace.NodeID, payload []byte) ([]byte, error)
}

// Membership is what the node knows about the cluster's nodes without the catalog: the methods of membership.Manager.
type Membership interface {
	IsLost(keyspace.NodeID) bool
	IsUnreplicated() bool
}

// Config holds a store's dependencies and settings.
type Config struct {
	Node    keyspace.NodeID
	Engine  *mvcc.Engine
	Log     *raftlog.Log
	Clock   *clustertime.Clock
	Runtime task.Runtime
	Network Network
	// Batcher is nil if no cycle ever waits.
	Batcher Batcher
	// WorkerCount is the number of tasks that step replicas.
	WorkerCount  int
	MaxClockSkew time.Duration
	// MinLease is the shortest lease on a busy link. 0 is the default.
	MinLease time.Duration
	// GCInterval is the time between two watermark entries of one shard.
	GCInterval time.Duration
	// LogKeepBytes is the least flushed log that stays for followers that are briefly down. 0 is the default.
	LogKeepBytes int64
	// LogRetention is how long the log stays for a peer that is down, as far as the free space permits.
	LogRetention time.Duration
	// AdmissionBytes bounds the requests in progress. 0 is the default.
	AdmissionBytes int64
	// CacheBytes bounds the cache of newest versions.
	CacheBytes int64
	BootMemory *bootmemory.File
	// ExitToken is the secret that an observer sends after this process has exited, or nil.
	ExitToken []byte
	// TakeSegmentCounts is nil on a network without TCP.
	TakeSegmentCounts func() map[keyspace.NodeID]health.SegmentCounts
	// ReadProcessTime returns the CPU time of the process, divided by its cores. It is optional.
	ReadProcessTime func() time.Duration
	// IsIdentityNew says that this process created the data directory's identity, so no earlier run has used it.
	IsIdentityNew bool
	Membership    Membership
	Controller    Controller
	VersionGate   clusterversion.Gate
	Space         *diskspace.Allocator
	Logger        *slog.Logger
	// SlowLog and Sampler are nil in the simulator.
	SlowLog *diagnosis.SlowLog
	Sampler *diagnosis.Sampler
	// RecoverTransaction makes one try to remove a lock or a decision. It may block.
	RecoverTransaction func(context.Context, *wire.TransactionRecord)
	// OnFatal is called at most once, after the store has stopped answering. It must not block.
	OnFatal func(error)
}

// Store is safe for concurrent use.
type Store struct {
	config        Config
	replicaConfig shard.Config
	boot          lease.BootID
	// startSequence is the log sequence number found on disk, and startedAt the monotonic time then.
	startSequence raftlog.Sequence
	startedAt     time.Duration
	peers         *lease.Table

	// ctx ends when the store closes or fails. All background work runs in tasks.
	ctx        context.Context
	cancel     context.CancelFunc
	tasks      *task.Group
	isFailed   atomic.Bool
	isDraining atomic.Bool
	// isOverloaded is wasOverloaded at the last reactToLoad.
	isOverloaded atomic.Bool
	// hasCaughtUp is set permanently by awaitCatchUp.
	hasCaughtUp atomic.Bool

	workers       []*worker
	registry      registry
	claims        claims
	syncer        syncer
	readMonitor   readMonitor
	truncator     *logTruncator
	confirmations confirmations
	health        nodeHealth
	tombstones    tombstones
	orphanedSpans orphanedSpans
	checkpointer  checkpointer
	heartbeats    *heartbeats
	reads         *readExecutor
	sweeper       *sweeper
	sender        snapshotSender
	receiver      snapshotReceiver
	backlogs      backlogScheduler
	fetches       *fetchQueue
	spaceGuard    spaceGuard
	// inboxEntryBytes is the size of the received entries that no worker has dispatched yet.
	inboxEntryBytes atomic.Int64
	pruner          *pruner
	scheduler       *admission.Scheduler[*shard.Call]
	rateLimiter     rateLimiter
	writeLoad       writeLoad
	safePoints      safePoints
	counters        counters
	ticker          ticker
}

// Bootstrap durably writes node's founding replicas of shards. It must precede the first Open.
func Bootstrap(engine *mvcc.Engine, node keyspace.NodeID, shards []*wire.Descriptor) error {
	batch := engine.NewBatch()
	for _, descriptor := range shards {
		if descriptor.FindByNode(node) != nil {
			batch.PutState(consensus.NewState(descriptor))
		}
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	return engine.Flush()
}

// Open loads the node's replicas and starts serving.
func Open(config Config) (*Store, error) {
	var record wire.PeerRecord
	if err := record.UnmarshalVT(config.Log.Metadata()); err != nil {
		return nil, fmt.Errorf("decode the Raft log's metadata: %w", err)
	}
	s := &Store{
		config:        config,
		boot:          lease.BootID(config.Runtime.Uint64() | 1),
		startSequence: config.Log.SyncedSequence(),
		startedAt:     config.Clock.Read().Monotonic,
		tasks:         task.NewGroup(config.Runtime),
		scheduler:     admission.NewScheduler[*shard.Call](cmp.Or(config.AdmissionBytes, defaultAdmissionBytes), config.WorkerCount),
	}
	tombstones, err := config.Engine.LoadTombstones()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.tombstones.load(tombstones, record.TombstoneSum), s.loadConfirmations(record.Runs)); err != nil {
		return nil, err
	}
	record.Runs = lease.RunHistory(record.Runs).Append(s.boot, uint64(s.startSequence))
	s.peers, s.checkpointer.store = lease.NewTable(s.boot, config.MaxClockSkew, &record), s
	s.peers.SetMinLease(config.MinLease)
	s.replicaConfig = shard.Config{
		Config:       consensus.Config{Node: config.Node, Counters: &s.counters.Counters, Logger: config.Logger},
		MaxClockSkew: config.MaxClockSkew, GCInterval: config.GCInterval, VersionGate: config.VersionGate,
		BootID: uint64(s.boot), PollMemory: admission.NewQueue(config.Runtime, cmp.Or(config.AdmissionBytes, defaultAdmissionBytes)/pollShareDivisor),
	}
	s.reads = newReadExecutor(s)
	s.sender.store, s.receiver.store, s.receiver.flusher = s, s, newSnapshotFlusher(s)
	s.spaceGuard.store, s.spaceGuard.shortages = s, map[keyspace.ShardID]shortage{}
	s.pruner = newPruner(s)
	s.fetches = newFetchQueue(s)
	s.backlogs = backlogScheduler{
		capacityBytes: cmp.Or(config.AdmissionBytes, defaultAdmissionBytes) / backlogShareDivisor, peers: map[keyspace.NodeID]*peerBacklogs{},
		resume: func(response envelope) { s.findWorker(response.shard).resumeFollower(response) },
	}
	s.syncer.trigger = task.NewTrigger(s.tasks, s.syncLog)
	s.syncer.spareTrigger = task.NewTrigger(s.tasks, func() { s.check(config.Log.SyncSpares()) })
	s.ticker.store, s.ticker.trigger = s, task.NewTrigger(s.tasks, s.ticker.runTicks)
	s.truncator = &logTruncator{
		log: config.Log, engine: config.Engine, registry: &s.registry, getPeers: s.peers.GetView, space: config.Space,
		keepBytes: cmp.Or(config.LogKeepBytes, defaultLogKeepBytes), retention: config.LogRetention,
	}
	s.sweeper = newSweeper(s)
	s.heartbeats = newHeartbeats(s)
	for index := range config.WorkerCount {
		s.workers = append(s.workers, newWorker(s, index))
	}
	if err := s.loadReplicas(tombstones); err != nil {
		return nil, err
	}
	// Peers tell this run from the previous one by a sequence number that has risen.
	if _, err := s.syncWithRecords(&record, nil); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.tasks.Go(s.awaitCatchUp)
	s.runPeriodically(idleWorkerTickInterval, s.ticker.start)
	s.runPeriodically(lease.HeartbeatInterval, func() { s.heartbeats.sendHeartbeats(heartbeatPeriodic) })
	s.runPeriodically(min(config.GCInterval, maintenanceInterval), s.sweeper.sweepReplicas)
	s.runPeriodically(maintenanceInterval, s.runMaintenance)
	s.runPeriodically(lease.HeartbeatInterval, s.checkpointer.maintain)
	s.runPeriodically(loadInterval, s.reactToLoad)
	s.runPeriodically(maintenanceInterval, func() { s.check(config.Engine.RecordDeletedRuns()) })
	s.runPeriodically(reclaimInterval, s.sweeper.reclaimSpace)
	return s, nil
}

func (s *Store) runPeriodically(interval time.Duration, function func()) {
	s.tasks.Go(func() {
		for s.ctx.Err() == nil {
			function()
			_ = s.config.Runtime.WaitForTick(s.ctx, interval) // The loop condition sees the cancellation.
		}
	})
}

func (s *Store) runMaintenance() {
	s.config.Engine.SamplePendingWork()
	s.sweeper.scheduleCleaning()
	s.fetches.sampleLoad()
	s.backlogs.extendGrants(s.fetches.listWaitingShards(), s.ReadMonotonic())
	s.backlogs.removeExpired(s.ReadMonotonic())
	s.spaceGuard.removeEndedShortages(0, s.ReadMonotonic())
	s.pruner.schedulePruning()
	s.truncator.observePeers(s.peers.GetView(), s.ReadMonotonic())
	if !s.check(s.truncator.scheduleTruncation()) {
		return
	}
	s.syncer.trigger.Fire()
	s.check(s.truncator.flushIfBlocked())
	s.receiver.abortIdle(s.ReadMonotonic())
}

// Close answers all requests and waits for the store's tasks. The caller then closes the engine and the log.
func (s *Store) Close() {
	s.stop()
	s.tasks.Wait()
	s.receiver.abortAll()
}

func (s *Store) stop() {
	s.cancel()
	for _, w := range s.workers {
		w.trigger.Fire()
	}
}

// fail stops the store permanently (S6).
func (s *Store) fail(err error) {
	if s.isFailed.CompareAndSwap(false, true) {
		s.stop()
		s.config.OnFatal(err)
	}
}

// check fails the store if err is not nil, and reports whether it was nil.
func (s *Store) check(err error) bool {
	if err != nil {
		s.fail(err)
	}
	return err == nil
}

func (s *Store) getWorkerIndex(id keyspace.ShardID) uint64 {
	return uint64(id) % uint64(len(s.workers))
}

func (s *Store) findWorker(id keyspace.ShardID) *worker { return s.workers[s.getWorkerIndex(id)] }
