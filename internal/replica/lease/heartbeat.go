package lease

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// ceilingWindow is the most that a requested ceiling leads the node's timestamps: getCeilingWindow(Period).
	ceilingWindow = Period * 5 / 4
	// grantSlack keeps the durable max_granted ahead of the next request, so that a grant rarely waits for a sync.
	grantSlack = HeartbeatInterval * 3 / 2
	// maxRoundTrip caps the allowances for a slow network.
	maxRoundTrip = 3 * time.Second
)

// Demand records a timestamp that a local leader has used or waits for. It
// reports whether no heartbeat has asked for that much yet. now is the leader's reading.
//
// A demand never falls, so one that the clock covers is not kept: requests follow
// the clock anyway, and must return with it if it turns out to be wrong (T6).
func (t *Table) Demand(timestamp hlc.Timestamp, now hlc.Reading) (isUnrequested bool) {
	// safeguard: demand-filter
	if timestamp > now.Timestamp() {
		for demand := t.demand.Load(); uint64(timestamp) > demand && !t.demand.CompareAndSwap(demand, uint64(timestamp)); {
			demand = t.demand.Load()
		}
	}
	return uint64(timestamp) > t.lastRequested.Load()
}

// GetHighestTimestamp returns the highest ceiling that this node has granted, or timestamp that its leaders must continue from.
func (t *Table) GetHighestTimestamp() hlc.Timestamp {
	return max(t.GetView().MaxGranted, hlc.Timestamp(t.demand.Load()))
}

// ComputeMaxCeilingLead returns how far a node's max_granted can be ahead of its clock while no clock has been wrong:
// a peer's clock, that peer's request as chooseCeiling bounds it, and the slack.
func ComputeMaxCeilingLead(maxClockSkew time.Duration) time.Duration {
	return 2*maxClockSkew + ceilingWindow/2 + maxRoundTrip + grantSlack
}

// IsFloorPremature reports whether a new leader must wait for its clock to approach floor (T4). A request allows for a slow
// round trip, but may be granted at once. A floor beyond that allowance is from a clock error, which the cluster's time covers.
func (v *View) IsFloorPremature(floor hlc.Timestamp, now hlc.Reading) bool {
	lead := floor.Sub(now.Timestamp())
	// safeguard: T4-premature-floor
	return lead > v.maxClockSkew+ceilingWindow*3/2 && lead <= ComputeMaxCeilingLead(v.maxClockSkew)
}

// getCeilingWindow is about as long as a failover under lease, so that a successor's floor is hardly ahead of the fastest clock.
func getCeilingWindow(lease time.Duration) time.Duration { return cmp.Or(lease, Period) * 5 / 4 }

// chooseCeiling follows the demand, which session timestamps keep near the fastest clock. The window and the
// round trip count only from a time near the local clock, so repeated failovers cannot add them up.
func (t *Table) chooseCeiling(now hlc.Reading, window, roundTrip time.Duration) hlc.Timestamp {
	required := max(now.Timestamp(), hlc.Timestamp(t.demand.Load()))
	ceiling, minimum := min(required.Add(window), t.getCeilingLimit(now)), required.Add(time.Millisecond)
	t.lastRequested.Store(uint64(max(ceiling, minimum)))
	// safeguard: fix-added-round-trips
	return max(ceiling.Add(roundTrip), minimum)
}

func (t *Table) getCeilingLimit(now hlc.Reading) hlc.Timestamp {
	return now.Timestamp().Add(t.maxClockSkew + ceilingWindow/2)
}

// EstimateHeadroom returns how far a majority's ceiling is above the timestamps in use, for a shard of three replicas on the best peers.
func (t *Table) EstimateHeadroom(now hlc.Reading) time.Duration {
	view := t.GetView()
	ceiling := view.MaxGranted
	if len(view.peers) > 0 {
		var highest, second hlc.Timestamp
		for index := range view.peers {
			granted := view.peers[index].Grant.Ceiling
			highest, second = max(highest, granted), max(second, min(highest, granted))
		}
		ceiling = max(second, min(highest, ceiling))
	}
	if ceiling == 0 {
		return 0 // A node without a grant has no ceiling to measure from.
	}
	return max(ceiling.Sub(max(now.Timestamp(), hlc.Timestamp(t.demand.Load()))), -time.Minute)
}

