package shard

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// stateMachine implements consensus.StateMachine, so that Replica does not export those methods.
type stateMachine struct{ replica *Replica }

func (s stateMachine) ApplyEntries(entries []*raftpb.Entry) { s.replica.applyEntries(entries) }

func (s stateMachine) FinishProposals() { s.replica.finishProposals() }

func (s stateMachine) BeginLeadership(leader *consensus.Leader) {
	s.replica.leader = newLeadership(s.replica.shardData, s.replica.Member, leader)
}

func (s stateMachine) EndLeadership(successor keyspace.NodeID) { s.replica.endLeadership(successor) }

func (s stateMachine) RetryCalls() {
	if s.replica.leader != nil {
		s.replica.leader.unblock()
	}
	s.replica.resubmitParked()
}

func (s stateMachine) ConfirmReads(states []raft.ReadState) { s.replica.leader.confirmReads(states) }

func (s stateMachine) HasUnconfirmedReads() bool { return len(s.replica.leader.rounds) > 0 }

func (s stateMachine) HasProposals() bool { return len(s.replica.leader.proposals) > 0 }

func (s stateMachine) GetFlushedGeneration() uint64 {
	if s.replica.merge.isFlushed {
		return s.replica.state.Shard.Generation
	}
	return 0
}

func (s stateMachine) SendSnapshot(to *wire.Replica) { s.replica.host.SendSnapshot(s.replica, to) }

func (s stateMachine) StartFetch(fetch *consensus.Fetch) { s.replica.host.StartFetch(s.replica, fetch) }
