package agent

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// reportTimeout is short, so that a lost report is repeated before the node counts as down.
	// Each consecutive failure adds as much again, or a slow controller's safe point would reach no node.
	reportTimeout    = time.Second
	maxReportTimeout = 3 * time.Second
	// The report after each longReportPeriod consecutive failures has longReportTimeout, for a controller that is slower still.
	longReportPeriod  = 8
	longReportTimeout = 10 * time.Second
	// retrySpacing times the node count is the longest interval after failed reports.
	retrySpacing = 3 * reporting.Spacing / 2
	// NewsInterval separates the checks for an early report.
	NewsInterval = 300 * time.Millisecond
	// leaderlessDelay is how long a replica has no leader before the agent asks whether it has been removed.
	leaderlessDelay = 3 * time.Second
	// auditCount is how many other replicas each report asks about, in turn. A removed one may still have a leader recorded.
	auditCount = 8
	// maxCaughtUpCount bounds NodeReport.CaughtUpShardIds. A shard that the node starts to lead makes room for another.
	maxCaughtUpCount = 256
	// One in searchPeriod consecutive attempts bypasses the relays, and so learns a catalog that has moved.
	searchPeriod = 3
	// relayResetPeriod is the number of reports after which a node returns to its own relay.
	relayResetPeriod = 64
	// unreachableDelay is how long reports fail before the agent logs a warning.
	unreachableDelay = 10 * time.Second
)

// Store is the part of store.Store that an Agent uses.
type Store interface {
	Admission
	Stats() store.Stats
	GetReplica(keyspace.ShardID) (store.ReplicaStatus, bool)
	ListReplicas() []store.ReplicaStatus
	SetSafePoint(safePoint hlc.Timestamp, holds []store.Hold, exact store.ExactHolds)
	HasCaughtUp() bool
	DelaysWrites() bool
	ReadMonotonic() time.Duration
	ConfirmSafePoint(askedAt, age time.Duration)
	ObserveDescriptor(*wire.Descriptor)
	SetLeaving(recordVersion uint64, isLeaving bool)
	GetVacatedVersion() uint64
	SampleKeys(keyspace.ShardID) []keyspace.Key
	ClockStatus() (offset time.Duration, healthy bool)
	ReadVerifiedTime() hlc.Timestamp
}

// Config holds an Agent's dependencies. The callbacks are optional, and run on the agent's task.
type Config struct {
	// Node describes this node, with its ID.
	Node    *wire.Node
	Router  *router.Router
	Store   Store
	Engine  Engine
	Runtime task.Runtime
	Logger  *slog.Logger
	// MaxClockSkew is the store's bound, which the controller compares between nodes.
	MaxClockSkew time.Duration
	// IsDiskFull reports whether the node's free space is below its reserve.
	IsDiskFull func() bool
	// ReadCPUTime returns the CPU time of the process and of all work on its cores, divided by their number.
	ReadCPUTime func() (processTime, busyTime time.Duration)
	// CountResponses, if set, returns the process's totals of responses to clients and of failures among them.
	CountResponses func() (responseCount, failureCount uint64)
	// VersionGate returns the cluster version that the node has stored.
	VersionGate clusterversion.Gate
	// OnClusterVersion is called with each wire.ReportResponse.ClusterVersion.
	OnClusterVersion func(*wire.ClusterVersion)
	// NeedsSeedsToGrow returns wire.NodeReport.NeedsSeedsToGrow.
	NeedsSeedsToGrow func() bool
	// LacksThirdNode returns wire.NodeReport.LacksThirdNode.
	LacksThirdNode func() bool
	// ListPendingDeclarations returns wire.NodeReport.Declarations.
	ListPendingDeclarations func() []*wire.Declaration
	// GetAbsentNodes returns the node's record, and OnAbsentNodes is called with each of the controller's.
	GetAbsentNodes func() *wire.AbsentNodes
	OnAbsentNodes  func(*wire.AbsentNodes)
	// FullTenants is optional, and requires VersionGate.
	FullTenants FullTenantStorage
	// GetDiskSpace returns wire.NodeMetrics.Disk.
	GetDiskSpace func() *wire.DiskSpace
	// FindFirstTenant is that of mvcc.Engine.
	FindFirstTenant func(keyspace.Span) (keyspace.TenantID, bool, error)
	// OnUnreachable is called once in each unreachableDelay for which all reports have failed.
	OnUnreachable func()
	// RetiredNodes returns the earlier IDs of this node whose data it still keeps.
	RetiredNodes func() []keyspace.NodeID
	// OnRetiredNodeEmpty is called after each report that shows that no shard needs such an ID's data.
	OnRetiredNodeEmpty func(keyspace.NodeID)
	// OnRetired is called if the cluster has retired Node itself, which must then join again under a new ID.
	OnRetired func()
	// OnDecommissioned is called if an operator has removed Node from the cluster, which must then stop.
	OnDecommissioned func()
	// OnTokenLog is called with each wire.ReportResponse.TokenEntryCount.
	OnTokenLog func(entryCount uint64)
}

