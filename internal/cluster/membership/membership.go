// Package membership gives a node its cluster and its ID, and keeps its address book current.
//
// Nodes exchange announcements. An uninitialized node polls its seeds until Init creates a cluster or
// an initialized node answers. It then adopts the bootstrap plan if its own disk token is in it, and
// otherwise asks the controller for a new ID. A wiped disk has a new token, so it never inherits its
// predecessor's ID or replicas (S3). A member exchanges at start, and when a peer is unreachable.
//
// The router's cache is the address book; this package feeds it and persists it. The package is
// deterministic: see package task.
package membership

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	exchangeTimeout = time.Second
	// maxConcurrentExchanges bounds the exchanges of one round that are in flight.
	maxConcurrentExchanges = 32
	// sampleSize is how many random addresses a round adds to the seeds.
	sampleSize = 3
	// warningInterval separates two warnings with the same message.
	warningInterval = 10 * time.Second
)

// Exchanger delivers an announcement to the Manager at address and returns the result of its HandleExchange.
type Exchanger interface {
	Exchange(ctx context.Context, address string, request *wire.Announcement) (*wire.Announcement, error)
}

// Storage is the durable state: the methods of datadir.Directory.
type Storage interface {
	Identity() *wire.Identity
	SaveMembership(clusterID string, nodeID uint64, plan *wire.BootstrapPlan) error
	GetClusterVersion() clusterversion.State
	SaveClusterVersion(clusterversion.State) error
	GetAbsentNodes() *wire.AbsentNodes
	SaveAbsentNodes(*wire.AbsentNodes) error
	SaveAddresses([]*wire.Node) error
	SaveFormerAddress(string) error
	SaveInitiators([]string) error
	LoadAddresses() ([]*wire.Node, error)
}

// Router is the part of router.Router that holds the address book and reaches the controller.
type Router interface {
	Learn(*wire.Directory)
	InterceptAddressChanges(func(*wire.Node))
	PutNode(*wire.Node)
	ListNodes() []*wire.Node
	FindAddress(keyspace.NodeID) (string, bool)
	Control(context.Context, *wire.ControlRequest) (*wire.ControlResponse, error)
}

// Config holds a Manager's settings and dependencies.
type Config struct {
	// Address and HTTPAddress are advertised to other nodes.
	Address, HTTPAddress, Zone string
	// BuildName is wire.Build.Name.
	BuildName string
	// Seeds are the --join addresses. They may include this node.
	Seeds     []string
	Storage   Storage
	Router    Router
	Exchanger Exchanger
	Runtime   task.Runtime
	Logger    *slog.Logger
	// MakePeerRecord returns the node's runs and observed syncs, or nil while its store is not open.
	MakePeerRecord func() *wire.PeerRecord
	// ListReservations, if not nil, returns the declarations that the node holds. It must not call the Manager.
	ListReservations func() []*wire.Declaration
}

// Manager is one node's side of the protocol. One task calls Discover and then Join; the other methods
// are safe for concurrent use.
type Manager struct {
	config Config
	// pollRequested interrupts the pause of Discover, and later that of Run.
	pollRequested notifier
	// discovered is set once the cluster ID is durable and the router has it.
	discovered task.Signal
	// absenceChanged is notified after a change of losses or inactive.
	absenceChanged notifier
	// isStandalone is set if ownAddresses contains every seed.
	isStandalone atomic.Bool
	// isConfirmedUnreplicated is set permanently by ConfirmUnreplicated or ConfirmByAllNodes.
	isConfirmedUnreplicated atomic.Bool
	// moveQueued is notified after a change of pendingMoves or pendingRefusal.
	moveQueued notifier
	// pendingRefusal awaits verifyMoves. It is from a peer that has refused this run, and knows its ID at another address.
	pendingRefusal atomic.Pointer[wire.Announcement]

	mutex sync.Mutex
	// isInitializing is set while Init runs.
	isInitializing bool
	// decision is the cluster that this node belongs to. It is set at most once, and Discover persists it.
	decision *decision
	// contacts holds the addresses that the uninitialized node has exchanged with.
	contacts addressSet
	// initiators holds the addresses that have called the uninitialized node from Init. Discover stores them, and only
	// then may they put the node in a plan.
	initiators addressSet
	// priorityAddresses are added to the next round.
	priorityAddresses addressSet
	// ownAddresses holds the addresses at which this node has reached itself.
	ownAddresses addressSet
	// pendingMoves await verifyMoves.
	pendingMoves []move
	// lookupCounts counts the calls of ResolveAddress since the last round.
	lookupCounts map[keyspace.NodeID]int
	// losses, and the inactive IDs and version of inactive, are the next wire.AbsentNodes to be stored. inactive is immutable.
	losses   wire.LossRanks
	inactive *wire.AbsentNodes
	// joinRefusal is the error of the last attempt of Join if only an operator can remove its cause, and otherwise nil.
	joinRefusal error
	// isRefreshDue is set if the next iteration of Run must exchange.
	isRefreshDue bool
	warnedAt     map[string]time.Time

	// savedNodes is the address book on disk. It belongs to Discover, and then to Run.
	savedNodes []*wire.Node
	// hasSavedThirdNode is isReplicated as of the address book on disk.
	hasSavedThirdNode atomic.Bool
}

