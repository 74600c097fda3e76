// Package core is a node without its sockets: the data directory, membership, the store, the router,
// the controller and its agent, and the dispatch of requests among them.
//
// It gets its disk, clock, scheduler and network from the caller and is deterministic (see package
// task), so the simulator runs the same code as a real process.
package core

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/uploader"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/replica/clustertime"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// Network carries one identity's traffic to its peers: the methods of transport.Transport.
type Network interface {
	store.Network
	Close()
}

// PeerHandler receives one identity's traffic from its peers: the methods of transport.Handler.
type PeerHandler interface {
	HandleFrame(from keyspace.NodeID, frame []byte)
	HandleCall(ctx context.Context, from keyspace.NodeID, payload []byte) ([]byte, error)
}

// NetworkConfig describes the identity that a Network is opened for.
type NetworkConfig struct {
	Self           keyspace.NodeID
	ClusterID      string
	ResolveAddress func(keyspace.NodeID) (string, bool)
	Handler        PeerHandler
	Logger         *slog.Logger
}

// Config holds a Node's settings and its environment.
type Config struct {
	DataDirectory string
	// Address and HTTPAddress are advertised to other nodes and to clients.
	Address, HTTPAddress, Zone string
	Seeds                      []string
	// IsSourceGone is the operator's declaration that no other copy of the data directory will start (S11).
	IsSourceGone bool
	// BuildName is wire.Build.Name.
	BuildName string

	Retention, GCInterval, MaxClockSkew, MinLease time.Duration
	WorkerCount                                   int
	// Engine gets its FS, Logger and OnFatal from the node.
	Engine mvcc.Options
	// LogRetention is that of store.Config.
	LogRetention time.Duration
	// These go to raftlog.Options, store.Config and controller.Config. Zero selects the default, which for the log scales with the volume.
	SegmentBytes, LogKeepBytes int64
	CacheBytes, AdmissionBytes int64
	RepairDelay                time.Duration
	Placement                  placement.Policy

	FS vfs.FS
	// These go to store.Config.
	Batcher           store.Batcher
	ExitToken         []byte
	TakeSegmentCounts func() map[keyspace.NodeID]health.SegmentCounts
	// BootDirectory is a directory of BootFS that outlives the process, but not the boot.
	BootFS        vfs.FS
	BootDirectory string
	// PrepareBootDirectory is bootmemory.File.PrepareDirectory.
	PrepareBootDirectory func() error
	// Abort, if not nil, ends the process after a disk error that Pebble or Raft can only answer with a panic (S6).
	Abort   func(error)
	Clock   hlc.Clock
	Runtime task.Runtime
	// Caller delivers a request to the Submit method of the node at an address, this node included.
	Caller router.Caller
	// Exchanger delivers an announcement to the Member of the node at an address.
	Exchanger membership.Exchanger
	// OpenNetwork is called for each identity, after the Network of the previous one is closed.
	OpenNetwork func(NetworkConfig) Network
	// OpenArchive opens a continuous backup with the node's own credentials. If it is nil, the node has none.
	OpenArchive archive.Opener
	// OnStoreOpen, if not nil, shows each identity's storage to the simulator's invariants. It must not block.
	OnStoreOpen func(Components)
	// ReadProcessTime is store.Config.ReadProcessTime.
	ReadProcessTime func() time.Duration
	// CountResponses is agent.Config.CountResponses.
	CountResponses func() (responseCount, failureCount uint64)
	// ReadCPUTime is agent.Config.ReadCPUTime.
	ReadCPUTime func() (processTime, busyTime time.Duration)
	// Diagnosis is nil in the simulator.
	Diagnosis *diagnosis.Service
	// OnSlowResponse is router.Config.OnSlowResponse.
	OnSlowResponse func(context.Context, *wire.SlowRequest)
	// OnTokenLog is agent.Config.OnTokenLog.
	OnTokenLog func(entryCount uint64)
	Logger     *slog.Logger
}

// Components is one identity's storage. It stays open at least as long as CheckReady returns nil.
type Components struct {
	Node   keyspace.NodeID
	Engine *mvcc.Engine
	Log    *raftlog.Log
	Store  *store.Store
	Clock  *clustertime.Clock
}