// Agent reports a node's state to the controller, and applies the responses.
type Agent struct {
	config           Config
	sequence         uint64
	directoryVersion *wire.DirectoryVersion
	safePointVersion uint64
	// leaderlessSince holds the local replicas that had no leader in the last report.
	leaderlessSince map[keyspace.ShardID]time.Time
	auditIndex      int
	meter           *meter
	sampler         metricsSampler
	limiter         Limiter
	slowReporter    slowReporter
	// acknowledged holds the served shards as of the last report that a controller accepted.
	acknowledged map[keyspace.ShardID]*servedShard
	// baseSequence is that report's sequence, or 0 if the next report must be complete.
	baseSequence uint64
	// nextServedID and nextUnconfirmedID are those of limitReportList.
	nextServedID, nextUnconfirmedID keyspace.ShardID
	// failureCount counts the failed reports since the last response.
	failureCount int
	// relayOffset skips the followers that have failed to relay this node's reports.
	relayOffset uint64
	// storedLostIDs are in the catalog, in ascending order.
	storedLostIDs []uint64
	// savedFullTenants is the last that was passed to Config.FullTenants, or read from it.
	savedFullTenants *wire.FullTenants
}

type servedShard struct {
	generation, term uint64
	load             *wire.ShardLoad
	// hasLearnerProblem makes the next report include the shard, so that the controller learns of the problem's end.
	hasLearnerProblem bool
	// sequence is that of the last report that was built while the node served the shard.
	sequence uint64
}

// New returns an agent that does nothing until Run is called.
func New(config Config) *Agent {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	a := &Agent{config: config, acknowledged: map[keyspace.ShardID]*servedShard{}}
	a.meter, a.limiter = newMeter(&a.config), Limiter{Admission: config.Store}
	a.loadFullTenants()
	return a
}

// Run returns when ctx is done or the node has been retired.
func (a *Agent) Run(ctx context.Context) {
	runtime := a.config.Runtime
	ctx, cancel := context.WithCancel(ctx)
	group := task.NewGroup(runtime)
	defer group.Wait()
	defer cancel()
	group.Go(func() { a.meter.run(ctx) })
	for warnAt, backoff := runtime.Now().Add(unreachableDelay), task.NewBackoff(0, task.NoLimit); ; {
		// Failed reports slow down with the cluster's size, so that they do not overload the catalog's replicas.
		limit := time.Duration(a.config.Router.CountNodes()) * retrySpacing
		backoff.Double()
		backoff.Clamp(max(reporting.BusyInterval, limit/4), limit)
		interval, askedAt := backoff.Get(), a.config.Store.ReadMonotonic()
		response, err := a.sendReport(ctx, group)
		switch now := runtime.Now(); {
		case response.GetDecommissioned():
			a.applyAbsentNodes(response.AbsentNodes)
			if a.config.OnDecommissioned != nil {
				a.config.OnDecommissioned()
			}
			return
		case response.GetNeedsCompleteReport():
			interval = reporting.MinInterval
		case err == nil:
			a.ApplyResponse(response)
			if response.SafePoint != nil && response.SafePoint.Version == a.safePointVersion {
				a.config.Store.ConfirmSafePoint(askedAt, time.Duration(response.SafePointAgeNs))
			}
			interval = min(max(time.Duration(response.GetIntervalMs())*time.Millisecond, reporting.MinInterval), reporting.MaxInterval)
			warnAt = now.Add(unreachableDelay)
			backoff.Reset()
		case wire.CodeOf(err) == wire.Code_CODE_PERMISSION_DENIED:
			a.config.Logger.Warn("the controller refused this node", "error", err)
			if a.config.OnRetired != nil {
				a.config.OnRetired()
			}
			return
		case now.After(warnAt) && ctx.Err() == nil:
			a.config.Logger.Warn("cannot report to the controller", "error", err)
			warnAt = now.Add(unreachableDelay)
			if a.config.OnUnreachable != nil {
				a.config.OnUnreachable()
			}
		}
		// The jitter separates nodes that a new controller answered at the same moment.
		if a.awaitNextReport(ctx, interval-task.RandomDuration(runtime, interval/8)) != nil {
			return
		}
	}
}

