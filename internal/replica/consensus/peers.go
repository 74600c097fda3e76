package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// peers is one member's view of the others: where they are, whether they are alive, and how to reach them.
type peers struct {
	host Host
	id   keyspace.ReplicaID
	// state is the applied state, which the StateMachine modifies.
	state *wire.ShardState
	// unlisted holds the senders that the applied descriptor does not list yet.
	unlisted []*wire.Replica
}

func (p *peers) now() time.Duration { return p.host.Conditions().Now.Monotonic }

// isExcluded reports whether the node's checkpoint forbids it to work with node in this shard (R4).
func (p *peers) isExcluded(node keyspace.NodeID) bool {
	// safeguard: R4-no-message
	return p.host.Conditions().Peers.IsExcluded(node) && p.state.Shard.ID() != keyspace.CatalogShard
}

// getPeer describes an excluded node as one that has never been heard from, so neither its liveness nor its grants count.
func (p *peers) getPeer(node keyspace.NodeID) *lease.Peer {
	if p.isExcluded(node) {
		node = 0
	}
	return p.host.Conditions().Peers.GetPeer(node)
}

// IsAlive reports whether member is this one, or on a live node.
func (p *peers) IsAlive(member *wire.Replica) bool {
	return member.ID() == p.id || p.getPeer(member.Node()).IsAlive()
}

// CanGrant reports whether member is alive, and the cluster accepts its clock.
func (p *peers) CanGrant(member *wire.Replica) bool {
	if member.ID() == p.id {
		return p.host.Conditions().IsClockHealthy()
	}
	peer := p.getPeer(member.Node())
	return peer.IsAlive() && !peer.ClockUnhealthy
}

// AgreesWithClock reports whether member's clock is within the bound of this node's.
func (p *peers) AgreesWithClock(member *wire.Replica) bool {
	conditions := p.host.Conditions()
	return member.ID() == p.id || conditions.Peers.AgreesWithClock(member.Node(), conditions.Now)
}

// CanGrantTo reports whether member would grant a ceiling to leader. Two clocks that the cluster accepts can be too far from each other.
func (p *peers) CanGrantTo(member, leader *wire.Replica) bool {
	switch conditions := p.host.Conditions(); {
	case !p.CanGrant(member) || !p.CanGrant(leader):
		return false
	case member.ID() == p.id || leader.ID() == p.id:
		return p.AgreesWithClock(member) && p.AgreesWithClock(leader)
	default:
		return conditions.Peers.HaveAgreeingClocks(member.Node(), leader.Node(), conditions.Now)
	}
}

func (p *peers) findNode(id keyspace.ReplicaID) keyspace.NodeID {
	if member := p.state.Shard.FindByID(id); member != nil {
		return member.Node()
	}
	if index := slices.IndexFunc(p.unlisted, func(member *wire.Replica) bool { return member.ID() == id }); index >= 0 {
		return p.unlisted[index].Node()
	}
	return 0
}

func (p *peers) recordSender(id keyspace.ReplicaID, node keyspace.NodeID) {
	if p.findNode(id) == 0 {
		p.unlisted = append(p.unlisted, &wire.Replica{ReplicaId: uint64(id), NodeId: uint64(node)})
	}
}

func (p *peers) send(message Message) {
	if node := p.findNode(message.To()); node != 0 && !p.isExcluded(node) {
		p.host.SendMessage(node, p.state.Shard.ID(), message)
	}
}

func (p *peers) sendRaft(message *raftpb.Message) { p.send(Message{Raft: message}) }

func (p *peers) sendControl(to keyspace.ReplicaID, control *wire.ReplicaMessage) {
	p.send(newControlMessage(p.id, to, control))
}
