package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	sampleInterval = time.Second
	// historyLength is the number of samples in the dashboard's plots.
	historyLength = 300
	// maxListedShards bounds the lists of unavailable, hot and large shards.
	maxListedShards = 10
	// watermarkLagTimeout is how much longer than the GC interval the lowest watermark stays below its permitted value before its shard is named as the cause.
	watermarkLagTimeout = 10 * time.Second
)

// monitor holds what a status needs beyond the last reports, so that a status does not depend on a read of the catalog.
type monitor struct {
	gcInterval time.Duration

	mutex   sync.Mutex
	history []*wire.Traffic
	// oldestSnapshot is nil if no snapshot stops the watermark.
	oldestSnapshot *wire.Snapshot
	// watermark has been the lowest, and below its permitted value, since laggingSince.
	watermark    uint64
	laggingSince time.Time
	// warnings have been logged.
	warnings []string
	alerts   thresholdAlerts
}

// summary is the part of a wire.ClusterHealth that follows from the last reports.
type summary struct {
	*wire.ClusterHealth
	safePoint, watermarkShard uint64
	isWatermarkShardIdle      bool
	operationRate             float32
	// clocks covers the nodes whose clocks are accepted.
	clocks clockRange
}

func describeNodeHealth(entry *nodeEntry, found *evidence, now time.Time) *wire.NodeHealth {
	metrics := entry.report.GetMetrics()
	if metrics == nil || !entry.isLive(now) {
		return nil
	}
	headroom := found.getAnswer(keyspace.NodeID(entry.node.Id)).GetLowestHeadroom(time.Duration(metrics.CeilingHeadroomMs) * time.Millisecond)
	return &wire.NodeHealth{
		MaxClockSkewMs: metrics.MaxClockSkewMs, CeilingHeadroomMs: headroom.Milliseconds(), GarbageWriteCount: metrics.GarbageWriteCount,
		RequestRate: sumRates(metrics.ReadRates) + sumRates(metrics.WriteRates), DiskFull: entry.report.DiskFull,
		Degradation: metrics.Degradation, CatchingUp: entry.report.CatchingUp, Disk: metrics.Disk,
	}
}

// summarizeNodes sums the metrics of the live nodes.
func (c *cluster) summarizeNodes(now time.Time) summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	traffic := &wire.Traffic{}
	result := summary{ClusterHealth: &wire.ClusterHealth{Traffic: traffic}, safePoint: c.safePoint.GetTimestamp()}
	var reads, writes bucketRates
	var stalledNodes []uint64
	var timeCorrections []int64
	nodesBySkew := map[int64][]uint64{}
	for _, entry := range c.nodes {
		metrics := entry.report.GetMetrics()
		if metrics == nil || !entry.isLive(now) {
			continue
		}
		reads.add(metrics.ReadRates)
		writes.add(metrics.WriteRates)
		traffic.OverloadedRate += metrics.OverloadedRate
		result.operationRate += metrics.OperationRate
		result.GarbageWriteCount += metrics.GarbageWriteCount
		if metrics.WatermarkShardId != 0 && (result.watermarkShard == 0 || metrics.Watermark < result.Watermark) {
			result.Watermark, result.watermarkShard, result.isWatermarkShardIdle = metrics.Watermark, metrics.WatermarkShardId, metrics.WatermarkShardIdle
		}
		if metrics.LogStalled && entry.report.ClockHealthy {
			stalledNodes = append(stalledNodes, entry.node.Id)
		}
		if entry.report.ClockHealthy {
			timeCorrections = append(timeCorrections, metrics.TimeCorrectionMs)
			result.clocks.add(entry.report)
		}
		nodesBySkew[metrics.MaxClockSkewMs] = append(nodesBySkew[metrics.MaxClockSkewMs], entry.node.Id)
	}
	traffic.ReadRate, traffic.ReadP50Ms, traffic.ReadP99Ms = sumRates(reads[:]), reads.estimateQuantile(0.5), reads.estimateQuantile(0.99)
	traffic.WriteRate, traffic.WriteP50Ms, traffic.WriteP99Ms = sumRates(writes[:]), writes.estimateQuantile(0.5), writes.estimateQuantile(0.99)
	if len(stalledNodes) > 0 {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("no log sync for over %v on %s: a stalled disk, or no reachable peer", logStallTimeout, describeNodes(stalledNodes)))
	}
	result.Warnings = append(result.Warnings, c.shards.listStalledLearners(now)...)
	slices.Sort(timeCorrections)
	if len(timeCorrections) > 0 {
		result.TimeCorrectionMs = timeCorrections[len(timeCorrections)/2]
	}
	result.Warnings = append(result.Warnings, describeTimeCorrection(time.Duration(result.TimeCorrectionMs)*time.Millisecond)...)
	if len(nodesBySkew) > 1 {
		result.Warnings = append(result.Warnings, describeSkewBounds(nodesBySkew))
	}
	return result
}

