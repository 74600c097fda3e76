package apijson

import "github.com/driftproof/driftproof/internal/wire"

// Revocation is the result of revoking a token.
type Revocation struct {
	UnconfirmedNodes []UnconfirmedNode `json:"unconfirmed_nodes"`
}

// UnconfirmedNode may still accept a revoked token.
type UnconfirmedNode struct {
	ID      uint64 `json:"id,string"`
	Address string `json:"address"`
}

// NewRevocation converts the nodes that have not confirmed.
func NewRevocation(unconfirmed []*wire.Node) Revocation {
	return Revocation{UnconfirmedNodes: convertAll(unconfirmed, func(node *wire.Node) UnconfirmedNode {
		return UnconfirmedNode{ID: node.Id, Address: node.Address}
	})}
}