// New returns a Manager, and loads the saved address book into the router.
func New(config Config) *Manager {
	m := &Manager{
		config:         config,
		pollRequested:  notifier{runtime: config.Runtime},
		absenceChanged: notifier{runtime: config.Runtime},
		moveQueued:     notifier{runtime: config.Runtime},
		losses:         wire.RankLosses(config.Storage.GetAbsentNodes()),
		inactive:       config.Storage.GetAbsentNodes(),
		discovered:     config.Runtime.NewSignal(),
		lookupCounts:   make(map[keyspace.NodeID]int),
		warnedAt:       make(map[string]time.Time),
		initiators:     slices.Clone(config.Storage.Identity().Initiators),
		isRefreshDue:   true,
	}
	m.addOwnAddress(config.Address)
	config.Router.InterceptAddressChanges(func(node *wire.Node) { m.queueMove(move{keyspace.NodeID(node.Id), node.Address}) })
	if identity := config.Storage.Identity(); identity.ClusterId != "" {
		var err error
		if m.savedNodes, err = config.Storage.LoadAddresses(); err != nil {
			config.Logger.Warn("ignoring the saved address book", "error", err)
		}
		m.learnIdentity(m.savedNodes)
	}
	return m
}

// DescribeSelf returns this node's current record.
func (m *Manager) DescribeSelf() *wire.Node { return m.describeIdentity(m.config.Storage.Identity()) }

func (m *Manager) describeIdentity(identity *wire.Identity) *wire.Node {
	return &wire.Node{
		Id:          identity.NodeId,
		Address:     m.config.Address,
		HttpAddress: m.config.HTTPAddress,
		Zone:        m.config.Zone,
		DiskToken:   identity.DiskToken,
		StartCount:  identity.StartCount,
		Build:       wire.DescribeBuild(m.config.BuildName),
	}
}

// learnIdentity gives the router nodes and everything that the durable identity holds.
func (m *Manager) learnIdentity(nodes []*wire.Node) {
	identity := m.config.Storage.Identity()
	directory := &wire.Directory{ClusterId: identity.ClusterId, Nodes: nodes}
	// A founder that the saved address book lacks has been retired.
	if identity.Plan != nil && len(m.savedNodes) == 0 {
		directory.Nodes = slices.Concat(nodes, identity.Plan.GetNodes())
	}
	for _, shard := range identity.Plan.GetShards() {
		directory.Routes = append(directory.Routes, &wire.Route{Shard: shard})
	}
	m.config.Router.PutNode(m.describeIdentity(identity))
	m.config.Router.Learn(directory)
}

// warn logs message, at most once in warningInterval.
func (m *Manager) warn(message string, attributes ...any) {
	now := m.config.Runtime.Now()
	m.mutex.Lock()
	last, hasWarned := m.warnedAt[message]
	isDue := !hasWarned || now.Sub(last) >= warningInterval
	if isDue {
		m.warnedAt[message] = now
	}
	m.mutex.Unlock()
	if isDue {
		m.config.Logger.Warn(message, attributes...)
	}
}

func containsToken(nodes []*wire.Node, token string) bool { return findByToken(nodes, token) != nil }

func findByToken(nodes []*wire.Node, token string) *wire.Node {
	for _, node := range nodes {
		if node.GetDiskToken() == token {
			return node
		}
	}
	return nil
}
