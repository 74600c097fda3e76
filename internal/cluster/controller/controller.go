package controller

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// The defaults of Config.
const (
	DefaultRetention    = 15 * time.Minute
	DefaultGCInterval   = time.Minute
	DefaultMaxClockSkew = 750 * time.Millisecond
	DefaultRepairDelay  = time.Minute
)

const (
	// leadershipPollInterval separates the checks of a local replica of the catalog.
	leadershipPollInterval = 100 * time.Millisecond
	// idlePollInterval replaces it on a node without such a replica, and after a failed start.
	idlePollInterval = 500 * time.Millisecond
)

// Store is the part of store.Store that a Controller uses.
type Store interface {
	CheckCatalogSpace() error
	GetReplica(keyspace.ShardID) (store.ReplicaStatus, bool)
	GetReplication(ctx context.Context, node, voter keyspace.NodeID) (*wire.NodeReplication, error)
	HasLease(ctx context.Context, id keyspace.ShardID, term uint64) bool
}

// Config holds a Controller's dependencies and settings. A zero duration selects the default.
type Config struct {
	Node    keyspace.NodeID
	Router  *router.Router
	Store   Store
	Runtime task.Runtime
	Clock   hlc.Clock
	// Retention is how long an overwritten version stays readable. It applies only to a new cluster.
	Retention time.Duration
	// GCInterval is the time between advances of the safe point.
	GCInterval time.Duration
	// ForwardClock is clustertime.Clock.Forward.
	ForwardClock func(issued hlc.Timestamp)
	// MaxClockSkew is the store's bound. The safe point stays that much further behind.
	MaxClockSkew time.Duration
	// RepairDelay is how long a node is not live before its replicas are rebuilt elsewhere.
	RepairDelay time.Duration
	Policy      placement.Policy
	// ProbeStandalone reports whether the node's --join names no other node. It may block until ctx is done.
	ProbeStandalone func(ctx context.Context) bool
	// CheckAddress, if not nil, returns an error to refuse the reports of a process that has a node's ID at address (S10).
	CheckAddress func(node keyspace.NodeID, address string) error
	// MergeLosses, if not nil, returns the lost IDs of a report that no reinstatement supersedes (S3).
	MergeLosses func(wire.LossRecord) []uint64
	// Restorer runs the restores from a URL.
	Restorer restore.Node
	// HasRestarted is catalog.Config.HasRestarted.
	HasRestarted bool
	// OpenArchive reads the node's object store file.
	OpenArchive archive.Opener
	// Plan is nil on a node that joined after the cluster was initialized.
	Plan   *wire.BootstrapPlan
	Logger *slog.Logger
}

// Controller runs on every node, and acts only while the local replica of the catalog leads.
type Controller struct {
	config Config
	// current is nil unless this controller has taken over the catalog.
	current atomic.Pointer[termState]
	// startError is set while the last attempt to take over has failed.
	startError atomic.Pointer[error]
	relay      relay
}

// New returns a controller that does nothing until Run is called.
func New(config Config) *Controller {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.GCInterval = cmp.Or(config.GCInterval, DefaultGCInterval)
	config.MaxClockSkew = cmp.Or(config.MaxClockSkew, DefaultMaxClockSkew)
	config.RepairDelay = cmp.Or(config.RepairDelay, DefaultRepairDelay)
	config.Policy = config.Policy.ApplyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Controller{config: config}
}

// Run returns when ctx is done and all of the controller's tasks have ended.
func (c *Controller) Run(ctx context.Context) {
	var term uint64
	timeout := &catalog.RequestTimeout{}
	for {
		replica, hasReplica := c.config.Store.GetReplica(keyspace.CatalogShard)
		if replica.IsLeader {
			if replica.Route.Term != term {
				term, timeout = replica.Route.Term, &catalog.RequestTimeout{}
			}
			c.runTerm(ctx, term, timeout)
		} else {
			c.startError.Store(nil)
		}
		interval := leadershipPollInterval
		if !hasReplica || c.startError.Load() != nil {
			interval = idlePollInterval
		}
		if c.config.Runtime.WaitForTick(ctx, interval) != nil {
			return
		}
	}
}

// runTerm acts as the controller, at most until the local replica ceases to lead in term.
func (c *Controller) runTerm(ctx context.Context, term uint64, timeout *catalog.RequestTimeout) {
	ctx, cancel := context.WithCancel(ctx)
	group := task.NewGroup(c.config.Runtime)
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		defer cancel()
		for c.config.Runtime.WaitForTick(ctx, leadershipPollInterval) == nil {
			if !c.config.leadsCatalog(term) {
				return
			}
		}
	})

	started, err := startTerm(ctx, c.config, term, timeout)
	if err != nil {
		if ctx.Err() == nil && c.startError.Swap(&err) == nil {
			c.config.Logger.Warn("the controller cannot start yet", "term", term, "error", err)
		}
		return
	}
	c.startError.Store(nil)
	c.current.Store(started)
	defer c.current.Store(nil)
	c.config.Logger.Info("the controller started", "term", term, "epoch", started.catalog.Epoch())
	c.config.Logger.Info("the controller stopped", "term", term, "cause", started.run(ctx))
}

// leadsCatalog reports whether the local replica leads the catalog in term.
func (c *Config) leadsCatalog(term uint64) bool {
	replica, _ := c.Store.GetReplica(keyspace.CatalogShard)
	return replica.IsLeader && replica.Route.Term == term
}

// Handle executes an OPERATION_CONTROL request. It may block until ctx is done.
func (c *Controller) Handle(ctx context.Context, request *wire.Request) *wire.Response {
	control := &wire.ControlRequest{}
	err := control.UnmarshalVT(request.Value)
	if err != nil {
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "decoding the control request: %v", err)
	}
	var response *wire.Response
	current, startError := c.current.Load(), c.startError.Load()
	replica, hasReplica := c.config.Store.GetReplica(keyspace.CatalogShard)
	switch {
	case replica.IsLeader && current != nil:
		return wire.EncodeResult(current.handleRequest(ctx, control))
	case replica.IsLeader && startError != nil:
		response = wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the controller on node %d cannot start: %v", c.config.Node, *startError)
	case hasReplica && request.AllowFollower && control.GetReport() != nil:
		c.config.Router.Learn(&wire.Directory{Routes: []*wire.Route{replica.Route}})
		return wire.EncodeResult(c.relay.forwardReport(ctx, &c.config, control.GetReport()))
	default:
		response = wire.Refusef(wire.Code_CODE_REDIRECT, "node %d does not run the controller", c.config.Node)
	}
	response.Route = replica.Route
	return response
}
