package controller

import (
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// nodeState is what the controller believes about a node.
type nodeState uint8

const (
	// nodeLive has reported within nodeTimeout.
	nodeLive nodeState = iota
	// nodeStarting has just joined, or the controller is new, and its first report is expected.
	nodeStarting
	// nodeSilent has not reported within nodeTimeout, but is expected to return.
	nodeSilent
	// nodeDead has been silent for the repair delay.
	nodeDead
	// nodeRetired will never return.
	nodeRetired
)

// nodeView is the planner's input for one node.
type nodeView struct {
	id    keyspace.NodeID
	zone  string
	state nodeState
	// acceptsLeaders is set once the node has been live with a healthy clock for a while.
	acceptsLeaders bool
}

// shardView is the planner's input for one shard. It shows a pending action as done.
type shardView struct {
	descriptor *wire.Descriptor
	// leader is the last known leader, or the node that is expected to lead.
	leader keyspace.NodeID
	// incoming is the node of a pending action's learner, or 0.
	incoming keyspace.NodeID
	// isReady is set if the leader serves and no action is pending. The planner acts on no other shard.
	isReady bool
}

// action is one request to a shard's leader, valid for one generation of its descriptor.
type action struct {
	// operation is OPERATION_CHANGE_REPLICAS or OPERATION_TRANSFER_LEADER.
	operation  wire.Operation
	descriptor *wire.Descriptor
	// add is the node of the new learner or of the new leader. Either node may be 0.
	add, remove keyspace.NodeID
}

// nodeLoad is a node's load once the actions planned so far are done.
type nodeLoad struct {
	nodeView
	replicaCount, leaderCount int
	// moveCount counts the Raft snapshots that the node is sending or receiving.
	moveCount int
	// transferCount counts the transfers planned from or to the node.
	transferCount int
}

func (n *nodeLoad) isLost() bool { return n.state == nodeDead || n.state == nodeRetired }

// planner is the state of one pass. Its stages run in order of urgency, and share the projected loads
// and the rate limits. A stage takes a shard by calling emit, which hides it from later stages.
type planner struct {
	shards []shardView
	nodes  map[keyspace.NodeID]*nodeLoad
	// zones holds the nodes that are not retired, in input order.
	zones []*zoneNodes
	// nodeCount excludes retired nodes.
	nodeCount    int
	replicaCount int
	// moveCount counts the shards that have or are about to get a learner.
	moveCount int
	// peers holds the pairs of nodes that share a shard. It is built on first use.
	peers   map[nodePair]struct{}
	actions []action
}

type zoneNodes struct {
	name string
	all  []*nodeLoad
	// targets are the nodes that are live or starting.
	targets []*nodeLoad
}

// planActions returns the next actions, at most one for each shard. It has no other effect than on the elements of shards.
func planActions(nodes []nodeView, shards []shardView) []action {
	p := newPlanner(nodes, shards)
	p.planRepairs()
	p.planLeaderTransfers()
	return p.actions
}

func newPlanner(nodes []nodeView, shards []shardView) *planner {
	p := &planner{shards: shards, nodes: make(map[keyspace.NodeID]*nodeLoad, len(nodes))}
	zonesByName := map[string]*zoneNodes{}
	for _, view := range nodes {
		node := &nodeLoad{nodeView: view}
		p.nodes[view.id] = node
		if view.state == nodeRetired {
			continue
		}
		p.nodeCount++
		zone := zonesByName[view.zone]
		if zone == nil {
			zone = &zoneNodes{name: view.zone}
			p.zones, zonesByName[view.zone] = append(p.zones, zone), zone
		}
		zone.all = append(zone.all, node)
		if view.state == nodeLive || view.state == nodeStarting {
			zone.targets = append(zone.targets, node)
		}
	}
	for index := range shards {
		p.countShard(&shards[index])
	}
	return p
}

func (p *planner) countShard(shard *shardView) {
	for _, replica := range shard.descriptor.Replicas {
		node := p.getNode(replica.Node())
		node.replicaCount++
		p.replicaCount++
		// A learner that cannot make progress uses no bandwidth, and must not hold up other repairs.
		if replica.Role == wire.Role_ROLE_LEARNER && node.state == nodeLive && shard.isReady {
			p.countMove(shard, node)
		}
	}
	if shard.incoming != 0 {
		p.getNode(shard.incoming).replicaCount++
		p.countMove(shard, p.getNode(shard.incoming))
	}
	if shard.descriptor.ID() != keyspace.CatalogShard {
		p.getNode(shard.leader).leaderCount++
	}
}

func (p *planner) countMove(shard *shardView, target *nodeLoad) {
	p.moveCount++
	target.moveCount++
	p.getNode(shard.leader).moveCount++
}

// getNode treats a node that is missing from the input as silent.
func (p *planner) getNode(id keyspace.NodeID) *nodeLoad {
	node := p.nodes[id]
	if node == nil {
		node = &nodeLoad{nodeView: nodeView{id: id, state: nodeSilent}}
		p.nodes[id] = node
	}
	return node
}

func (p *planner) emit(shard *shardView, operation wire.Operation, add, remove keyspace.NodeID) {
	shard.isReady = false
	p.actions = append(p.actions, action{operation: operation, descriptor: shard.descriptor, add: add, remove: remove})
}

// findChangingReplica returns a replica that a membership change in progress affects, or nil.
func findChangingReplica(descriptor *wire.Descriptor) *wire.Replica {
	for _, replica := range descriptor.Replicas {
		if replica.Role != wire.Role_ROLE_VOTER {
			return replica
		}
	}
	return nil
}
