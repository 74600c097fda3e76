package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
)

// placementChanges holds what placement did after the warm-up.
type placementChanges struct {
	// A move of all of a shard's replicas is replicaCount copies.
	copyCount, maxShardCopyCount          int
	copiedBytes, transferCount, diskBytes float64
	cpuSeconds, messageCount              float64
	// returnCount counts the leaderships that went back to the node that had them before.
	returnCount int
	// copyingAt and settledAt are the first and the last time at which a shard was changing its replicas.
	startedAt, copyingAt, settledAt time.Time
	// shardCounts has one element for each poll.
	shardCounts []int
	histories   map[uint64]*shardHistory
	// leaderRates holds the reported requests a second of each node, for each second since startedAt.
	leaderRates map[int]map[uint64]int
}

type shardHistory struct {
	nodeIDs                    []uint64
	leaderID, previousLeaderID uint64
	copyCount                  int
}

// recordShard takes the result of a poll. previousPollAt is the time of the one before.
func (c *placementChanges) recordShard(shard client.Shard, previousPollAt time.Time) {
	history := c.histories[shard.ID]
	if history == nil {
		history = &shardHistory{nodeIDs: shard.ReplicaNodeIDs}
		c.histories[shard.ID] = history
	}
	addedCount := len(slices.DeleteFunc(slices.Clone(shard.ReplicaNodeIDs), func(id uint64) bool { return slices.Contains(history.nodeIDs, id) }))
	if addedCount > 0 || len(shard.ReplicaNodeIDs) > replicaCount {
		c.copyingAt, c.settledAt = cmp.Or(c.copyingAt, previousPollAt), time.Now()
	}
	history.nodeIDs, history.copyCount = shard.ReplicaNodeIDs, history.copyCount+addedCount
	c.copyCount, c.maxShardCopyCount = c.copyCount+addedCount, max(c.maxShardCopyCount, history.copyCount)
	if leaderID := shard.LeaderNodeID; leaderID != 0 && leaderID != history.leaderID {
		if leaderID == history.previousLeaderID {
			c.returnCount++
		}
		history.leaderID, history.previousLeaderID = leaderID, history.leaderID
	}
}

// readNodeCounters returns the metric of each running node, or NaN for a build that lacks it.
func (s *servers) readNodeCounters(ctx context.Context, name string) map[string]float64 {
	values := map[string]float64{}
	for _, node := range s.cluster.Nodes {
		if value, err := node.ReadMetric(ctx, name); err == nil {
			values[node.Name] = value
		} else if node.IsRunning() {
			values[node.Name] = math.NaN()
		}
	}
	return values
}

// startCounter returns a function that sums the increase of a metric over the nodes that then run.
func (s *servers) startCounter(ctx context.Context, name string) (readIncrease func() float64) {
	initial := s.readNodeCounters(ctx, name)
	return func() (increase float64) {
		for node, value := range s.readNodeCounters(ctx, name) {
			increase += value - initial[node]
		}
		return increase
	}
}

func (b *shapesBenchmark) observePlacement(ctx context.Context, target *servers, connection *client.Client) (changes placementChanges, err error) {
	readCopiedBytes, readTransfers := target.startCounter(ctx, "driftproof_raft_snapshot_sent_bytes_total"), target.startCounter(ctx, "driftproof_raft_handoffs_total")
	readCPUSeconds, readMessages := target.startCounter(ctx, "process_cpu_seconds_total"), target.startCounter(ctx, "driftproof_transport_messages_sent_total")
	initialDiskBytes, diskError := readDeviceWrites(b.directory)
	shards, err := connection.ListShards(ctx)
	changes = placementChanges{startedAt: time.Now(), histories: map[uint64]*shardHistory{}, leaderRates: map[int]map[uint64]int{}}
	if err := errors.Join(err, diskError, nodeChanges[b.changeName](ctx, target, connection)); err != nil {
		return changes, err
	}
	for previousPollAt := changes.startedAt; time.Since(changes.startedAt) < b.duration; {
		changes.shardCounts = append(changes.shardCounts, len(shards)-1)
		rates := map[uint64]int{}
		for _, shard := range shards[1:] {
			changes.recordShard(shard, previousPollAt)
			rates[shard.LeaderNodeID] += int(shard.RequestRate)
		}
		changes.leaderRates[int(time.Since(changes.startedAt).Seconds())] = rates
		previousPollAt = time.Now()
		if err := sleep(ctx, shardPollInterval); err != nil {
			return changes, err
		}
		if shards, err = connection.ListShards(ctx); err != nil {
			return changes, err
		}
	}
	diskBytes, err := readDeviceWrites(b.directory)
	changes.shardCounts, changes.diskBytes = append(changes.shardCounts, len(shards)-1), diskBytes-initialDiskBytes
	changes.copiedBytes, changes.transferCount, changes.cpuSeconds, changes.messageCount = readCopiedBytes(), readTransfers(), readCPUSeconds(), readMessages()
	return changes, err
}