// MeasureShards takes one measurement of the shards that the node leads. Run calls it in each MeasureInterval.
func (a *Agent) MeasureShards() { a.meter.measureShards() }

// awaitNextReport ends a long interval early if placement is waiting for this node's news.
func (a *Agent) awaitNextReport(ctx context.Context, interval time.Duration) error {
	for isLong := interval > reporting.SteadyInterval; isLong && interval > NewsInterval; interval -= NewsInterval {
		if err := a.config.Runtime.Sleep(ctx, NewsInterval); err != nil || (a.baseSequence != 0 && a.HasPlacementChange()) {
			return err
		}
	}
	return a.config.Runtime.Sleep(ctx, interval)
}

// HasPlacementChange reports whether a served shard has a term, a descriptor or parts that the controller lacks.
func (a *Agent) HasPlacementChange() bool {
	return slices.ContainsFunc(a.config.Store.ListReplicas(), func(replica store.ReplicaStatus) bool {
		if !replica.IsLeader || !replica.IsServing {
			return false
		}
		route, last := replica.Route, a.acknowledged[replica.Route.Shard.ID()]
		return last == nil || last.term != route.Term || last.generation != route.Shard.Generation ||
			(last.load.GetParts() == nil && a.meter.getLoad(route).GetParts() != nil)
	})
}

func (a *Agent) sendReport(ctx context.Context, group *task.Group) (*wire.ReportResponse, error) {
	timeout := min(time.Duration(a.failureCount+1)*reportTimeout, maxReportTimeout)
	if a.failureCount > 0 && a.failureCount%longReportPeriod == 0 {
		timeout = longReportTimeout
	}
	attemptCtx, cancel := a.config.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	report := a.BuildReport()
	a.baseSequence = 0
	response, err := a.deliverReport(attemptCtx, report)
	if err != nil {
		a.failureCount++
		a.applySafePoint(a.slowReporter.safePoint.Load())
		if timeout == longReportTimeout {
			a.slowReporter.startReport(ctx, group, &a.config, report)
		}
		return nil, err
	}
	a.failureCount = 0
	if !response.GetReport().GetNeedsCompleteReport() {
		a.AcknowledgeReport(report)
	}
	return response.GetReport(), nil
}

// deliverReport uses a relay in a large cluster: see relay.go.
func (a *Agent) deliverReport(ctx context.Context, report *wire.NodeReport) (*wire.ControlResponse, error) {
	request := &wire.ControlRequest{Operation: &wire.ControlRequest_Report{Report: report}}
	if a.config.Router.CountNodes() < reporting.LargeClusterSize || (a.failureCount+1)%searchPeriod == 0 || report.SizeVT() > maxRelayedReportBytes {
		return a.config.Router.Control(ctx, request)
	}
	if a.sequence%relayResetPeriod == 0 {
		a.relayOffset = 0
	}
	response, err := a.config.Router.RelayControl(ctx, a.config.Node.Id+a.relayOffset, request)
	if err != nil {
		a.relayOffset++
	}
	return response, err
}

// AcknowledgeReport makes report, which a controller has accepted, the base of the next one.
func (a *Agent) AcknowledgeReport(report *wire.NodeReport) {
	a.baseSequence = report.Sequence
	for _, id := range report.StoppedShardIds {
		delete(a.acknowledged, keyspace.ShardID(id))
	}
	for _, served := range report.Serving {
		route := served.Route
		a.acknowledged[route.Shard.ID()] = &servedShard{generation: route.Shard.Generation, term: route.Term, load: served.Load, hasLearnerProblem: served.LearnerProblem != nil}
	}
}

