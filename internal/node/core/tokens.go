package core

import (
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/storage/datadir"
)

// Caller returns the caller of single requests to the nodes of this node's cluster.
func (n *Node) Caller() router.Caller { return memberCaller{n} }

// RevocationFile returns the durable state of the node's tokens.
func (n *Node) RevocationFile() datadir.RevocationFile { return n.directory.RevocationFile() }
