package node

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/node/core"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/rpc/transport"
	"github.com/driftproof/driftproof/internal/wire"
)

// sample holds the values of one scrape.
type sample struct {
	node         core.Stats
	network      transport.Stats
	maxClockSkew time.Duration
}

// statsCollector exports a sample. Every metric is present from the start of the process.
type statsCollector struct{ readSample func() sample }

func newRegistry(readSample func() sample) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statsCollector{readSample},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func (c statsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c statsCollector) Collect(metrics chan<- prometheus.Metric) {
	current := c.readSample()
	node, network := current.node, current.network
	window, _ := node.Backup.SplitWindows()
	for _, metric := range []struct {
		name  string
		value float64
		help  string
	}{
		{"ready", encodeBool(node.IsReady), "1 while the node's store is open."},
		{"replicas", float64(node.ReplicaCount), "Replicas on this node."},
		{"leaders", float64(node.LeaderCount), "Shards that this node leads."},
		{"requests_total", float64(node.Requests), "Shard operations received."},
		{"requests_overloaded_total", float64(node.OverloadedRequests), "Shard operations refused for lack of capacity or by a rate limit."},
		{"polls_waiting", float64(node.WaitingPollCount), "Polls of watches that wait for a change on this node."},
		{"polled_versions_total", float64(node.PolledVersions), "Versions that this node has returned to watches and to the continuous backup."},
		{"clock_offset_seconds", node.ClockOffset.Seconds(), "Offset of the local clock from the median of the peers."},
		{"clock_healthy", encodeBool(node.IsClockHealthy), "1 while a sample of the cluster accepts the local clock."},
		{"clock_correction_seconds", node.TimeCorrection.Seconds(), "The time that the node stamps with, less its clock."},
		{"clock_skew_bound_seconds", current.maxClockSkew.Seconds(), "The node's --max-clock-skew."},
		{"ceiling_headroom_seconds", node.CeilingHeadroom.Seconds(), "How far the lowest ceiling of the shards that the node leads is above the timestamps in use."},
		{"under_replicated_shards", float64(node.UnderReplicatedCount), "Shards of the cluster with too few current voters, or 0 if this node does not run the controller."},
		{"leaderless_replicas", float64(node.LeaderlessCount), "Replicas on this node that know no live leader."},
		{"controller_active", encodeBool(node.IsControllerActive), "1 while this node leads the catalog and runs the controller."},
		{"unavailable_shards", float64(node.UnavailableShardCount), "Shards of the cluster without a serving leader, or 0 if this node does not run the controller."},
		{"watermark_timestamp_seconds", float64(node.Watermark.Time().UnixMilli()) / 1000, "The lowest watermark of the shards that this node leads, or 0."},
		{"backup_lag_seconds", time.Duration(node.Backup.GetLagNs()).Seconds(), "The age of the newest restorable timestamp while a continuous backup runs, or 0 if this node does not run the controller."},
		{"backup_lagging", encodeBool(node.Backup.GetState() == wire.BackupState_BACKUP_STATE_LAGGING), "1 while this node runs the controller and the continuous backup is lagging."},
		{"backup_restorable_from_timestamp_seconds", float64(hlc.Timestamp(window.GetFrom()).UnixMilli()) / 1000, "The start of the newest restorable window, or 0 if this node does not run the controller."},
		{"backup_restorable_until_timestamp_seconds", float64(hlc.Timestamp(window.GetUntil()).UnixMilli()) / 1000, "The end of the newest restorable window, or 0 if this node does not run the controller."},
		{"raft_entries_proposed_total", float64(node.EntriesProposed), "Raft entries proposed."},
		{"raft_elections_total", float64(node.Elections), "Campaigns that raised the term."},
		{"peer_timeouts_total", float64(node.PeerTimeouts), "Times that a silent peer was taken for failed."},
		{"degradations_total", float64(node.Health.DegradationCount), "Times that the node became much slower than its peers."},
		{"raft_handoffs_total", float64(node.LeaderTransfers), "Planned transfers of leadership."},
		{"heartbeats_sent_total", float64(node.Heartbeats), "Messages that renew ceilings and leases."},
		{"raft_messages_sent_total", float64(node.MessagesSent), "Raft messages sent."},
		{"raft_snapshots_sent_total", float64(node.SnapshotsSent), "Raft snapshots sent."},
		{"raft_snapshot_sent_bytes_total", float64(node.SnapshotBytesSent), "Bytes of Raft snapshots sent, failed ones included."},
		{"raft_snapshots_installed_total", float64(node.SnapshotsInstalled), "Raft snapshots installed."},
		{"raft_log_syncs_total", float64(node.LogSyncs), "Syncs of the Raft log."},
		{"raft_log_size_bytes", float64(node.LogBytes), "Disk space of the Raft log."},
		{"gc_versions_removed_total", float64(node.VersionsRemoved), "Versions and tombstones removed by sweeps."},
		{"gc_value_files_cleaned_total", float64(node.ValueFilesCleaned), "Value files that the cleaner has emptied."},
		{"gc_backlog_writes", float64(node.UnsweptWriteCount), "Writes that no sweep has visited."},
		{"expired_keys_total", float64(node.ExpiredKeys), "Keys that the leaders on this node have deleted at their expiry."},
		{"expiry_delay_seconds_total", float64(node.ExpiryDelayMilliseconds) / 1000, "The sum of the times from their expires_at to their deletion."},
		{"engine_size_bytes", float64(node.EngineBytes), "Disk space of the storage engine."},
		{"engine_compaction_debt_bytes", float64(node.CompactionDebtBytes), "Estimated bytes that the engine has yet to compact."},
		{"engine_read_amplification", float64(node.ReadAmplification), "Sorted runs on disk that a read may consult."},
		{"engine_memory_bytes", float64(node.EngineMemoryBytes), "Size of the block cache and the memtables."},
		{"engine_cache_hits_total", float64(node.CacheHits), "Hits in the block cache."},
		{"engine_cache_misses_total", float64(node.CacheMisses), "Misses in the block cache."},
		{"disk_available_bytes", float64(node.AvailableBytes), "Free space on the volume of the data directory."},
		{"disk_reserve_bytes", float64(node.ReserveBytes()), "Free space below which puts are refused."},
		{"degraded", encodeBool(node.Health.IsDegraded()), "1 while the node is much slower than its peers, and leads no shard that another can."},
		{"node_delay_seconds", node.Health.Delay.Seconds(), "The delay that the node's disk, links and scheduling add to a request."},
		{"disk_full", encodeBool(node.IsDiskFull), "1 while the free disk space is below the reserve."},
		{"transport_messages_sent_total", float64(network.MessagesSent), "Network messages sent to peers."},
		{"transport_frames_sent_total", float64(network.FramesSent), "Frames sent to peers, several to a network message."},
		{"transport_frames_dropped_total", float64(network.FramesDropped), "Frames dropped because a peer was unreachable or slow."},
	} {
		valueType := prometheus.GaugeValue
		if strings.HasSuffix(metric.name, "_total") {
			valueType = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("driftproof_"+metric.name, metric.help, nil, nil), valueType, metric.value)
	}
	metrics <- convertHistogram("driftproof_read_duration_seconds", "Time that gets spent on this node.", node.ReadLatency)
	metrics <- convertHistogram("driftproof_write_duration_seconds", "Time that puts and deletes spent on this node.", node.WriteLatency)
}

func convertHistogram(name, help string, histogram store.Histogram) prometheus.Metric {
	buckets := make(map[float64]uint64, len(histogram.Buckets))
	for index, count := range histogram.Buckets {
		buckets[store.GetLatencyBound(index).Seconds()] = count
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, nil), histogram.Count, histogram.Sum.Seconds(), buckets)
}

func encodeBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