// GrantToSelf accepts this node's own request, for a shard with no other voter.
// Otherwise a node records no ceiling that no peer accepted (T6).
func (t *Table) GrantToSelf(now hlc.Reading) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !now.IsUnverified {
		t.nextMaxGranted = max(t.nextMaxGranted, t.chooseCeiling(now, ceilingWindow, 0))
	}
}

// MakeHeartbeat returns the next request and grant for node (B1). The caller fills in the flags.
func (t *Table) MakeHeartbeat(node keyspace.NodeID, now hlc.Reading) *wire.Heartbeat {
	heartbeat := &wire.Heartbeat{Wall: int64(now.Wall), Monotonic: int64(now.Monotonic), ClockUnhealthy: now.IsUnverified}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.getPeer(node)
	heartbeat.IsBusy = peer.IsAlive() && peer.sendTimes.hasSteadyMessages(now.Monotonic)
	isFirstAnswer := peer.HeartbeatAt >= peer.sendTimes.heartbeatAt
	peer.sendTimes.frameAt, peer.sendTimes.heartbeatAt, peer.sendTimes.isBusy = now.Monotonic, now.Monotonic, heartbeat.IsBusy
	heartbeat.LinkDelay, heartbeat.CallDelay = int64(peer.delays.link.GetDelay(now.Monotonic)), int64(peer.delays.call.GetDelay(now.Monotonic))
	heartbeat.RecentLinkDelay = int64(peer.delays.link.GetRecentDelay(now.Monotonic))
	window := ceilingWindow
	if heartbeat.IsBusy {
		window = getCeilingWindow(peer.heldLease)
	}
	// safeguard: T6-no-ceiling
	if !heartbeat.ClockUnhealthy {
		peer.reserved = t.chooseCeiling(now, ceilingWindow, peer.roundTrip)
		heartbeat.ReservedCeiling, heartbeat.RequestedCeiling = uint64(peer.reserved), uint64(t.chooseCeiling(now, window, peer.roundTrip))
	}
	if !peer.isAdmitting || now.Monotonic-peer.HeartbeatAt >= Period {
		heartbeat.Runs = t.runs
	}
	if peer.hasHeartbeat {
		heartbeat.EchoBootId = uint64(peer.Boot)
		heartbeat.EchoMonotonic = int64(peer.heartbeatSentAt)
		heartbeat.EchoAge = int64(now.Monotonic - peer.HeartbeatAt)
		// A short lease needs frequent heartbeats in both directions. A peer that has gone silent gets no longer one.
		lease := t.getTimeout(peer)
		if !heartbeat.IsBusy && isFirstAnswer {
			lease = Period
		}
		heartbeat.Lease, peer.grantedUntil = int64(lease), max(peer.grantedUntil, peer.HeartbeatAt+lease)
		// safeguard: B1-durable-grant
		peer.granted = min(peer.requested, t.maxGranted)
		heartbeat.Epoch, heartbeat.GrantedCeiling = uint64(peer.Epoch), uint64(peer.granted)
	}
	return heartbeat
}

// Reaction is what the caller must do after a heartbeat.
type Reaction struct {
	// IsFirst: the sender's epoch has just begun, or its link has become idle. An immediate reply shortens its wait for a grant.
	IsFirst bool
	// NeedsSync: a grant or a new observed sync waits for MakeRecord and MarkDurable.
	NeedsSync bool
}