// addServedShards adds the shards that differ from a.acknowledged or, to a complete report, all of them, as far as they fit.
func (a *Agent) addServedShards(report *wire.NodeReport, replicas []store.ReplicaStatus) {
	retainedCount := 0
	for _, replica := range replicas {
		if !replica.IsLeader || !replica.IsServing {
			continue
		}
		route := replica.Route
		load, last := a.meter.getLoad(route), a.acknowledged[route.Shard.ID()]
		if last != nil {
			last.sequence = report.Sequence
			retainedCount++
		}
		isSameTerm := last != nil && last.term == route.Term
		var learnerLag *uint64
		if replica.HasLearnerSnapshot && a.config.VersionGate.IsActive(clusterversion.Extended) {
			learnerLag = new(replica.LearnerLag)
		}
		var problem *wire.LearnerProblem
		if replica.LearnerProblem != nil && a.config.VersionGate.IsActive(clusterversion.Guarded) {
			problem = replica.LearnerProblem
		}
		if report.BaseSequence == 0 || !isSameTerm || last.generation != route.Shard.Generation || last.load != load ||
			learnerLag != nil || problem != nil || last.hasLearnerProblem {
			report.Serving = append(report.Serving, &wire.ShardReport{
				Route: route, Load: load, TermAcknowledged: isSameTerm, LearnerLag: learnerLag, LearnerProblem: problem,
			})
		}
	}
	var omitted []*wire.ShardReport
	report.Serving, omitted = limitReportList(report.Serving, &a.nextServedID, func(served *wire.ShardReport) keyspace.ShardID { return served.Route.Shard.ID() })
	for _, served := range omitted {
		// The controller takes a served shard's descriptor for current, so a shard counts as stopped unless only its load is omitted.
		route := served.Route
		if last := a.acknowledged[route.Shard.ID()]; last != nil && (report.BaseSequence == 0 || last.term != route.Term || last.generation != route.Shard.Generation) {
			last.sequence = 0
			retainedCount--
		}
	}
	if retainedCount == len(a.acknowledged) {
		return
	}
	for id, last := range a.acknowledged {
		if last.sequence != report.Sequence {
			report.StoppedShardIds = append(report.StoppedShardIds, uint64(id))
		}
	}
	slices.Sort(report.StoppedShardIds)
}

// addRecoveryState adds what decides which leaderships the node can take.
func (a *Agent) addRecoveryState(report *wire.NodeReport, replicas []store.ReplicaStatus) {
	if a.config.VersionGate == nil || !a.config.VersionGate.IsActive(clusterversion.Extended) {
		return
	}
	report.DelaysWrites = a.config.Store.DelaysWrites()
	for _, replica := range replicas {
		if report.CatchingUp && replica.HasCaughtUp && !replica.IsRecovering && !replica.IsLeader && len(report.CaughtUpShardIds) < maxCaughtUpCount {
			report.CaughtUpShardIds = append(report.CaughtUpShardIds, replica.Route.Shard.ShardId)
		}
	}
}

func (a *Agent) listUnconfirmed(replicas []store.ReplicaStatus) (descriptors []*wire.Descriptor) {
	now, leaderlessSince := a.config.Runtime.Now(), map[keyspace.ShardID]time.Time{}
	a.auditIndex += auditCount
	if a.auditIndex >= len(replicas) {
		a.auditIndex = 0
	}
	for index, replica := range replicas {
		switch route := replica.Route; {
		case route.GetShard() == nil || (replica.IsServing && !replica.IsMerging):
		// A sealed replica whose left neighbour left this node keeps its leader, and never sees the merge.
		case route.LeaderNodeId == 0 || replica.IsMerging:
			since := cmp.Or(a.leaderlessSince[route.Shard.ID()], now)
			leaderlessSince[route.Shard.ID()] = since
			if now.Sub(since) >= leaderlessDelay {
				descriptors = append(descriptors, route.Shard)
			}
		case a.auditIndex <= index && index < a.auditIndex+auditCount:
			descriptors = append(descriptors, route.Shard)
		}
	}
	a.leaderlessSince = leaderlessSince
	descriptors, _ = limitReportList(descriptors, &a.nextUnconfirmedID, (*wire.Descriptor).ID)
	return descriptors
}

