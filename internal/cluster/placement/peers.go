package placement

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// nodePair has the lower ID first.
type nodePair [2]keyspace.NodeID

func makeNodePair(a, b keyspace.NodeID) nodePair { return nodePair{min(a, b), max(a, b)} }

// arePeers reports whether two nodes share a data shard.
func (p *planner) arePeers(a, b *nodeLoad) bool {
	if p.peers == nil {
		p.peers = map[nodePair]struct{}{}
		for index := range p.Shards {
			if shard := &p.Shards[index]; !shard.IsCatalog() {
				p.addPeers(shard.members)
			}
		}
	}
	_, isPair := p.peers[makeNodePair(a.ID, b.ID)]
	return isPair
}

func (p *planner) addPeers(members []*nodeLoad) {
	for index, node := range members {
		for _, other := range members[:index] {
			p.peers[makeNodePair(node.ID, other.ID)] = struct{}{}
		}
	}
}

// countNewPairs returns how many pairs of members are not peers yet, apart from those with a dead node, which no move can avoid.
func (p *planner) countNewPairs(members []*nodeLoad) (count int) {
	for index, node := range members {
		for _, other := range members[:index] {
			if node.State != NodeDead && other.State != NodeDead && !p.arePeers(node, other) {
				count++
			}
		}
	}
	return count
}
