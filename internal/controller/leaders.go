package controller

import (
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxNodeTransfers bounds the leader transfers from and to one node in a pass.
const maxNodeTransfers = 8

// planLeaderTransfers evens out the leader counts of data shards. A transfer goes to a node that leads at
// least two fewer, so it lowers the sum of the squared counts, and transfers cannot go on forever.
// Returning shards to their first replica comes first, which restores the layout of the bootstrap plan.
func (p *planner) planLeaderTransfers() {
	for _, isFirstOnly := range []bool{true, false} {
		for index := range p.shards {
			shard := &p.shards[index]
			if !shard.isReady || shard.descriptor.ID() == keyspace.CatalogShard {
				continue
			}
			candidates := shard.descriptor.Replicas
			if isFirstOnly {
				candidates = candidates[:1]
			}
			p.transferLeader(shard, candidates)
		}
	}
}

func (p *planner) transferLeader(shard *shardView, candidates []*wire.Replica) {
	source := p.getNode(shard.leader)
	var target *nodeLoad
	for _, replica := range candidates {
		if node := p.getNode(replica.Node()); node.acceptsLeaders && (target == nil || node.leaderCount < target.leaderCount) {
			target = node
		}
	}
	if target == nil || source.leaderCount-target.leaderCount < 2 || max(source.transferCount, target.transferCount) >= maxNodeTransfers {
		return
	}
	source.leaderCount--
	target.leaderCount++
	source.transferCount++
	target.transferCount++
	p.emit(shard, wire.Operation_OPERATION_TRANSFER_LEADER, target.id, 0)
}
