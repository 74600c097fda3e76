// Package health decides whether a node is so much slower than its peers that it should lead no shard.
//
// There is one measure for every cause: the delay that the node adds to a request. It counts only
// relative to the peers' own, so a cluster that is slow everywhere moves nothing.
//
// It is a state machine: its caller supplies time and measurements.
package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A node is degraded if its delay exceeds delayFactor times its peers', plus delayMargin. The
	// margin is about what a leadership transfer costs the requests that meet it, so a smaller gain is not worth one.
	delayFactor = 2
	delayMargin = 5 * time.Millisecond
	// successorCount is the number of a shard's other voters.
	successorCount = 2
	// wakeupsPerExchange is about how often a sync or a round trip needs a thread to be scheduled.
	wakeupsPerExchange = 4
	// controllerDelay is what the controller of a large cluster can add to its node's delay. Its successor would have that too.
	controllerDelay = 100 * time.Millisecond
	// confirmationDelay lets the peers report a slowdown that began for all at once. Their windows end at other times.
	confirmationDelay = 2 * windowDuration
	// In each confirmationDelay a degraded node transfers the share of its leaderships that equally utilized peers have room for,
	// and at least minTransferShare. If load has made it slow, they can then report that they are slow too before they have all of it.
	minTransferShare = 0.25
	// A degraded node leads nothing, which can hide its fault. It therefore stays degraded
	// for a while, and each new degradation within maxHoldDuration doubles that time.
	minHoldDuration = 4 * time.Second
	maxHoldDuration = 10 * time.Minute
)

// IsMuchSlower reports whether delay is worth avoiding, if reference is the alternative.
func IsMuchSlower(delay, reference time.Duration) bool {
	return delay > delayFactor*reference+delayMargin
}

// Cause is the largest part of a degraded node's delay.
type Cause string

// The values appear in the status and in metrics.
const (
	CauseDisk        Cause = "slow_disk"
	CauseNetwork     Cause = "slow_network"
	CauseProcess     Cause = "slow_process"
	CauseUnreachable Cause = "unreachable"
)

// Sample holds a node's present measurements, each from a Meter.
type Sample struct {
	// Sync is the duration of the log's syncs, and Scheduling the lateness of a timer.
	Sync, Scheduling time.Duration
	// SyncVariation and SchedulingVariation are from the same meters.
	SyncVariation, SchedulingVariation Variation
	// OwnWork is the part of Scheduling for which the process itself used the cores. Its successor would have that too.
	OwnWork time.Duration
	// Queue is the wait of requests on a node that refuses some. It keeps the peers' leaderships away, and is no fault of the node.
	Queue time.Duration
	// Utilization is the share of its cores that the process has used since the last sample.
	Utilization float64
	// Loss is from a LossMeter.
	Loss time.Duration
	// HoldsOnlyCatalog is set on a node that a large cluster reserves for the catalog. Its peers are idle while it runs the controller.
	HoldsOnlyCatalog bool
	// Peers holds the live peers.
	Peers []PeerSample
}

// PeerSample holds what concerns one peer.
type PeerSample struct {
	// Link is the round trip, and Call how long the peer's calls on behalf of clients wait for this node before they fail.
	Link, Call time.Duration
	// RecentLink is the Meter.GetRecentDelay of the round trip.
	RecentLink time.Duration
	// Delay and Jitter are from the peer's own Status.
	Delay, Jitter time.Duration
	// Node identifies the peer. SharedLoad is proportional to the recent requests of this node for shards that the peer could lead instead.
	Node       uint64
	SharedLoad float64
	// IsLagging is set while the peer lacks entries of those shards. The other successor would then get all of them.
	IsLagging bool
}

// Status is the health of a node.
type Status struct {
	// Delay does not fall while the node is degraded. PeerDelay is what it is compared with.
	Delay, PeerDelay time.Duration
	// Jitter is the Variation.UsualJitter of the node's syncs, timers and links.
	Jitter time.Duration
	// Cause is empty unless the node is degraded.
	Cause Cause
	// LeaderTransferShare is the part of its shards, from 0 to 1, that the node should not lead.
	LeaderTransferShare float64
	// DegradationCount counts the changes from healthy to degraded.
	DegradationCount uint64
}

// IsDegraded reports whether the node should transfer its leaderships.
func (s Status) IsDegraded() bool { return s.Cause != "" }

// Monitor tracks whether one node is degraded. The zero value is ready for use.
type Monitor struct {
	status           Status
	degradationCount uint64
	// slowAt and normalAt are the last times at which the node measured as slow, and did not.
	slowAt, normalAt, holdDuration time.Duration
	// transferShare is that of Status, and rises next at nextTransferAt.
	transferShare  float64
	nextTransferAt time.Duration
	// slowPeerCount is the number of peers that were about as slow as status.Delay at slowAt.
	slowPeerCount int
	// links measures the round trip that most links have at one time, and so leaves out the stalls of the peers.
	links Meter
}

