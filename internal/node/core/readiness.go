package core

import (
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// controllerContactLifetime lets a node miss one report.
const controllerContactLifetime = 2 * reporting.MaxInterval

// CheckUsable returns why a load balancer should send the node no requests, or nil. It is CheckCaughtUp, and also fails while the node
// reaches neither the controller nor a majority of any of its shards. An outage of one shard, the catalog included, leaves one of the two.
func (n *Node) CheckUsable() error {
	current := n.current.Load()
	if err := n.CheckCaughtUp(); err != nil || current == nil {
		return err
	}
	if n.hasControllerContact() || current.store.ReachesAnyQuorum() {
		return nil
	}
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
		"the node at %s is cut off: it reaches neither the controller nor a majority of any of its shards", n.config.Address)
}

// CheckInMajority is CheckUsable, and also fails in a minority partition that still serves some shard. Another node probably reaches more shards.
func (n *Node) CheckInMajority() error {
	current := n.current.Load()
	if err := n.CheckUsable(); err != nil || current == nil || n.hasControllerContact() || current.store.ReachesMostPeers() {
		return err
	}
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE,
		"the node at %s is cut off: it reaches neither the controller nor most of the nodes that share its shards", n.config.Address)
}

func (n *Node) hasControllerContact() bool {
	contactAt := n.controllerContactAt.Load()
	return contactAt != nil && n.config.Runtime.Now().Sub(*contactAt) < controllerContactLifetime
}

// recordControllerContact takes each response that the node's router receives. The node's own controller does not count, because it answers for a while after a cut.
func (n *Node) recordControllerContact(address string, request *wire.Request, response *wire.Response) {
	if request.Operation == wire.Operation_OPERATION_CONTROL && address != n.config.Address && response != nil && response.Code == wire.Code_CODE_OK {
		n.controllerContactAt.Store(new(n.config.Runtime.Now()))
	}
}
