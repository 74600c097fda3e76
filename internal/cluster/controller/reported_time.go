package controller

import (
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// computeReportedTime returns the highest time that a majority of every shard's voters has reported, or 0 (G1).
func (c *cluster) computeReportedTime() hlc.Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	getTime := func(member *wire.Replica) hlc.Timestamp {
		if entry := c.nodesByID[member.Node()]; entry != nil {
			return hlc.Timestamp(entry.report.GetVerifiedTime())
		}
		return 0
	}
	lowest := hlc.Max
	for _, shard := range c.shards {
		var reported hlc.Timestamp
		for _, member := range shard.route.Shard.Replicas {
			if own := getTime(member); own > reported && shard.route.Shard.HasQuorum(func(other *wire.Replica) bool { return getTime(other) >= own }) {
				reported = own
			}
		}
		lowest = min(lowest, reported)
	}
	return lowest
}
