package consensus

import (
	"time"

	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A disk is slow only relative to the shard's other voters, and each timeout that waits for a sync allows for the
// majority's latency. Both use the latencies of the present moment, so a stall stops counting soon after it has ended.

const (
	// slowDiskFactor is above the ratio that a heartbeat's age causes between two disks in the same stall.
	slowDiskFactor = 2
	// syncsPerExchange is the sync in progress and the next one, on each of two nodes.
	syncsPerExchange = 4
)

func (p *peers) getSyncLatency(member *wire.Replica) time.Duration {
	if member.ID() == p.id {
		return p.host.Conditions().SyncLatency
	}
	return p.host.Conditions().Peers.GetPeer(member.Node()).SyncLatency
}

// getMajoritySyncLatency returns the time in which the fastest live majority syncs, or 0 if no majority is alive.
// It counts excluded nodes (R4): a node whose disk has stalled cannot readmit them, but its successor can.
func (p *peers) getMajoritySyncLatency() (lowest time.Duration) {
	isFound := false
	for _, slowest := range p.state.Shard.Replicas {
		latency := p.getSyncLatency(slowest)
		isAsFast := func(member *wire.Replica) bool {
			isAlive := member.ID() == p.id || p.host.Conditions().Peers.GetPeer(member.Node()).IsAlive()
			return isAlive && p.getSyncLatency(member) <= latency
		}
		if (!isFound || latency < lowest) && p.state.Shard.HasQuorum(isAsFast) {
			lowest, isFound = latency, true
		}
	}
	return lowest
}

// isSlow reports whether a disk with latency is much slower than the shard's majority.
func (p *peers) isSlow(latency time.Duration) bool {
	return latency > lease.MaxFastSyncLatency && latency > slowDiskFactor*p.getMajoritySyncLatency()
}

// isDiskStalled reports whether this node's disk has stalled for longer than the majority needs to elect another leader and commit its first entries.
func (p *peers) isDiskStalled() bool {
	conditions := p.host.Conditions()
	return conditions.IsDiskStalled && conditions.SyncLatency > 2*syncsPerExchange*p.getMajoritySyncLatency()
}

// HasFastDisk reports whether member is alive, and its disk would be slow beside no majority.
func (p *peers) HasFastDisk(member *wire.Replica) bool {
	return p.IsAlive(member) && p.getSyncLatency(member) <= lease.MaxFastSyncLatency
}
