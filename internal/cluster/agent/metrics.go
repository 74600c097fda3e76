package agent

import (
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minMetricsInterval is the shortest time over which a node measures its rates.
	minMetricsInterval = reporting.SteadyInterval * 3 / 4
)

// metricsSampler turns a store's counters into rates. It is used only by the agent's task.
type metricsSampler struct {
	stats                       store.Stats
	cpuTime, busyTime           time.Duration
	responseCount, failureCount uint64
	sampledAt                   time.Time
	// syncedAt is the last sample that found no replica or a new sync.
	syncedAt time.Time
	metrics  *wire.NodeMetrics
}

// getMetrics returns a new measurement if one is due, and otherwise the last.
func (m *metricsSampler) getMetrics(config *Config, replicas []store.ReplicaStatus, tenants []*wire.TenantLoad) *wire.NodeMetrics {
	now := config.Runtime.Now()
	elapsed := now.Sub(m.sampledAt)
	if elapsed < minMetricsInterval {
		return m.metrics
	}
	stats := config.Store.Stats()
	if stats.LogSyncs != m.stats.LogSyncs || len(replicas) == 0 || m.metrics == nil {
		m.syncedAt = now
	}
	metrics := &wire.NodeMetrics{
		MaxClockSkewMs: config.MaxClockSkew.Milliseconds(), CeilingHeadroomMs: stats.CeilingHeadroom.Milliseconds(), GarbageWriteCount: stats.UnsweptWriteCount,
		ReadRates: computeBucketRates(m.stats.ReadLatency, stats.ReadLatency, elapsed), WriteRates: computeBucketRates(m.stats.WriteLatency, stats.WriteLatency, elapsed),
		OverloadedRate: float32(float64(stats.OverloadedRequests-m.stats.OverloadedRequests) / elapsed.Seconds()),
		LogStalled:     now.Sub(m.syncedAt) >= reporting.LogStallTimeout, TimeCorrectionMs: stats.TimeCorrection.Milliseconds(), HasSkewedPeer: stats.HasSkewedPeer,
		StallMs: stats.Stall.Milliseconds(),
	}
	if config.ReadCPUTime != nil {
		cpuTime, busyTime := config.ReadCPUTime()
		metrics.MachineUtilization, m.busyTime = float32(busyTime-m.busyTime)/float32(elapsed), busyTime
		metrics.CpuUtilization, m.cpuTime = float32(cpuTime-m.cpuTime)/float32(elapsed), cpuTime
	}
	if config.CountResponses != nil {
		responseCount, failureCount := config.CountResponses()
		metrics.ResponseRate, m.responseCount = float32(float64(responseCount-m.responseCount)/elapsed.Seconds()), responseCount
		metrics.FailedRate, m.failureCount = float32(float64(failureCount-m.failureCount)/elapsed.Seconds()), failureCount
	}
	if status := stats.Health; status.IsDegraded() {
		metrics.Degradation = &wire.Degradation{
			Cause: string(status.Cause), DelayMs: float32(status.Delay.Seconds() * 1000), PeerDelayMs: float32(status.PeerDelay.Seconds() * 1000),
		}
	}
	for _, replica := range replicas {
		if replica.IsLeader && replica.IsServing && !replica.HasTenantRetention && (metrics.WatermarkShardId == 0 || uint64(replica.Watermark) < metrics.Watermark) {
			metrics.Watermark, metrics.WatermarkShardId = uint64(replica.Watermark), replica.Route.Shard.ShardId
			metrics.WatermarkShardIdle = !replica.HasGarbage
		}
	}
	metrics.OperationRate, metrics.Tenants = float32(float64(stats.Requests-m.stats.Requests)/elapsed.Seconds()), tenants
	if config.GetDiskSpace != nil {
		metrics.Disk = config.GetDiskSpace()
	}
	m.stats, m.sampledAt, m.metrics = stats, now, metrics
	return metrics
}

// computeBucketRates returns the rate of each bucket, and last that of the slower requests. It returns nil if all are 0.
func computeBucketRates(before, after store.Histogram, elapsed time.Duration) []float32 {
	if after.Count == before.Count {
		return nil
	}
	rates, fasterCount := make([]float32, store.LatencyBucketCount+1), uint64(0)
	for index := range rates {
		count := after.Count - before.Count
		if index < store.LatencyBucketCount {
			count = after.Buckets[index] - before.Buckets[index]
		}
		rates[index], fasterCount = float32(float64(count-fasterCount)/elapsed.Seconds()), count
	}
	return rates
}
