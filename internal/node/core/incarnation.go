package core

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/cluster/controller"
	"github.com/driftproof/driftproof/internal/replica/clustertime"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/replica/transaction"
	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// closeTimeout bounds closing the storage, so that a failed disk cannot keep the process alive.
	closeTimeout        = 30 * time.Second
	maintenanceInterval = 100 * time.Millisecond
)

var errRetired = errors.New("the cluster has retired this node's ID")

// incarnation is everything that lives as long as one node ID does within a process.
type incarnation struct {
	node   *Node
	id     keyspace.NodeID
	logger *slog.Logger
	// tasks holds every user of the engine and the log but the store. Its first failure ends the incarnation.
	tasks *supervisor

	// These are set in this order. After a failed open, the later ones are nil.
	engine      *mvcc.Engine
	log         *raftlog.Log
	bootMemory  *bootmemory.File
	network     Network
	clock       *clustertime.Clock
	store       *store.Store
	controller  *controller.Controller
	coordinator *transaction.Coordinator

	restoreWorker *restore.Worker

	// openedStore is store, for the callbacks that its tasks can run before store.Open has returned.
	openedStore atomic.Pointer[store.Store]
	// emptyNodeID is a quarantined ID that holds no replica any more, or 0.
	emptyNodeID    atomic.Uint64
	directoryCache directoryCache
	// probedNodes holds the keyspace.NodeID of each node for which probeNode runs.
	probedNodes sync.Map
	// notifiedNodes is the same for notifyNamedNode.
	notifiedNodes   sync.Map
	statusPollCache statusPollCache
	engineSampler   engineSampler
	// learnedVersion is the controller's cluster version until it is saved, or nil.
	learnedVersion atomic.Pointer[wire.ClusterVersion]
	// hasConfirmedSoleVoter is set by close after a rollback, if a replica may have acknowledged writes that no other node holds.
	hasConfirmedSoleVoter bool
}

// runIncarnation serves under the identity's node ID, and returns why it stopped: nil after ctx is done.
// The storage is closed if the result is nil or isIdentityLost.
func (n *Node) runIncarnation(ctx context.Context) error {
	id := keyspace.NodeID(n.directory.Identity().NodeId)
	current := &incarnation{node: n, id: id, logger: n.config.Logger.With("node_id", id), tasks: newSupervisor(ctx, n.config.Runtime)}
	if err := current.open(); err != nil {
		current.tasks.fail(err)
	} else {
		n.current.Store(current)
		n.membership.RequestRefresh() // Peers judge this run's address by its history, which exists only now.
		current.logger.Info("serving", "cluster_id", n.ClusterID(), "replica_count", len(current.store.ListReplicas()))
		_ = n.config.Runtime.NewSignal().Wait(current.tasks.ctx) // Nothing sets the signal.
		n.current.Store(nil)
	}

	err := current.closeWithTimeout()
	// A disk error is the cause of any error in closing.
	if cause := current.tasks.getFailure(); err == nil || (cause != nil && !isIdentityLost(cause)) {
		return current.refuseQuarantine(ctx, cause)
	}
	return err
}

