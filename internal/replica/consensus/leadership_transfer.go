package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/wire"
)

// transferTimeout bounds a leadership transfer, apart from its round trips and syncs. Raft would resume leading after a failed transfer; this leader must not (T5).
const transferTimeout = time.Second

type leadershipTransfer struct {
	target         *wire.Replica
	deadline       time.Duration
	isTransferring bool
}

// isEligibleSuccessor reports whether member is a voter that could serve right away.
func (l *Leader) isEligibleSuccessor(member *wire.Replica, progress tracker.Progress) bool {
	// A follower that has just returned is still in StateReplicate, also if it needs a snapshot.
	firstIndex, _ := l.member.log.FirstIndex()
	if !member.IsLastingVoter() || member.ID() == l.member.id || progress.State != tracker.StateReplicate || progress.Match+1 < firstIndex {
		return false
	}
	peer := l.member.getPeer(member.Node())
	// Two nodes with hung reads would exchange the leadership without end, and a full one could not return it.
	if l.member.host.Conditions().HasHungRead && (peer.HasHungRead || (peer.DiskFull && l.member.HasQuorumWithSpace(0))) {
		return false
	}
	return peer.IsAlive() && !l.member.isSlow(peer.SyncLatency) && !peer.ClockUnhealthy && !peer.IsDraining
}

// chooseSuccessor returns the eligible voter with the longest log whose node is degraded or full, or is neither, or nil.
func (l *Leader) chooseSuccessor(isDegraded bool) *wire.Replica {
	var best *wire.Replica
	var bestMatch uint64
	l.visitProgress(func(member *wire.Replica, progress tracker.Progress) {
		// Logs that are nearly complete count as equal, and are decided at random, which spreads a node's leaderships.
		match := min(progress.Match+maxPromotionLag, l.member.state.AppliedIndex)
		if member.Node() == l.predecessor { // Its reason for giving up the shard may still hold.
			match--
		}
		isBetter := match > bestMatch || (match == bestMatch && l.member.host.RandomDuration(2) == 0)
		if peer := l.member.getPeer(member.Node()); l.isEligibleSuccessor(member, progress) && (peer.IsDegraded || peer.DiskFull) == isDegraded && isBetter {
			best, bestMatch = member, match
		}
	})
	return best
}

// TransferLeadershipTo begins a leadership transfer if the leader serves, and target is an eligible voter that has caught up, on a node that is not degraded.
// That node may be overloaded only if this one is too: its requests may be waiting for this node, as its only follower.
func (l *Leader) TransferLeadershipTo(target *wire.Replica) bool {
	if peer := l.member.getPeer(target.Node()); l.Phase != PhaseServing || !l.isEligibleSuccessor(target, l.getProgress(target)) ||
		!l.HasCaughtUp(target) || (peer.IsOverloaded && !l.member.host.Conditions().IsOverloaded) || peer.IsDegraded {
		return false
	}
	l.beginTransfer(target, "a transfer was requested")
	return true
}

// TransferLeadershipIfPossible begins a leadership transfer if any voter is eligible.
func (l *Leader) TransferLeadershipIfPossible(reason string) bool {
	return l.tryTransfer(l.chooseSuccessor(false), reason) || l.tryTransfer(l.chooseSuccessor(true), reason)
}

// shedLeadership begins a leadership transfer for a degraded node, if the shard is in its Conditions.LeaderTransferShare and the successor has spare capacity.
// That is optional, so it waits for no slow disk. It spares a merge, whose outcome only this leader may know.
func (l *Leader) shedLeadership() bool {
	// Multiples of the golden ratio spread any run of IDs evenly.
	_, position := math.Modf(float64(l.member.state.Shard.ShardId) * math.Phi)
	if position >= l.member.host.Conditions().LeaderTransferShare || l.member.state.Merge != nil {
		return false
	}
	successor := l.chooseSuccessor(false)
	return successor != nil && !l.member.getPeer(successor.Node()).IsOverloaded && l.member.HasFastDisk(successor) &&
		l.tryTransfer(successor, "its node is slower than its peers")
}

func (l *Leader) tryTransfer(successor *wire.Replica, reason string) bool {
	if successor != nil {
		l.beginTransfer(successor, reason)
	}
	return successor != nil
}

func (l *Leader) transferOrStepDown(reason string) {
	if !l.TransferLeadershipIfPossible(reason) {
		l.member.logger.Info("leader steps down", "reason", reason)
		l.stepDown()
	}
}

// beginTransfer stops serving for the rest of the term.
func (l *Leader) beginTransfer(target *wire.Replica, reason string) {
	m := l.member
	m.logger.Debug("leader hands over", "to_node", target.NodeId, "reason", reason)
	m.config.Counters.LeaderTransfers.Add(1)
	deadline := m.now() + transferTimeout + 3*m.host.Conditions().Peers.RoundTrip
	l.Phase, l.transfer = PhaseTransfer, leadershipTransfer{target: target, deadline: deadline}
	l.continueTransfer()
}

// isTransferDue holds once the proposed writes are answered. A stalled disk would never answer them.
func (l *Leader) isTransferDue() bool {
	m := l.member
	return l.Phase == PhaseTransfer && !l.transfer.isTransferring && (!m.machine.HasProposals() || m.isDiskStalled())
}

func (l *Leader) continueTransfer() {
	if l.isTransferDue() {
		l.transfer.isTransferring = true
		l.release()
		l.member.raft.TransferLeader(l.transfer.target.ReplicaId)
	}
}