// Node is one process's share of the cluster. Its methods are safe for concurrent use, also before and after Run.
type Node struct {
	config     Config
	directory  *datadir.Directory
	router     *router.Router
	membership *membership.Manager

	// current is nil unless the store is open.
	current  atomic.Pointer[incarnation]
	space    *diskspace.Allocator
	uploader *uploader.Uploader

	// controllerContactAt is the time of the controller's last answer, or nil.
	controllerContactAt atomic.Pointer[time.Time]

	// taskCounts holds the requests in progress.
	taskCounts [taskKindCount]atomic.Int64

	reservations reservationTable
	// shownPlan is the wire.ReplicaInventory.ShownPlan that this process has received. It is nil if only the data directory has one.
	shownPlan atomic.Pointer[wire.ShownPlan]
	// attemptedPlan is wire.ReplicaInventory.AttemptedPlan.
	attemptedPlan atomic.Pointer[wire.AttemptedPlan]
}

// Open locks the data directory. The caller must call Run, which releases it.
func Open(config Config) (*Node, error) {
	directory, err := datadir.Open(config.FS, config.DataDirectory, config.Runtime, config.Clock.Read().Wall)
	if err != nil {
		return nil, err
	}
	if err := directory.CheckPendingMove(config.Address); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	if config.OpenArchive == nil {
		config.OpenArchive = archive.NewOpener("")
	}
	n := &Node{
		config:    config,
		directory: directory,
		space:     diskspace.New(config.FS, config.DataDirectory),
	}
	segmentBytes := n.space.ReadSegmentBytes()
	n.config.SegmentBytes, n.config.LogKeepBytes = cmp.Or(config.SegmentBytes, segmentBytes), cmp.Or(config.LogKeepBytes, segmentBytes)
	n.restoreReservations()
	n.router = router.New(router.Config{Caller: memberCaller{n}, Runtime: config.Runtime, Seeds: config.Seeds, Zone: config.Zone, OnSlowResponse: config.OnSlowResponse})
	n.uploader = &uploader.Uploader{DB: kvclient.New(n.router, config.Runtime), Runtime: config.Runtime, OpenArchive: config.OpenArchive}
	n.membership = membership.New(membership.Config{
		Address:          config.Address,
		HTTPAddress:      config.HTTPAddress,
		Zone:             config.Zone,
		Seeds:            config.Seeds,
		BuildName:        config.BuildName,
		Storage:          directory,
		Router:           n.router,
		Exchanger:        config.Exchanger,
		Runtime:          config.Runtime,
		Logger:           config.Logger,
		MakePeerRecord:   n.makePeerRecord,
		ListReservations: n.listReservations,
	})
	return n, nil
}

func (n *Node) makePeerRecord() *wire.PeerRecord {
	if current := n.current.Load(); current != nil {
		return current.store.MakePeerRecord()
	}
	return nil
}

// Router returns the router, which outlives a change of identity.
func (n *Node) Router() *router.Router { return n.router }

// Membership returns the handler of exchanges and of init.
func (n *Node) Membership() *membership.Manager { return n.membership }

// GetNodeID returns 0 until the node has joined.
func (n *Node) GetNodeID() uint64 { return n.directory.Identity().NodeId }

// ClusterID returns the ID of the node's cluster, or "" while it is uninitialized.
func (n *Node) ClusterID() string { return n.directory.Identity().ClusterId }

// Run finds the cluster and serves. It returns nil after ctx is done or a decommission, or the error that stopped the node (S6).
func (n *Node) Run(ctx context.Context) error {
	tasks := newSupervisor(ctx, n.config.Runtime)
	tasks.start(n.monitorDisk)
	err := n.membership.Discover(tasks.ctx)
	if err == nil {
		tasks.start(n.membership.Run)
		err = n.serve(tasks)
	}
	tasks.fail(err)
	tasks.group.Wait()
	return errors.Join(tasks.getFailure(), n.directory.Close())
}

// Drain transfers the node's leaderships for the rest of its run, without the catalog. It returns when that is done or ctx is.
func (n *Node) Drain(ctx context.Context) (err error) {
	if current := n.current.Load(); current != nil {
		current.tasks.group.Run(func() { err = current.store.Drain(ctx) })
	}
	return err
}

// serve runs one identity after another: a rolled-back or retired node rejoins under a new one (S4).
func (n *Node) serve(tasks *supervisor) error {
	for ctx := tasks.ctx; ; {
		if len(n.directory.Identity().QuarantinedNodeIds) > 0 {
			tasks.start(n.declareFormerIDsLost)
		}
		if err := n.membership.Join(ctx); err != nil {
			return err
		}
		cause := n.runIncarnation(ctx)
		if !isIdentityLost(cause) {
			return cause
		}
		if id := n.directory.Identity().NodeId; !n.membership.IsLost(keyspace.NodeID(id)) && !errors.Is(cause, errRetired) {
			if err := n.membership.CheckOwnAddress(ctx, id); err != nil {
				return err
			}
		}
		n.config.Logger.Warn("moving the data aside and rejoining under a new node ID",
			"old_node_id", n.directory.Identity().NodeId, "cause", cause)
		if err := n.directory.Quarantine(); err != nil {
			return fmt.Errorf("move the old data aside: %w", err)
		}
	}
}