func (c *incarnation) open() (err error) {
	config, directory := &c.node.config, c.node.directory
	if err := directory.CreateStorage(c.bootstrapStorage); err != nil {
		return fmt.Errorf("create the storage in %s: %w", config.DataDirectory, err)
	}
	if err := c.openStorage(); err != nil {
		return fmt.Errorf("%w; if files are missing or damaged, %s", err, datadir.RecoveryHint)
	}
	c.bootMemory = bootmemory.NewFile(config.BootFS, config.BootDirectory, directory.Identity().DiskToken)
	c.bootMemory.PrepareDirectory = config.PrepareBootDirectory
	c.bootMemory.OnDiscard = func(err error) {
		c.logger.Warn("cannot write the boot memory, so the next start may count as a reboot", "error", err)
	}
	if err := c.checkSoleVoterDisk(c.tasks.ctx); err != nil {
		return err
	}
	if err := directory.SaveOwnAddress(config.Address); err != nil {
		return fmt.Errorf("save the node's address: %w", err)
	}
	c.network = config.OpenNetwork(NetworkConfig{
		Self: c.id, ClusterID: c.node.ClusterID(), ResolveAddress: c.node.membership.ResolveAddress, Handler: c, Logger: c.logger,
	})
	c.clock = clustertime.New(clustertime.Config{
		Self: c.id, Source: config.Clock, MaxClockSkew: config.MaxClockSkew, MaxCeilingLead: lease.ComputeMaxCeilingLead(config.MaxClockSkew),
		ListNodes: c.listClockNodes, DrawSeed: config.Runtime.Uint64,
	})
	c.coordinator = &transaction.Coordinator{
		Router: c.node.router, Runtime: config.Runtime, Tasks: c.tasks.group,
		Submit: func(requests []*wire.Request, respond func(*wire.Response)) { c.store.Submit(requests, respond) },
	}
	c.store, err = store.Open(store.Config{
		Node:               c.id,
		Engine:             c.engine,
		Log:                c.log,
		Clock:              c.clock,
		Runtime:            config.Runtime,
		Network:            c.network,
		WorkerCount:        config.WorkerCount,
		Batcher:            config.Batcher,
		CacheBytes:         config.CacheBytes,
		AdmissionBytes:     config.AdmissionBytes,
		MaxClockSkew:       config.MaxClockSkew,
		GCInterval:         config.GCInterval,
		MinLease:           config.MinLease,
		ExitToken:          config.ExitToken,
		TakeSegmentCounts:  config.TakeSegmentCounts,
		ReadProcessTime:    config.ReadProcessTime,
		LogRetention:       config.LogRetention,
		LogKeepBytes:       config.LogKeepBytes,
		BootMemory:         c.bootMemory,
		IsIdentityNew:      directory.IsIdentityNew(),
		Membership:         c.node.membership,
		Controller:         c.node.router,
		VersionGate:        c.node.GetVersionGate(),
		Space:              c.node.space,
		Logger:             c.logger,
		SlowLog:            config.Diagnosis.GetSlowLog(),
		Sampler:            config.Diagnosis.GetSampler(),
		OnFatal:            c.tasks.fail,
		RecoverTransaction: c.coordinator.Recover,
	})
	if err != nil {
		return err
	}
	c.openedStore.Store(c.store)
	if config.OnStoreOpen != nil {
		config.OnStoreOpen(Components{Node: c.id, Engine: c.engine, Log: c.log, Store: c.store, Clock: c.clock})
	}
	c.startControl()
	c.tasks.start(c.confirmSoleVoters)
	c.tasks.start(c.node.completeDeclarations)
	c.tasks.start(c.maintainDirectory)
	c.tasks.start(c.deleteServedOrphanedSpans)
	return nil
}

func (c *incarnation) listClockNodes() []*wire.Node {
	if opened := c.openedStore.Load(); opened != nil {
		return c.node.membership.ListClockNodes(opened.ListLivePeerIDs())
	}
	return c.node.membership.ListActiveNodes()
}

// openStorage creates nothing: a store that has lost its files must not pass for a new one.
func (c *incarnation) openStorage() (err error) {
	config, directory := &c.node.config, c.node.directory
	if err := raftlog.CheckExists(config.FS, directory.LogPath()); err != nil {
		return err
	}
	if c.engine, err = mvcc.OpenExisting(directory.EnginePath(), c.makeEngineOptions()); err != nil {
		return err
	}
	c.log, err = raftlog.Open(directory.LogPath(), raftlog.Options{
		FS: config.FS, SegmentBytes: config.SegmentBytes, Logger: c.logger, ValueFiles: c.engine.GetValueFiles(), Abort: config.Abort,
	})
	return err
}

func (c *incarnation) makeEngineOptions() mvcc.Options {
	options := c.node.config.Engine
	options.FS, options.Logger, options.OnFatal = c.node.config.FS, c.logger, c.tasks.fail
	options.Abort, options.Space = c.node.config.Abort, c.node.space
	options.PermitsEarlierBuild = func() bool { return !c.node.GetVersionGate().IsActive(clusterversion.Extended) }
	return options
}

// bootstrapStorage creates an empty log, and an engine with the node's initial replicas. Only a founder has any.
func (c *incarnation) bootstrapStorage(enginePath, logPath string) error {
	log, err := raftlog.Open(logPath, raftlog.Options{FS: c.node.config.FS, Logger: c.logger})
	if err != nil {
		return err
	}
	if err := log.Close(); err != nil {
		return err
	}
	engine, err := mvcc.Open(enginePath, c.makeEngineOptions())
	if err != nil {
		return err
	}
	return errors.Join(store.Bootstrap(engine, c.id, c.node.directory.Identity().Plan.GetShards()), engine.Close())
}

