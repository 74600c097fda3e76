package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// listRecoveryWaits groups the unavailable shards by the nodes that their replicas wait for.
func (c *cluster) listRecoveryWaits(now time.Time) (waits []*wire.RecoveryWait) {
	shardsByNode, isSoleVoter := map[uint64][]uint64{}, map[uint64]bool{}
	for _, entry := range c.nodes {
		for _, waiting := range entry.report.GetWaitingReplicas() {
			if shard := c.shardsByID[keyspace.ShardID(waiting.ShardId)]; entry.isLive(now) && shard != nil && !c.isServing(shard, now) {
				id := waiting.AwaitedNodeId
				shardsByNode[id], isSoleVoter[id] = append(shardsByNode[id], waiting.ShardId), isSoleVoter[id] || id == entry.node.Id
			}
		}
	}
	if len(shardsByNode) == 0 {
		return nil
	}
	findBlocker := c.newLossCheck(now)
	for _, id := range slices.Sorted(maps.Keys(shardsByNode)) {
		wait := &wire.RecoveryWait{NodeId: id, ShardIds: slices.Compact(slices.Sorted(slices.Values(shardsByNode[id])))}
		entry := c.nodesByID[keyspace.NodeID(id)]
		if entry != nil {
			wait.Address = entry.node.Address
		}
		switch blocker := findBlocker(keyspace.NodeID(id)); {
		case isSoleVoter[id]:
			wait.Remedy = "It is their only voter, so it waits for the other nodes or every --join address, and logs those that are silent. " +
				"If this is its newest disk, restart it once without --join"
		case entry.isLive(now) && entry.getStallDuration() >= reporting.LogStallTimeout:
			wait.Remedy = "It is running, but its disk hangs. Restore that disk, or stop the node and declare it lost"
		case entry.isLive(now):
			wait.Remedy = "It is running. Check the network between it and the other replicas"
		case blocker != "":
			wait.Remedy = "Start it. It cannot be declared lost, because " + blocker
		default:
			wait.Remedy, wait.Command = "Start it, or declare it lost if its disk is gone", wire.FormatDeclareLostCommand(id)
		}
		waits = append(waits, wait)
	}
	return waits
}

// newLossCheck returns a function that says why a node must not be declared lost, or returns "".
// Only live voters count toward a majority: any other silent one may be the one whose disk is gone.
func (c *cluster) newLossCheck(now time.Time) func(keyspace.NodeID) string {
	neededBy := map[keyspace.NodeID]uint64{}
	for _, shard := range c.shards {
		descriptor := shard.route.Shard
		isLive := func(replica *wire.Replica) bool {
			return c.nodesByID[replica.Node()].isLive(now) && c.lossState.canCount(descriptor, replica)
		}
		for _, replica := range descriptor.Replicas {
			if replica.IsVoter() && !descriptor.HasQuorum(isLive) {
				neededBy[replica.Node()] = cmp.Or(neededBy[replica.Node()], descriptor.ShardId)
			}
		}
	}
	hasGaps := c.shards.countGaps() > 0 || (c.lossState != nil && c.lossState.hasGaps)
	return func(id keyspace.NodeID) string {
		switch {
		case c.nodesByID[id].isLive(now):
			return "it answers at " + c.nodesByID[id].node.Address
			// safeguard: S3-needed-node-is-not-lost
		case neededBy[id] != 0:
			return fmt.Sprintf("the nodes that answer are no majority of shard %d", neededBy[id])
		case hasGaps:
			return "it may hold a shard of which no node that answers has a replica"
		}
		return ""
	}
}