// describeTimeCorrection returns a warning if the median node stamps with another time than its clock's.
func describeTimeCorrection(correction time.Duration) (warnings []string) {
	switch {
	case correction > 0:
		return []string{fmt.Sprintf("timestamps are %v ahead of the clocks, which were ahead earlier; they run 10%% slow until the clocks catch up", roundUpCorrection(correction))}
	case correction < 0:
		return []string{fmt.Sprintf("timestamps are %v behind the clocks, which have just stepped; they follow within about a minute unless the step is undone", roundUpCorrection(-correction))}
	}
	return nil
}

// roundUpCorrection is coarse, because each change of a warning is logged.
func roundUpCorrection(correction time.Duration) time.Duration {
	unit := time.Second
	if correction > time.Minute {
		unit = time.Minute
	}
	return (correction + unit - 1).Truncate(unit)
}

func describeNodes(ids []uint64) string {
	if len(ids) == 1 {
		return fmt.Sprint("node ", ids[0])
	}
	return fmt.Sprintf("node %d and %d more", ids[0], len(ids)-1)
}

func describeSkewBounds(nodesBySkew map[int64][]uint64) string {
	var parts []string
	for _, skew := range slices.Sorted(maps.Keys(nodesBySkew)) {
		parts = append(parts, fmt.Sprintf("%v on %s", time.Duration(skew)*time.Millisecond, describeNodes(nodesBySkew[skew])))
	}
	return "--max-clock-skew differs between nodes: " + strings.Join(parts, "; ")
}

// listNotableShards returns the first unavailable shards, and the serving ones with the highest request rates.
func (c *cluster) listNotableShards(found *evidence, now time.Time) (unavailable, hot []*wire.ShardSummary, handoverCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var active []*shardEntry
	for _, shard := range c.shards {
		switch {
		case c.findServingLeader(shard, found, now) != 0:
			if shard.load.rate > 0 {
				active = append(active, shard)
			}
		case min(now.Sub(shard.splitAt), now.Sub(shard.transferredAt)) < c.getFirstReportsTimeout():
			handoverCount++
		case len(unavailable) < maxListedShards:
			unavailable = append(unavailable, shard.summarize())
		}
	}
	slices.SortFunc(active, func(a, b *shardEntry) int { return cmp.Compare(b.load.rate, a.load.rate) })
	for _, shard := range active[:min(len(active), maxListedShards)] {
		hot = append(hot, shard.summarize())
	}
	return unavailable, hot, handoverCount
}

func (c *cluster) listLargestShards() (largest []*wire.ShardSummary) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range selectHighest(c.shards, maxListedShards, func(shard *shardEntry) uint64 { return shard.load.sizeBytes }) {
		largest = append(largest, shard.summarize())
	}
	return largest
}

func (s *shardEntry) summarize() *wire.ShardSummary {
	result := &wire.ShardSummary{
		ShardId: s.route.Shard.ShardId, LeaderNodeId: s.route.LeaderNodeId, RequestRate: s.load.rate, SizeBytes: s.load.sizeBytes,
	}
	for _, replica := range s.route.Shard.Replicas {
		result.ReplicaNodeIds = append(result.ReplicaNodeIds, replica.NodeId)
	}
	return result
}

// recordSample extends the history, and returns the warnings that the last sample did not have.
func (m *monitor) recordSample(current summary, now time.Time) (newWarnings []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history = append(m.history[max(0, len(m.history)+1-historyLength):], current.Traffic)
	permitted := current.safePoint
	if m.oldestSnapshot != nil {
		permitted = min(permitted, m.oldestSnapshot.Timestamp)
	}
	if current.Watermark >= permitted || current.isWatermarkShardIdle {
		m.laggingSince = time.Time{}
	} else if current.Watermark != m.watermark || m.laggingSince.IsZero() {
		m.watermark, m.laggingSince = current.Watermark, now
	}
	m.alerts.recordSample(current)
	warnings := slices.Concat(m.alerts.listWarnings(), current.Warnings)
	newWarnings = slices.DeleteFunc(slices.Clone(warnings), func(warning string) bool { return slices.Contains(m.warnings, warning) })
	m.warnings = warnings
	return newWarnings
}