func (c *incarnation) startControl() {
	config := &c.node.config
	c.restoreWorker = c.newRestoreWorker()
	c.controller = controller.New(controller.Config{
		Node:            c.id,
		Router:          c.node.router,
		Store:           c.store,
		Runtime:         config.Runtime,
		Clock:           c.clock,
		Retention:       config.Retention,
		GCInterval:      config.GCInterval,
		MaxClockSkew:    config.MaxClockSkew,
		RepairDelay:     config.RepairDelay,
		Policy:          config.Placement,
		OpenArchive:     config.OpenArchive,
		Restorer:        c.restoreWorker.Node,
		ForwardClock:    c.clock.Forward,
		HasRestarted:    c.node.directory.HasRestarted(),
		CheckAddress:    c.node.membership.CheckAddress,
		MergeLosses:     c.node.membership.MergeLosses,
		ProbeStandalone: c.node.membership.ProbeStandalone,
		Plan:            c.node.directory.Identity().Plan,
		Logger:          c.logger,
	})
	reporter := agent.New(agent.Config{
		Node:               c.node.membership.DescribeSelf(),
		VersionGate:        c.node.GetVersionGate(),
		OnClusterVersion:   c.learnedVersion.Store,
		Router:             c.node.router,
		Store:              c.store,
		Engine:             c.engine,
		MaxClockSkew:       config.MaxClockSkew,
		IsDiskFull:         c.node.space.IsFull,
		CountResponses:     config.CountResponses,
		ReadCPUTime:        config.ReadCPUTime,
		Runtime:            config.Runtime,
		Logger:             c.logger,
		NeedsSeedsToGrow:   c.node.needsSeedsToGrow,
		LacksThirdNode:     c.node.membership.LacksThirdNode,
		GetAbsentNodes:     c.node.directory.GetAbsentNodes,
		OnAbsentNodes:      c.node.membership.LearnAbsentNodes,
		FullTenants:        c.node.directory,
		GetDiskSpace:       c.node.encodeDiskSpace,
		FindFirstTenant:    c.engine.FindFirstTenant,
		OnUnreachable:      c.node.membership.RequestRefresh,
		RetiredNodes:       c.listQuarantined,
		OnRetiredNodeEmpty: func(id keyspace.NodeID) { c.emptyNodeID.Store(uint64(id)) },
		OnRetired:          func() { c.tasks.fail(errRetired) },
		OnTokenLog:         config.OnTokenLog,
		OnDecommissioned: func() {
			c.logger.Info("this node has been decommissioned, and stops; to use the machine again, empty its data directory")
			c.node.membership.AnnounceAbsentNodes(c.tasks.ctx)
			c.tasks.fail(nil)
		},
		ListPendingDeclarations: c.node.listPendingDeclarations,
	})
	c.tasks.group.Go(func() { c.controller.Run(c.tasks.ctx) })
	c.tasks.group.Go(func() { reporter.Run(c.tasks.ctx) })
}

func (c *incarnation) listQuarantined() (ids []keyspace.NodeID) {
	for _, id := range c.node.directory.Identity().QuarantinedNodeIds {
		ids = append(ids, keyspace.NodeID(id))
	}
	return ids
}

// maintainDirectory saves the cluster version, the reservations and the shown plan, deletes the data of former IDs once no shard needs it,
// and fails once this ID is lost. It is the only task that changes the identity.
func (c *incarnation) maintainDirectory(ctx context.Context) error {
	directory, runtime := c.node.directory, c.node.config.Runtime
	for runtime.WaitForTick(ctx, maintenanceInterval) == nil {
		if err := c.saveClusterVersion(); err != nil {
			return err
		}
		if err := c.node.saveReservations(); err != nil {
			return err
		}
		if plan := c.node.findUnsavedPlan(); plan != nil {
			if err := directory.SaveShownPlan(plan); err != nil {
				return err
			}
		}
		if c.node.membership.IsLost(c.id) {
			return errRetired
		}
		if id := c.emptyNodeID.Swap(0); slices.Contains(directory.Identity().QuarantinedNodeIds, id) {
			if err := directory.DeleteQuarantined(id); err != nil {
				return fmt.Errorf("delete the data of former node %d: %w", id, err)
			}
			c.logger.Info("deleted the data of a former node ID", "old_node_id", id)
		}
	}
	return nil
}

func (c *incarnation) closeWithTimeout() error {
	runtime := c.node.config.Runtime
	var err error
	closed := runtime.NewSignal()
	runtime.Go(func() {
		err = c.close()
		closed.Set()
	})
	ctx, cancel := runtime.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	if closed.Wait(ctx) != nil {
		return fmt.Errorf("the storage did not close within %s", closeTimeout)
	}
	return err
}

// close requires that tasks.ctx is done.
func (c *incarnation) close() (err error) {
	if c.store != nil {
		c.store.Close()
	}
	if c.network != nil {
		c.network.Close()
	}
	c.tasks.group.Wait()
	if c.store != nil && errors.Is(c.tasks.getFailure(), consensus.ErrRolledBack) {
		c.hasConfirmedSoleVoter, err = c.findConfirmedSoleVoter()
	}
	if c.log != nil {
		err = errors.Join(err, c.log.Close(), c.bootMemory.Close())
	}
	if c.engine != nil {
		err = errors.Join(err, c.engine.Close())
	}
	return err
}

// HandleFrame implements PeerHandler. It drops the frames that arrive while the store is not open.
func (c *incarnation) HandleFrame(from keyspace.NodeID, frame []byte) {
	if c.node.current.Load() == c && c.admitPeer(from) {
		c.store.HandleFrame(from, frame)
	}
}

// HandleCall implements PeerHandler.
func (c *incarnation) HandleCall(ctx context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	if c.node.current.Load() != c {
		return nil, c.node.describeUnavailable()
	}
	if !c.admitPeer(from) {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "a declaration of node %d or %d as lost is pending", from, c.id)
	}
	return c.store.HandleCall(ctx, from, payload)
}
