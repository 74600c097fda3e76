package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/cluster/status"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxListedShards bounds the lists of unavailable, hot and large shards.
	maxListedShards = 10
)

func describeNodeHealth(entry *nodeEntry, found *replicationPoll, now time.Time) *wire.NodeHealth {
	metrics := entry.report.GetMetrics()
	if metrics == nil || !entry.isLive(now) {
		return nil
	}
	headroom := found.getAnswer(keyspace.NodeID(entry.node.Id)).GetLowestHeadroom(time.Duration(metrics.CeilingHeadroomMs) * time.Millisecond)
	return &wire.NodeHealth{
		MaxClockSkewMs: metrics.MaxClockSkewMs, CeilingHeadroomMs: headroom.Milliseconds(), GarbageWriteCount: metrics.GarbageWriteCount,
		RequestRate: reporting.SumRates(metrics.ReadRates) + reporting.SumRates(metrics.WriteRates), DiskFull: entry.report.DiskFull,
		Degradation: metrics.Degradation, CatchingUp: entry.report.CatchingUp, Disk: metrics.Disk,
		FailedRate: metrics.FailedRate, P99Ms: reporting.EstimateP99(metrics.ReadRates, metrics.WriteRates),
	}
}

func (c *cluster) summarizeNodes(now time.Time) status.Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var reports []*wire.NodeReport
	for _, entry := range c.nodes {
		if entry.report.GetMetrics() != nil && entry.isLive(now) {
			reports = append(reports, entry.report)
		}
	}
	return status.SummarizeReports(reports, c.safePoint.GetTimestamp(), append(wire.DescribePendingDeclarations(reports), c.listBlockedSteps(now)...))
}

func (c *cluster) listLargestShards() (largest []*wire.ShardSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range reporting.SelectHighest(c.shards, maxListedShards, func(shard *shardEntry) uint64 { return shard.load.SizeBytes }) {
		largest = append(largest, shard.summarize())
	}
	return largest
}

func (s *shardEntry) summarize() *wire.ShardSummary {
	result := &wire.ShardSummary{
		ShardId: s.route.Shard.ShardId, LeaderNodeId: s.route.LeaderNodeId, RequestRate: s.load.Rate, SizeBytes: s.load.SizeBytes,
	}
	for _, replica := range s.route.Shard.Replicas {
		result.ReplicaNodeIds = append(result.ReplicaNodeIds, replica.NodeId)
	}
	return result
}

func (s *termState) summarizeNodes(now time.Time) status.Summary {
	current := s.cluster.summarizeNodes(now)
	current.Warnings = append(current.Warnings, s.listStandaloneWarnings(now)...)
	_, backupWarnings := s.backup.GetSummary()
	current.Warnings = append(current.Warnings, backupWarnings...)
	current.Traffic.UnixMs = s.config.Clock.Read().Timestamp().Time().UnixMilli()
	return current
}

func (s *termState) getStatus(ctx context.Context, request *wire.GetStatusRequest) (*wire.ClusterStatus, error) {
	found, err := s.awaitReplicationPoll(ctx)
	if err != nil {
		return nil, err
	}
	now := s.config.Runtime.Now()
	result, current := s.cluster.buildStatus(found, now), s.summarizeNodes(now)
	current.UnavailableShards, current.HotShards, current.HandoverShardCount = result.Health.UnavailableShards, result.Health.HotShards, result.Health.HandoverShardCount
	current.RetentionMs = time.Duration(s.limits.getSettings().GetRetentionNs()).Milliseconds()
	current.LargestShards = s.cluster.listLargestShards()
	s.describeTenants(ctx, current.ClusterHealth, s.monitor.CompleteHealth(current, now))
	if request.GetIncludeHistory() {
		current.History, current.Events = s.history.ListPeriod(time.Duration(request.HistorySeconds)*time.Second, current.Traffic.UnixMs)
	}
	result.Health, result.ClusterVersion = current.ClusterHealth, s.encodeClusterVersion()
	result.HasNewEvidence, result.BalancingPaused = true, s.limits.getSettings().GetBalancingPaused()
	s.describeBackup(result)
	status.AssessHealth(result)
	return result, s.checkLeadership(ctx)
}

// checkLeadership fails if another controller has taken over, as after a pause of this process. This one then has only old reports.
func (s *termState) checkLeadership(ctx context.Context) error {
	if s.config.Store.HasLease(ctx, keyspace.CatalogShard, s.term) {
		return nil
	}
	return s.catalog.CheckEpoch(ctx)
}

func (s *termState) sampleHealth(ctx context.Context) error {
	now := s.config.Runtime.Now()
	if s.cluster.isAwaitingReports(now) {
		return nil
	}
	s.limits.setStoredBytes(s.cluster.sumStoredBytes(s.limits.getSettings()), clusterversion.Gate(s.catalog.GetClusterVersion).IsActive(clusterversion.Guarded))
	current := s.summarizeNodes(now)
	current.Traffic.BusiestTenant = s.tenants.RecordSample(s.cluster.listTenantLoads(now), s.limits.sumDemands(now))
	warnings, newWarnings := s.monitor.RecordSample(current, now)
	for _, warning := range newWarnings {
		s.config.Logger.Warn("the cluster status has a new warning", "warning", warning)
	}
	if assessment := s.assessment.Load(); assessment != nil {
		s.extendHistory(ctx, current.Traffic, assessment, warnings, now)
	}
	return nil
}

// readSettings reads the catalog's settings, and makes them those of the next report responses.
func (s *termState) readSettings(ctx context.Context) (*wire.Settings, error) {
	settings, err := s.catalog.ReadSettings(ctx)
	return s.limits.observeSettings(settings), err
}

// refreshRecords learns the oldest snapshot, and any change of the settings whose request timed out.
func (s *termState) refreshRecords(ctx context.Context) error {
	if _, err := s.readSettings(ctx); err != nil {
		return err
	}
	snapshots, _, err := s.catalog.ListSnapshots(ctx, catalog.Origin{}, 0)
	if err != nil {
		return err
	}
	s.monitor.SetSnapshots(snapshots)
	return nil
}

// listBlockedSteps describes the first repairs without a target, and shards that repeat a copy or refuse an action. It requires c.mutex.
func (c *cluster) listBlockedSteps(now time.Time) (warnings []string) {
	for _, entry := range c.nodes {
		if entry.lacksRepairTarget && len(warnings) < maxListedShards {
			warnings = append(warnings, fmt.Sprintf("replicas of node %d cannot be rebuilt, because no other node of zone %q has the disk space for them",
				entry.node.Id, entry.node.Zone))
		}
	}
	for index := 0; index < len(c.shards) && len(warnings) < maxListedShards; index++ {
		shard := c.shards[index]
		if node := shard.move.FindStalledNode(now); node != 0 && shard.move.HasLearner() {
			warnings = append(warnings, placement.DescribeStalledLearner(shard.route.Shard, node, shard.move.GetStallCause(now)))
		} else if refusal := shard.refusals.Describe(now); refusal != "" {
			warnings = append(warnings, refusal)
		}
	}
	return warnings
}

// listTenantLoads returns the wire.NodeMetrics.Tenants of each live node.
func (c *cluster) listTenantLoads(now time.Time) (reported [][]*wire.TenantLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			reported = append(reported, entry.report.GetMetrics().GetTenants())
		}
	}
	return reported
}