// completeHealth adds the warnings, the cause of the watermark and, on request, the history. If that cause is a snapshot, it returns it.
func (m *monitor) completeHealth(current summary, includesHistory bool, now time.Time) (cause *wire.Snapshot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current.Warnings = append(m.alerts.listWarnings(), current.Warnings...)
	if includesHistory {
		current.History = slices.Clone(m.history)
	}
	switch snapshot := m.oldestSnapshot; {
	case len(current.UnavailableShards) > 0:
		current.WatermarkCause = fmt.Sprintf("shard %d, which is unavailable", current.UnavailableShards[0].ShardId)
	case !m.laggingSince.IsZero() && now.Sub(m.laggingSince) >= m.gcInterval+watermarkLagTimeout:
		current.WatermarkCause = fmt.Sprintf("shard %d, which lags behind the safe point", current.watermarkShard)
	case snapshot == nil || snapshot.Timestamp > current.safePoint:
		current.WatermarkCause = "the retention"
	case snapshot.TenantId == uint64(keyspace.CatalogTenant):
		cause, current.WatermarkCause = snapshot, fmt.Sprintf("snapshot %d of the cluster", snapshot.Id)
	default:
		cause, current.WatermarkCause = snapshot, fmt.Sprintf("snapshot %d of tenant %d", snapshot.Id, snapshot.TenantId)
	}
	return cause
}

func (s *session) summarizeNodes(now time.Time) summary {
	current := s.cluster.summarizeNodes(now)
	current.Warnings = append(current.Warnings, s.listStandaloneWarnings(now)...)
	current.Traffic.UnixMs = s.config.Clock.Read().Timestamp().Time().UnixMilli()
	return current
}

func (s *session) getStatus(ctx context.Context, includesHistory bool) (*wire.ClusterStatus, error) {
	found, err := s.awaitEvidence(ctx)
	if err != nil {
		return nil, err
	}
	now := s.config.Runtime.Now()
	status, current := s.cluster.buildStatus(found, now), s.summarizeNodes(now)
	current.UnavailableShards, current.HotShards, current.HandoverShardCount = s.cluster.listNotableShards(found, now)
	current.RetentionMs = time.Duration(s.limits.getSettings().GetRetentionNs()).Milliseconds()
	current.LargestShards = s.cluster.listLargestShards()
	s.describeTenants(ctx, current.ClusterHealth, s.monitor.completeHealth(current, includesHistory, now))
	status.Health, status.ClusterVersion = current.ClusterHealth, s.encodeClusterVersion()
	status.HasNewEvidence = true
	AssessHealth(status)
	return status, s.checkLeadership(ctx)
}

// checkLeadership fails if another controller has taken over, as after a pause of this process. This one then has only old reports.
func (s *session) checkLeadership(ctx context.Context) error {
	if s.config.Store.HasLease(ctx, keyspace.CatalogShard, s.term) {
		return nil
	}
	return s.catalog.CheckEpoch(ctx)
}

func (s *session) sampleHealth(context.Context) error {
	now := s.config.Runtime.Now()
	if s.cluster.isAwaitingReports(now) {
		return nil
	}
	s.tenants.recordSample(s.cluster.listTenantLoads(now))
	for _, warning := range s.monitor.recordSample(s.summarizeNodes(now), now) {
		s.config.Logger.Warn("the cluster status has a new warning", "warning", warning)
	}
	return nil
}

// readSettings reads the catalog's settings, and makes them those of the next report responses.
func (s *session) readSettings(ctx context.Context) (*wire.Settings, error) {
	settings, err := s.catalog.ReadSettings(ctx)
	return s.limits.observeSettings(settings), err
}

// refreshRecords learns the oldest snapshot, and any change of the settings whose request timed out.
func (s *session) refreshRecords(ctx context.Context) error {
	if _, err := s.readSettings(ctx); err != nil {
		return err
	}
	snapshots, _, err := s.catalog.ListSnapshots(ctx, catalog.Origin{}, 0)
	if err != nil {
		return err
	}
	s.monitor.mutex.Lock()
	defer s.monitor.mutex.Unlock()
	snapshots = slices.DeleteFunc(snapshots, (*wire.Snapshot).GetExact)
	s.monitor.oldestSnapshot = nil
	if len(snapshots) > 0 {
		s.monitor.oldestSnapshot = slices.MinFunc(snapshots, func(a, b *wire.Snapshot) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	}
	return nil
}