// isIdentityLost reports whether err ends only the node's ID, and not the process.
func isIdentityLost(err error) bool {
	return errors.Is(err, consensus.ErrRolledBack) || errors.Is(err, errRetired)
}

// CheckReady returns nil while the store is open, and otherwise a *wire.Error that says why not.
func (n *Node) CheckReady() error {
	if n.current.Load() != nil {
		return nil
	}
	return n.describeUnavailable()
}

// CheckJoined returns nil if the node has an ID. Its router then reaches the other nodes, also while its own store is not open.
func (n *Node) CheckJoined() error {
	if n.current.Load() != nil || n.directory.Identity().NodeId != 0 {
		return nil
	}
	return n.describeUnavailable()
}

// CheckCaughtUp is CheckReady, and also fails until the node's replicas have caught up after its start.
func (n *Node) CheckCaughtUp() error {
	if current := n.current.Load(); current != nil && !current.store.HasCaughtUp() {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node at %s has started, and its replicas are still catching up", n.config.Address)
	}
	return n.CheckReady()
}

func (n *Node) describeUnavailable() error {
	reason := "is starting or stopping"
	if identity := n.directory.Identity(); identity.ClusterId == "" {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
			"not initialized: the node at %s is waiting for 'driftproof init' or for an initialized --join address", n.config.Address)
	} else if identity.NodeId == 0 {
		reason = "is joining cluster " + identity.ClusterId
		if refusal := n.membership.GetJoinRefusal(); refusal != nil {
			reason += ": " + wire.ErrorResponse(refusal).Message
		}
	}
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node at %s %s", n.config.Address, reason)
}

// needsSeedsToGrow returns wire.NodeReport.NeedsSeedsToGrow. Shards have one voter only until a cluster has a third node.
func (n *Node) needsSeedsToGrow() bool {
	identity := n.directory.Identity()
	return n.membership.IsStandalone() && identity.NodeId < 3 && len(identity.Plan.GetNodes()) < 3
}

// monitorDisk samples the free space (S6).
func (n *Node) monitorDisk(ctx context.Context) error {
	for {
		wasFull := n.space.IsFull()
		if err := n.space.Sample(); err != nil {
			return fmt.Errorf("read the free space of %s: %w", n.config.DataDirectory, err)
		}
		if err := n.adjustBallast(wasFull); err != nil {
			return fmt.Errorf("adjust the ballast in %s: %w", n.config.DataDirectory, err)
		}
		if usage := n.space.GetUsage(); n.space.IsFull() != wasFull {
			message := "the disk is nearly full"
			if wasFull {
				message = "the disk has space again"
			}
			n.config.Logger.Warn(message, "available_bytes", usage.AvailableBytes, "reserve_bytes", usage.ReserveBytes())
		}
		if err := n.config.Runtime.WaitForTick(ctx, diskspace.SampleInterval); err != nil {
			return err
		}
	}
}

// adjustBallast spends the ballast of the next start only if the engine would otherwise stop all commits, since its compactions do not fit.
func (n *Node) adjustBallast(wasFull bool) error {
	isFull, current := n.space.IsFull(), n.current.Load()
	if (wasFull && !isFull) || (isFull && current != nil && current.engine.IsNearWriteStall()) {
		return n.directory.AdjustBallast()
	}
	return n.directory.ReleaseRunningBallast(n.space.GetUsage())
}

// memberCaller sends nothing before the node has a cluster, so the router cannot learn another one first.
type memberCaller struct{ node *Node }

// CallAll implements router.MultiCaller.
func (c memberCaller) CallAll(ctx context.Context, gets []router.AddressedRequest, finish router.FinishFunction) {
	if err := c.checkMembership(); err != nil {
		for index := range gets {
			finish(index, nil, err)
		}
		return
	}
	router.CallAll(ctx, c.node.config.Runtime, c.node.config.Caller, gets, finish)
}

func (c memberCaller) checkMembership() error {
	if c.node.ClusterID() == "" {
		return fmt.Errorf("%w: %w", router.ErrNotSent, c.node.describeUnavailable())
	}
	return nil
}

func (c memberCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if err := c.checkMembership(); err != nil {
		return nil, err
	}
	response, err := c.node.config.Caller.Call(ctx, address, request)
	c.node.recordControllerContact(address, request, response)
	return response, err
}
