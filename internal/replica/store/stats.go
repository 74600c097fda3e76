package store

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/replica/consensus"
)

type counters struct {
	consensus.Counters
	readLatency, writeLatency         histogram
	requests, overloadedRequests      atomic.Uint64
	versionsRemoved                   atomic.Uint64
	valueFilesCleaned                 atomic.Uint64
	heartbeats, peerTimeouts          atomic.Uint64
	logSyncs                          atomic.Uint64
	messagesSent                      atomic.Uint64
	snapshotsSent, snapshotsInstalled atomic.Uint64
	snapshotBytesSent                 atomic.Uint64
	polledVersions                    atomic.Uint64
	waitingPollCount                  atomic.Int64
}

// Stats holds totals since Open, and some present values.
type Stats struct {
	EntriesProposed uint64
	// Elections counts campaigns that raised the term.
	Elections uint64
	// Heartbeats counts the frames that only renew ceilings and leases.
	Heartbeats      uint64
	LeaderTransfers uint64
	// PeerTimeouts counts the epochs that ended by silence. Each can cause elections.
	PeerTimeouts uint64
	// Requests counts shard operations, and OverloadedRequests those refused for lack of capacity.
	Requests, OverloadedRequests uint64
	VersionsRemoved              uint64
	ValueFilesCleaned            uint64
	LogSyncs                     uint64
	// MessagesSent counts Raft messages, many of which share a frame.
	MessagesSent                      uint64
	SnapshotsSent, SnapshotsInstalled uint64
	SnapshotBytesSent                 uint64
	// ReadLatency covers gets, and WriteLatency puts and deletes. Both omit failures.
	ReadLatency, WriteLatency Histogram
	// CeilingHeadroom is how far the node's best grant is above the timestamps in use. Requests wait once it is negative.
	CeilingHeadroom time.Duration
	// Stall is how long the log's sync or a worker's cycle has been in progress, or 0 up to diskStallTimeout.
	Stall time.Duration
	// TimeCorrection is the time that the node stamps with, less its clock.
	TimeCorrection time.Duration
	// HasSkewedPeer is set while the clock of a live peer is beyond the bound of the local one.
	HasSkewedPeer bool
	Health        health.Status
	// UnsweptWriteCount is the present number of writes that no sweep has visited.
	UnsweptWriteCount uint64
	// ExpiredKeys and ExpiryDelayMilliseconds are those of shard.Config.
	ExpiredKeys, ExpiryDelayMilliseconds uint64
	// PolledVersions counts the items that polls have returned.
	PolledVersions   uint64
	WaitingPollCount int64
}

// Stats returns the store's counters.
func (s *Store) Stats() Stats {
	c, now := &s.counters, s.config.Clock.Read()
	stats := Stats{
		ReadLatency: c.readLatency.read(), WriteLatency: c.writeLatency.read(), CeilingHeadroom: s.peers.EstimateHeadroom(now), TimeCorrection: now.Correction, Health: s.health.getStatus(),
		EntriesProposed: c.EntriesProposed.Load(), Elections: c.Elections.Load(),
		Heartbeats: c.heartbeats.Load(), LeaderTransfers: c.LeaderTransfers.Load(), PeerTimeouts: c.peerTimeouts.Load(),
		Requests: c.requests.Load(), OverloadedRequests: c.overloadedRequests.Load(),
		VersionsRemoved: c.versionsRemoved.Load(), LogSyncs: c.logSyncs.Load(), MessagesSent: c.messagesSent.Load(), ValueFilesCleaned: c.valueFilesCleaned.Load(),
		SnapshotsSent: c.snapshotsSent.Load(), SnapshotsInstalled: c.snapshotsInstalled.Load(), SnapshotBytesSent: c.snapshotBytesSent.Load(),
		ExpiredKeys: s.replicaConfig.ExpiredKeys.Load(), ExpiryDelayMilliseconds: s.replicaConfig.ExpiryDelayMilliseconds.Load(),
		PolledVersions: c.polledVersions.Load(), WaitingPollCount: c.waitingPollCount.Load(),
	}
	stall := s.syncer.getSyncAge(now)
	for _, w := range s.workers {
		if startedAt := time.Duration(w.cycleStartedAt.Load()); startedAt != 0 {
			stall = max(stall, now.Monotonic-startedAt)
		}
	}
	if stall > diskStallTimeout {
		stats.Stall = stall
	}
	for _, replica := range s.registry.list() {
		descriptor := replica.Status().Descriptor
		stats.UnsweptWriteCount += s.config.Engine.EstimateUnsweptWrites(descriptor.ID())
		stats.HasSkewedPeer = stats.HasSkewedPeer || s.hasSkewedMember(descriptor, now)
	}
	return stats
}
