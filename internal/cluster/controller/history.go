package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/status"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxStoredRecordCount keeps a transaction below 1 MiB when a controller stores the history that it has from before an upgrade.
const maxStoredRecordCount = 128

// historyKeeper is one controller's part in the history. Each of its two tasks uses one of the last two fields.
type historyKeeper struct {
	status.History
	detector status.EventDetector
	isLoaded bool
}

// extendHistory completes sample, and adds it with the events since the previous one.
func (s *termState) extendHistory(ctx context.Context, sample *wire.Traffic, assessment *shardAssessment, warnings []string, now time.Time) {
	nodes, busiestShard := s.cluster.sampleNodesAndShards(now)
	sample.SampleCount, sample.UnavailableShardCount, sample.BusiestShard = 1, assessment.unavailableCount, busiestShard
	for _, node := range nodes {
		if p99 := node.Health.GetP99Ms(); p99 > sample.SlowestNode.GetValue() {
			sample.SlowestNode = &wire.Peak{Id: node.Node.Id, Value: p99}
		}
	}
	if tenant := sample.BusiestTenant; tenant != nil {
		ctx, cancel := s.config.Runtime.WithTimeout(ctx, tenantNameTimeout)
		defer cancel()
		tenant.Name = s.findTenantName(ctx, tenant.Id, 0)
	}
	s.history.AddSample(sample, s.history.detector.DetectEvents(sample, assessment.unavailable, nodes, warnings))
}

// sampleNodesAndShards returns the nodes without their leader counts, and the serving data shard with the most requests or nil.
func (c *cluster) sampleNodesAndShards(now time.Time) (nodes []*wire.NodeStatus, busiestShard *wire.Peak) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.shards {
		if id, rate := shard.route.Shard.ID(), float32(shard.load.Rate); rate > busiestShard.GetValue() && id != keyspace.CatalogShard && c.isServing(shard, now) {
			busiestShard = &wire.Peak{Id: uint64(id), Value: rate}
		}
	}
	return c.describeNodes(nil, now), busiestShard
}

// storeHistory first loads what earlier controllers have stored, so that the takeover does not wait for that.
func (s *termState) storeHistory(ctx context.Context) error {
	if !clusterversion.Gate(s.catalog.GetClusterVersion).IsActive(clusterversion.Extended) {
		return nil
	}
	if !s.history.isLoaded {
		records, err := s.catalog.ListHistory(ctx)
		if err != nil {
			return err
		}
		s.history.AddStored(records)
		s.history.isLoaded = true
	}
	records := s.history.ListUnstored(maxStoredRecordCount)
	if len(records) == 0 {
		return nil
	}
	err := s.catalog.PutHistory(ctx, records)
	if err == nil {
		s.history.MarkStored(records)
	}
	return err
}