// ReceiveHeartbeat records a heartbeat from an admitted frame of boot.
func (t *Table) ReceiveHeartbeat(node keyspace.NodeID, boot BootID, heartbeat *wire.Heartbeat, now hlc.Reading) Reaction {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.getPeer(node)
	sentAt := time.Duration(heartbeat.Monotonic)
	if peer.Boot != boot || peer.hasExited || (peer.hasHeartbeat && sentAt < peer.heartbeatSentAt) {
		return Reaction{}
	}
	reaction := Reaction{IsFirst: peer.Epoch == 0 || (peer.receiveGaps.isBusy && !heartbeat.IsBusy), NeedsSync: !peer.IsObservedSyncDurable}
	if peer.Epoch == 0 {
		t.lastEpoch++
		t.version++
		peer.Epoch = t.lastEpoch
	}
	peer.hasHeartbeat, peer.HeartbeatAt, peer.heartbeatSentAt = true, now.Monotonic, sentAt
	peer.DiskFull, peer.DiskExhausted, peer.ClockUnhealthy = heartbeat.DiskFull, heartbeat.DiskExhausted, heartbeat.ClockUnhealthy
	peer.Wall, peer.SyncLatency = time.Duration(heartbeat.Wall), time.Duration(heartbeat.SyncLatency)
	if heartbeat.DiskSlow {
		peer.SyncLatency = max(peer.SyncLatency, MaxFastSyncLatency+1)
	}
	peer.IsDraining, peer.IsCatchingUp, peer.IsOverloaded = heartbeat.IsDraining, heartbeat.IsCatchingUp, heartbeat.IsOverloaded
	peer.IsDegraded, peer.HasHungRead, peer.receiveGaps.isBusy = heartbeat.IsDegraded, heartbeat.HasHungRead, heartbeat.IsBusy
	peer.delays.reported = health.PeerSample{
		Link: time.Duration(heartbeat.LinkDelay), Call: time.Duration(heartbeat.CallDelay), Delay: time.Duration(heartbeat.Delay),
		RecentLink: time.Duration(heartbeat.RecentLinkDelay), Jitter: time.Duration(heartbeat.Jitter),
	}
	if len(heartbeat.ExitTokenHash) > 0 {
		peer.exitTokenHash = heartbeat.ExitTokenHash
	}
	peer.isAdmitting = BootID(heartbeat.EchoBootId) == t.boot
	if peer.isAdmitting {
		t.receiveGrant(peer, heartbeat)
		peer.measure(heartbeat, now)
		// safeguard: grant-clock-check, grant-limit, T6-no-ceiling
		if !now.IsUnverified && peer.clock.Admits(now.Offset(), t.maxClockSkew) && t.isPlausible(heartbeat, now) {
			peer.requested = max(peer.requested, hlc.Timestamp(heartbeat.RequestedCeiling))
			// The disk covers a full window whatever the lease, so that a short lease does not make reads depend on fast syncs.
			t.nextMaxGranted = max(t.nextMaxGranted, hlc.Timestamp(heartbeat.ReservedCeiling))
			peer.isReplyDue = peer.isReplyDue || heartbeat.WantsReply
		}
		t.nextMaxGranted = max(t.nextMaxGranted, peer.requested, peer.Grant.Ceiling, min(peer.reserved, peer.Grant.Ceiling.Add(ceilingWindow)))
		reaction.NeedsSync = reaction.NeedsSync || peer.isReplyDue || max(peer.requested, peer.Grant.Ceiling) > t.maxGranted
	}
	t.publish()
	return reaction
}

// isPlausible reports whether the heartbeat's request fits this node's cluster time. Equal wall clocks do not show that:
// the sender may follow a step that this node does not, and its grant would move the time of the whole cluster.
func (t *Table) isPlausible(heartbeat *wire.Heartbeat, now hlc.Reading) bool {
	ceiling := hlc.Timestamp(max(heartbeat.RequestedCeiling, heartbeat.ReservedCeiling))
	return ceiling <= now.Timestamp().Add(ComputeMaxCeilingLead(t.maxClockSkew)-grantSlack)
}

// receiveGrant measures the lease from when this node sent the heartbeat that the grant answers (B4).
func (t *Table) receiveGrant(peer *peerState, heartbeat *wire.Heartbeat) {
	if Epoch(heartbeat.Epoch) != peer.Grant.Epoch {
		peer.Grant = Grant{Epoch: Epoch(heartbeat.Epoch)}
		t.version++
	}
	peer.heldLease, peer.Grant.Ceiling = time.Duration(heartbeat.Lease), hlc.Timestamp(heartbeat.GrantedCeiling)
	peer.Grant.LeaseUntil = max(peer.Grant.LeaseUntil, time.Duration(heartbeat.EchoMonotonic)+peer.heldLease*heldPercent/100)
}
