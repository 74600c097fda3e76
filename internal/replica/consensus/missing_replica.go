package consensus

// A voter that has skipped its shard's split has no replica, and asks for one only when it gets a Raft message. Without that
// replica no other voter can be declared lost (S3). A member that sends no Raft message to it must therefore offer the snapshot.

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// excludedQueryInterval separates the queries of a member without a leader to the voters that its node excludes.
const excludedQueryInterval = 2 * time.Second

// queryExcludedVoters asks whether they have a replica. The exclusion lasts until the catalog serves (R4), which may await the declaration.
func (m *Member) queryExcludedVoters() {
	if m.now() < m.nextExcludedQueryAt {
		return
	}
	m.nextExcludedQueryAt = m.now() + excludedQueryInterval
	for _, other := range m.state.Shard.Replicas {
		if other.IsVoter() && m.isExcluded(other.Node()) && m.host.Conditions().Peers.GetPeer(other.Node()).IsAlive() {
			// Without a boot ID, the answer counts in no recovery.
			m.host.SendMessage(other.Node(), m.state.Shard.ID(), newControlMessage(m.id, other.ID(), &wire.ReplicaMessage{RecoveryQuery: &wire.RecoveryQuery{}}))
		}
	}
}

// sendMissingReplica sends a snapshot if answer shows that the voter sender has no replica, and no leader will provide one.
func (m *Member) sendMissingReplica(from keyspace.NodeID, sender keyspace.ReplicaID, answer *wire.RecoveryAnswer) {
	awaitsNode := m.recovery != nil && len(m.recovery.getStatus().AwaitedNodes) > 0
	awaitsCatalog := m.isExcluded(from) && !m.state.Shard.HasQuorum(m.IsAlive)
	if answer.Shard == nil && !answer.IsDestroyed && m.state.Shard.FindByID(sender).IsVoter() && (awaitsNode || awaitsCatalog) {
		m.sendSnapshot(sender)
	}
}
