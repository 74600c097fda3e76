package controller

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/router"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// reportTimeout is short, so that a report is never much older than its arrival.
	reportTimeout = time.Second
	// leaderlessDelay is how long a replica has no leader before the agent asks whether it has been removed.
	leaderlessDelay = 3 * time.Second
	// unreachableDelay is how long reports fail before the agent logs a warning.
	unreachableDelay = 10 * time.Second
)

// AgentConfig holds an Agent's dependencies. The callbacks are optional, and run on the agent's task.
type AgentConfig struct {
	// Node describes this node, with its ID.
	Node    *wire.Node
	Router  *router.Router
	Store   Store
	Runtime task.Runtime
	Logger  *slog.Logger
	// RetiredNodes returns the earlier IDs of this node whose data it still keeps.
	RetiredNodes func() []keyspace.NodeID
	// OnRetiredNodeEmpty is called after each report that shows that no shard needs such an ID's data.
	OnRetiredNodeEmpty func(keyspace.NodeID)
	// OnRetired is called if the cluster has retired Node itself, which must then join again under a new ID.
	OnRetired func()
}

// Agent reports a node's state to the controller, and applies the responses.
type Agent struct {
	config           AgentConfig
	sequence         uint64
	directoryVersion *wire.DirectoryVersion
	safePointVersion uint64
	// leaderlessSince holds the local replicas that had no leader in the last report.
	leaderlessSince map[keyspace.ShardID]time.Time
}

// NewAgent returns an agent that does nothing until Run is called.
func NewAgent(config AgentConfig) *Agent {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Agent{config: config}
}

// Run returns when ctx is done or the node has been retired.
func (a *Agent) Run(ctx context.Context) {
	runtime := a.config.Runtime
	for warnAt := runtime.Now().Add(unreachableDelay); ; {
		interval := busyInterval
		response, err := a.sendReport(ctx)
		switch now := runtime.Now(); {
		case err == nil:
			a.applyResponse(response)
			interval = min(max(time.Duration(response.GetIntervalMs())*time.Millisecond, minTickInterval), maxReportInterval)
			warnAt = now.Add(unreachableDelay)
		case wire.CodeOf(err) == wire.Code_CODE_PERMISSION_DENIED:
			a.config.Logger.Error("the controller refused this node", "error", err)
			if a.config.OnRetired != nil {
				a.config.OnRetired()
			}
			return
		case now.After(warnAt) && ctx.Err() == nil:
			a.config.Logger.Warn("cannot report to the controller", "error", err)
			warnAt = now.Add(unreachableDelay)
		}
		// The jitter separates nodes that a new controller answered at the same moment.
		if runtime.Sleep(ctx, interval-task.RandomDuration(runtime, interval/8)) != nil {
			return
		}
	}
}

func (a *Agent) sendReport(ctx context.Context) (*wire.ReportResponse, error) {
	ctx, cancel := a.config.Runtime.WithTimeout(ctx, reportTimeout)
	defer cancel()
	response, err := a.config.Router.Control(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_Report{Report: a.buildReport()}})
	return response.GetReport(), err
}

func (a *Agent) buildReport() *wire.NodeReport {
	a.sequence++
	offset, isHealthy := a.config.Store.ClockStatus()
	report := &wire.NodeReport{
		Node: a.config.Node, Sequence: a.sequence, ClockOffsetMs: offset.Milliseconds(), ClockHealthy: isHealthy,
		DirectoryVersion: a.directoryVersion, SafePointVersion: a.safePointVersion,
	}
	now, leaderlessSince := a.config.Runtime.Now(), map[keyspace.ShardID]time.Time{}
	for _, replica := range a.config.Store.ListReplicas() {
		switch route := replica.Route; {
		case route.GetShard() == nil:
		case replica.IsLeader && replica.IsServing:
			report.Serving = append(report.Serving, route)
		case route.LeaderNodeId == 0:
			since := cmp.Or(a.leaderlessSince[route.Shard.ID()], now)
			if leaderlessSince[route.Shard.ID()] = since; now.Sub(since) >= leaderlessDelay {
				report.Leaderless = append(report.Leaderless, route.Shard)
			}
		}
	}
	a.leaderlessSince = leaderlessSince
	if a.config.RetiredNodes != nil {
		for _, id := range a.config.RetiredNodes() {
			report.RetiredNodeIds = append(report.RetiredNodeIds, uint64(id))
		}
	}
	return report
}

func (a *Agent) applyResponse(response *wire.ReportResponse) {
	if safePoint := response.GetSafePoint(); safePoint.GetVersion() > a.safePointVersion {
		holds := make([]store.Hold, len(safePoint.Holds))
		for index, hold := range safePoint.Holds {
			holds[index] = store.Hold{Tenant: keyspace.TenantID(hold.TenantId), Timestamp: hlc.Timestamp(hold.Timestamp)}
		}
		a.config.Store.SetSafePoint(hlc.Timestamp(safePoint.Timestamp), holds)
		a.safePointVersion = safePoint.Version
	}
	a.directoryVersion = response.GetDirectoryVersion()
	if directory := response.GetDirectory(); directory != nil {
		a.config.Router.Learn(directory)
		// A removed learner never campaigns, so it keeps its leader and is not reported as leaderless.
		for _, route := range directory.Routes {
			a.observeDescriptor(route.Shard)
		}
	}
	for _, descriptor := range response.GetDescriptors() {
		a.observeDescriptor(descriptor)
	}
	if a.config.OnRetiredNodeEmpty != nil {
		for _, id := range response.GetEmptyNodeIds() {
			a.config.OnRetiredNodeEmpty(keyspace.NodeID(id))
		}
	}
}

func (a *Agent) observeDescriptor(descriptor *wire.Descriptor) {
	if replica, hasReplica := a.config.Store.GetReplica(descriptor.ID()); hasReplica && descriptor.HasRemoved(replica.Replica) {
		a.config.Store.ObserveDescriptor(descriptor)
	}
}