// Update returns the status at now, on the monotonic clock.
func (m *Monitor) Update(sample Sample, now time.Duration) Status {
	current := sample.computeStatus()
	variation := sample.combineVariations(m.measureLinks(sample, now))
	isSlower := func(delay time.Duration) bool {
		return len(sample.Peers) > 0 && sample.exceedsPeerDelay(delay, current.PeerDelay)
	}
	if !isSlower(current.Delay) || (!m.status.IsDegraded() && sample.isExplainedByJitter(current, variation)) {
		m.normalAt = now
	}
	switch {
	case now-m.normalAt >= confirmationDelay:
		if !m.status.IsDegraded() {
			m.degradationCount++
			m.extendHold(now)
		}
		m.slowAt = now
		if !m.status.IsDegraded() || current.Delay > m.status.Delay {
			m.status = current
		}
		m.slowPeerCount = sample.countSlowPeers(m.status.Delay)
	// The hold ends early if the peers have become as slow, as under a load that only moved to them, but not if fast ones have only left.
	// It also ends beside far slower ones, which can hand over only to a node that is not degraded.
	case !m.status.IsDegraded(), now-m.slowAt >= m.holdDuration, IsMuchSlower(current.PeerDelay, m.status.Delay),
		!isSlower(m.status.Delay) && sample.countSlowPeers(m.status.Delay) > m.slowPeerCount:
		m.status = Status{Delay: current.Delay + sample.Queue}
	}
	m.status.PeerDelay, m.status.DegradationCount = current.PeerDelay, m.degradationCount
	m.status.Jitter = variation.UsualJitter
	// A node that has become fast by its earlier transfers keeps the rest, which could saturate its successors.
	latestDelay := current.Delay - sample.SyncVariation.Decrease - wakeupsPerExchange*sample.SchedulingVariation.Decrease
	if !m.status.IsDegraded() {
		m.transferShare, m.nextTransferAt = 0, now
	} else if now >= m.nextTransferAt && (m.transferShare == 0 || isSlower(latestDelay)) {
		m.transferShare, m.nextTransferAt = min(m.transferShare+max(1-sample.Utilization, minTransferShare), 1), now+confirmationDelay
	}
	m.status.LeaderTransferShare = m.transferShare
	return m.status
}

func (m *Monitor) extendHold(now time.Duration) {
	if now-m.slowAt > m.holdDuration+maxHoldDuration {
		m.holdDuration = 0
	}
	m.holdDuration = min(max(2*m.holdDuration, minHoldDuration), maxHoldDuration)
}

func (s Sample) exceedsPeerDelay(delay, peerDelay time.Duration) bool {
	if s.HoldsOnlyCatalog {
		peerDelay += controllerDelay
	}
	return IsMuchSlower(delay, peerDelay+wakeupsPerExchange*s.OwnWork)
}

// computeReference returns the peers' value with index rank, or that of the best successor of the node's busiest shards if that is higher.
// A node that its load has made slow may have many fast peers, but no fast successor. One fast successor can take its leaderships.
func (s Sample) computeReference(rank int, getValue func(PeerSample) time.Duration) time.Duration {
	reference := s.getRankedValue(rank, getValue)
	if len(s.Peers) <= successorCount {
		return reference
	}
	s.Peers = slices.SortedFunc(slices.Values(s.Peers), func(a, b PeerSample) int { return cmp.Compare(b.SharedLoad, a.SharedLoad) })
	minLoad := s.Peers[successorCount-1].SharedLoad / 2
	s.Peers = slices.DeleteFunc(s.Peers, func(peer PeerSample) bool { return peer.SharedLoad < minLoad || peer.IsLagging })
	return max(reference, s.getRankedValue(0, getValue))
}

// getRankedValue returns the value with index rank in the ascending order of the peers' values, or 0 if there is none.
func (s Sample) getRankedValue(rank int, getValue func(PeerSample) time.Duration) time.Duration {
	values := make([]time.Duration, len(s.Peers))
	for index, peer := range s.Peers {
		values[index] = getValue(peer)
	}
	slices.Sort(values)
	if rank < 0 || rank >= len(values) {
		return 0
	}
	return values[rank]
}

func (s Sample) getLowerMedian(getValue func(PeerSample) time.Duration) time.Duration {
	return s.getRankedValue((len(s.Peers)-1)/2, getValue)
}

// computeCallDelay returns the second highest PeerSample.Call.
func (s Sample) computeCallDelay() time.Duration {
	return s.getRankedValue(len(s.Peers)-2, func(peer PeerSample) time.Duration { return peer.Call })
}

// countSlowPeers returns the number of peers that are not much faster than delay.
func (s Sample) countSlowPeers(delay time.Duration) (count int) {
	for _, peer := range s.Peers {
		if !s.exceedsPeerDelay(delay, peer.Delay) {
			count++
		}
	}
	return count
}

// computeStatus returns the node's delay with its largest part. One slow link, or one peer whose calls fail, may be
// that peer's fault, so most links or two peers must agree.
func (s Sample) computeStatus() Status {
	link, call := s.getLowerMedian(func(peer PeerSample) time.Duration { return peer.Link }), s.computeCallDelay()
	// A round trip includes the scheduling of both ends.
	status := Status{
		Delay:     s.Sync + s.Loss + max(link, s.Scheduling, call),
		PeerDelay: s.computeReference(len(s.Peers)/2, func(peer PeerSample) time.Duration { return peer.Delay }),
	}
	switch {
	// A process that is late for one timer is late several times in a sync or a round trip.
	case wakeupsPerExchange*s.Scheduling > max(s.Sync, s.Loss+max(link, call)):
		status.Cause = CauseProcess
	case 2*s.Sync > status.Delay:
		status.Cause = CauseDisk
	case call > link:
		status.Cause = CauseUnreachable
	default:
		status.Cause = CauseNetwork
	}
	return status
}
