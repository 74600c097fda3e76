package core

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Stats is a sample of a node's state. All but Usage and IsDiskFull are zero while the store is not
// open, and the counters restart with each node ID.
type Stats struct {
	store.Stats
	diskspace.Usage
	IsDiskFull bool

	IsReady                   bool
	ReplicaCount, LeaderCount int
	// LeaderlessCount counts the replicas that know no live leader.
	LeaderlessCount int
	// UnavailableShardCount and UnderReplicatedCount cover the whole cluster if IsControllerActive, and are 0 otherwise.
	UnavailableShardCount, UnderReplicatedCount uint64
	IsControllerActive                          bool
	// Backup is nil unless IsControllerActive, and a continuous backup was ever started.
	Backup *wire.BackupStatus
	// Watermark is the lowest of the shards that the node leads, or 0 if it leads none. It omits those that a tenant's own retention holds.
	Watermark      hlc.Timestamp
	ClockOffset    time.Duration
	IsClockHealthy bool

	LogBytes                         int64
	EngineBytes, CompactionDebtBytes uint64
	ReadAmplification                int
	CacheHits, CacheMisses           int64
	EngineMemoryBytes                int64
}

// ReadStats returns the present values.
func (n *Node) ReadStats() Stats {
	stats := Stats{Usage: n.space.GetUsage(), IsDiskFull: n.space.IsFull()}
	if current := n.current.Load(); current != nil {
		current.tasks.group.Run(func() { current.fillStats(&stats) })
	}
	return stats
}

func (n *Node) encodeDiskSpace() *wire.DiskSpace {
	space := n.space.GetUsage()
	return &wire.DiskSpace{AvailableBytes: space.AvailableBytes, TotalBytes: space.TotalBytes}
}

func (c *incarnation) fillStats(stats *Stats) {
	stats.IsReady, stats.Stats, stats.LogBytes = true, c.store.Stats(), c.log.Size()
	stats.ClockOffset, stats.IsClockHealthy = c.store.ClockStatus()
	stats.UnavailableShardCount, stats.UnderReplicatedCount, stats.IsControllerActive = c.controller.CountShards()
	stats.Backup = c.controller.GetBackupSummary()
	hasWatermark := false
	for _, replica := range c.store.ListReplicas() {
		stats.ReplicaCount++
		if replica.IsLeader {
			stats.LeaderCount++
			if !replica.HasTenantRetention && (!hasWatermark || replica.Watermark < stats.Watermark) {
				stats.Watermark, hasWatermark = replica.Watermark, true
			}
		} else if replica.Route.GetLeaderNodeId() == 0 {
			stats.LeaderlessCount++
		}
	}
	if replication, err := c.store.GetReplication(c.tasks.ctx, c.id, 0); err == nil {
		stats.CeilingHeadroom = replication.GetLowestHeadroom(stats.CeilingHeadroom)
	}
	engine := c.engineSampler.readMetrics(c.node.config.Runtime, c.tasks, c.engine.Metrics)
	stats.EngineBytes, stats.CompactionDebtBytes = engine.DiskSpaceUsage()+uint64(c.engine.GetValueFiles().Size()), engine.Compact.EstimatedDebt
	stats.ReadAmplification = engine.ReadAmp()
	stats.CacheHits, stats.CacheMisses = engine.BlockCache.Hits, engine.BlockCache.Misses
	stats.EngineMemoryBytes = engine.BlockCache.Size + int64(engine.MemTable.Size+engine.MemTable.ZombieSize)
}