// BuildReport returns the next report.
func (a *Agent) BuildReport() *wire.NodeReport {
	a.sequence++
	offset, isHealthy := a.config.Store.ClockStatus()
	replicas := a.config.Store.ListReplicas()
	report := &wire.NodeReport{
		Node: a.config.Node, Sequence: a.sequence, BaseSequence: a.baseSequence, ClockOffsetMs: offset.Milliseconds(), ClockHealthy: isHealthy,
		CatchingUp: !a.config.Store.HasCaughtUp(), DiskFull: a.config.IsDiskFull != nil && a.config.IsDiskFull(), Unconfirmed: a.listUnconfirmed(replicas),
		DirectoryVersion: a.directoryVersion, SafePointVersion: a.safePointVersion, Metrics: a.sampler.getMetrics(&a.config, replicas, a.meter.tenants.getLoads()),
	}
	a.limiter.AddDemands(report, a.config.Runtime.Now())
	report.VacatedVersion, report.VerifiedTime = a.config.Store.GetVacatedVersion(), uint64(a.config.Store.ReadVerifiedTime())
	a.addServedShards(report, replicas)
	a.addRecoveryState(report, replicas)
	report.WaitingReplicas = listWaitingReplicas(replicas)
	a.addLosses(report)
	if a.config.ListPendingDeclarations != nil {
		report.Declarations = a.config.ListPendingDeclarations()
	}
	report.NeedsSeedsToGrow = a.config.NeedsSeedsToGrow != nil && a.config.NeedsSeedsToGrow()
	report.LacksThirdNode = a.config.LacksThirdNode != nil && a.config.LacksThirdNode()
	if a.config.VersionGate != nil {
		report.ClusterVersion = wire.EncodeClusterVersion(a.config.VersionGate())
	}
	if a.config.RetiredNodes != nil {
		for _, id := range a.config.RetiredNodes() {
			report.RetiredNodeIds = append(report.RetiredNodeIds, uint64(id))
		}
	}
	return report
}

// applySafePoint ignores a safePoint that is nil or not newer than the node's.
func (a *Agent) applySafePoint(safePoint *wire.SafePoint) {
	if safePoint.GetVersion() > a.safePointVersion {
		var holds []store.Hold
		for index, hold := range slices.Concat(safePoint.Holds, safePoint.RetentionHolds) {
			holds = append(holds, store.Hold{Tenant: keyspace.TenantID(hold.TenantId), Timestamp: hlc.Timestamp(hold.Timestamp), IsRetention: index >= len(safePoint.Holds)})
		}
		a.config.Store.SetSafePoint(hlc.Timestamp(safePoint.Timestamp), holds,
			store.ExactHolds{Version: safePoint.Version, Holds: safePoint.ExactHolds})
		a.safePointVersion = safePoint.Version
	}
}

// ApplyResponse passes a controller's response to the node.
func (a *Agent) ApplyResponse(response *wire.ReportResponse) {
	a.applySafePoint(response.GetSafePoint())
	a.limiter.ApplyResponse(response)
	a.saveFullTenants()
	a.meter.quotas.setTenants(a.limiter.listStorageQuotas())
	a.config.Store.SetLeaving(response.GetRecordVersion(), response.GetIsLeaving())
	if a.config.OnTokenLog != nil && response.TokenEntryCount != nil {
		a.config.OnTokenLog(*response.TokenEntryCount)
	}
	a.meter.setThresholds(splitThresholds{sizeBytes: response.GetSplitBytes(), rate: response.GetSplitRate()})
	a.directoryVersion = response.GetDirectoryVersion()
	if a.config.OnClusterVersion != nil {
		a.config.OnClusterVersion(response.GetClusterVersion())
	}
	a.applyAbsentNodes(response.GetAbsentNodes())
	if directory := response.GetDirectory(); directory != nil {
		a.config.Router.Learn(directory)
		// A removed learner never campaigns, so it keeps its leader.
		for _, route := range directory.Routes {
			a.observeDescriptor(route.Shard)
		}
	}
	for _, descriptor := range response.GetDescriptors() {
		a.config.Store.ObserveDescriptor(descriptor)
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
