package sim

import (
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// DeclareLost runs the operator's command. It fails unless every other node has confirmed.
func (c *Client) DeclareLost(id keyspace.NodeID) error {
	unconfirmed, err := c.session.DeclareNodesLost(context.Background(), []uint64{uint64(id)})
	if err == nil && len(unconfirmed) > 0 {
		err = fmt.Errorf("node %d has not confirmed", unconfirmed[0].Id)
	}
	c.cluster.Logf("node %d is declared lost; error: %v", id, err)
	return err
}

// declareNodeLost starts a node again after an operator has declared it lost.
func (s *swarm) declareNodeLost() {
	if !s.isRepaired() {
		return
	}
	s.crashNodes([]*Node{s.drawNode()}, func(node *Node) {
		id := node.id
		node.Kill()
		node.lostID = id
		if s.NewClient().DeclareLost(id) == nil {
			s.counts["return of a lost node"]++
		} else if node.id == id {
			node.WipeDisk() // The declaration may still take effect.
		}
	})
}
