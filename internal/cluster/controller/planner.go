package controller

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// nodeState is the controller's view of a node.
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
	// nodeRetired is not expected to return.
	nodeRetired
)

// nodeView is the planner's input for one node.
type nodeView struct {
	id    keyspace.NodeID
	zone  string
	state nodeState
	mode  wire.NodeMode
	// isSettled is set once the node has been live with a healthy clock for a while.
	isSettled                    bool
	isClockUnhealthy, isDiskFull bool
	// hasMerged is set for Policy.MergeInterval after a merge on the node.
	hasMerged bool
	// isDegraded is set while the node hands over its leaderships by itself, and refuses others.
	isDegraded bool
	// isCatchingUp is set until each of the node's voters has been current in its present run.
	isCatchingUp bool
	// isFilling is that of nodeEntry. The planner updates it.
	isFilling bool
	// 0 <= utilization <= 1: see utilization.go.
	utilization float64
	// availableBytes is the disk space left, or 0 if that is unknown.
	availableBytes uint64
	// isReserved is set by the planner: see reservation.go.
	isReserved bool
	// isProvisional is set while a shard lists an earlier ID at the node's address. If that one's volume is mounted again, it hides this node's data.
	isProvisional bool
}

func (n *nodeView) isLost() bool { return n.state == nodeDead || n.state == nodeRetired }

func (n *nodeView) isLeaving() bool { return n.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED }

// isHealthy is true unless the node reports that it is slow or has a wrong clock.
func (n *nodeView) isHealthy() bool { return !n.isDegraded && !n.isClockUnhealthy }

func (n *nodeView) acceptsRepairs() bool {
	return (n.state == nodeLive || n.state == nodeStarting) && !n.isClockUnhealthy && !n.isDiskFull && !n.isLeaving() && !n.isReserved
}

// isActive reports whether the node takes part in balancing.
func (n *nodeView) isActive() bool {
	return n.isSettled && n.mode == wire.NodeMode_NODE_MODE_ACTIVE && !n.isReserved
}

// acceptsBalancing reports whether balancing may give the node replicas or leaderships.
func (n *nodeView) acceptsBalancing() bool { return n.isActive() && !n.isDiskFull && !n.isDegraded }

// shardView is the planner's input for one shard. It shows a pending action as done.
type shardView struct {
	descriptor *wire.Descriptor
	// leader is the last known leader, or the node that is expected to lead.
	leader keyspace.NodeID
	// incoming and outgoing are the nodes of a pending membership change, or 0.
	incoming, outgoing keyspace.NodeID
	// destination holds the nodes that the shard is moving to, one replica at a time, or is nil.
	destination []keyspace.NodeID
	load        shardLoad
	// isReady is set if the leader serves and no action is pending. The planner acts on no other shard.
	isReady bool
	// wasMoved and wasTransferred are set for Policy.MoveCooldown and Policy.TransferCooldown.
	wasMoved, wasTransferred bool
	// nodes, busyFor and isPresplit follow from shardEntry.
	nodes      replicaSetLoad
	busyFor    time.Duration
	isPresplit bool
	// isCold is set once the shard has had little load and the same span for Policy.MergeDelay.
	isCold bool
	// hasLearnerTimedOut is set if the learner has taken too long. stalledNode has or had such a learner, or is 0.
	hasLearnerTimedOut bool
	stalledNode        keyspace.NodeID
	// startsCooldown is set by the planner for the action of this pass.
	startsCooldown bool
	// isPaired is set by the planner for a shard that is about to merge.
	isPaired bool
	// members are the shard's nodes once its changes in progress are done. The planner sets them.
	members []*nodeLoad
}

func (s *shardView) isCatalog() bool { return s.descriptor.ID() == keyspace.CatalogShard }

// planInput is everything that a planning pass depends on.
type planInput struct {
	policy Policy
	nodes  []nodeView
	// shards is in key order, and may have gaps.
	shards []shardView
	// lastInitialShard is the highest shard ID of the bootstrap plan.
	lastInitialShard keyspace.ShardID
}

// action is one request to a shard's leader, valid for one generation of its descriptor.
type action struct {
	// operation is OPERATION_CHANGE_REPLICAS, OPERATION_TRANSFER_LEADER, OPERATION_SPLIT or OPERATION_MERGE.
	operation  wire.Operation
	descriptor *wire.Descriptor
	// add is the node of the new learner or of the new leader. Either node may be 0.
	add, remove keyspace.NodeID
	// destination is set if the action is a step of a move to these nodes.
	destination []keyspace.NodeID
	// startsCooldown is set for the first step of a move, unless that fills a node.
	startsCooldown bool
	splitKey       keyspace.Key
	// isRequested is set for a split that a client asked for.
	isRequested bool
	// other is the right shard of a merge. For a split, the executor allocates it.
	other keyspace.ShardID
}

// nodeLoad is a node's load once the actions planned so far are done.
type nodeLoad struct {
	nodeView
	// shards may also hold shards that this pass has moved away.
	shards                    []*shardView
	replicaCount, leaderCount int
	leaderRate                float64
	// totals sums the weights of the node's replicas.
	totals      weights
	storedBytes uint64
	// lacksShare is set for a filling node whose size this pass has found below the mean.
	lacksShare bool
	// moveCount counts the Raft snapshots that the node is sending or receiving, or will for a move in progress.
	moveCount int
	// transferCount counts the transfers planned from or to the node.
	transferCount int
}

func (n *nodeLoad) hasDataShard() bool {
	return slices.ContainsFunc(n.shards, func(shard *shardView) bool { return !shard.isCatalog() })
}

// planner is the state of one pass. Its stages run in order of urgency, and share the projected loads
// and the rate limits. A stage takes a shard by calling emit, which hides it from later stages.
type planner struct {
	planInput
	nodesByID map[keyspace.NodeID]*nodeLoad
	// zones holds the nodes that are not retired, in input order.
	zones []*zoneNodes
	// active holds the nodes that take part in balancing, in input order.
	active []*nodeLoad
	// nodeCount excludes nodes that are retired or leaving.
	nodeCount int
	// usableNodeCount is their zoneCounts.countUsableNodes.
	usableNodeCount int
	replicaCount    int
	// meanRate is the mean leader load of the active nodes.
	meanRate float64
	// moveCount counts the shards that have or are about to get a learner.
	moveCount int
	// peers holds the pairs of nodes that share a shard. It is built on first use.
	peers   map[nodePair]struct{}
	actions []action
}

type zoneNodes struct {
	name string
	all  []*nodeLoad
	// targets are the nodes that accept repairs.
	targets []*nodeLoad
}

// planActions returns the next actions, at most one for each shard. It has no other effect than on the elements of input.
func planActions(input planInput) []action {
	p := newPlanner(input)
	p.visitReadyShards(p.drainLeader)
	p.planRepairs()
	p.visitReadyShards(p.continueMove)
	p.planSplits(p.selectSizeSplitKey)
	p.planMerges()
	p.balanceReplicas()
	p.balanceLeaders()
	p.planSplits(p.selectLoadSplitKey)
	for index := range input.nodes {
		input.nodes[index].isFilling = p.nodesByID[input.nodes[index].id].isFilling
	}
	return p.actions
}

func newPlanner(input planInput) *planner {
	p := &planner{planInput: input, nodesByID: make(map[keyspace.NodeID]*nodeLoad, len(input.nodes))}
	zonesByName, zoneSizes := map[string]*zoneNodes{}, zoneCounts{}
	for _, view := range input.nodes {
		node := &nodeLoad{nodeView: view}
		p.nodesByID[view.id] = node
		if view.state == nodeRetired {
			continue
		}
		if !view.isLeaving() {
			p.nodeCount++
			zoneSizes[view.zone]++
		}
		zone := zonesByName[view.zone]
		if zone == nil {
			zone = &zoneNodes{name: view.zone}
			p.zones, zonesByName[view.zone] = append(p.zones, zone), zone
		}
		zone.all = append(zone.all, node)
	}
	p.usableNodeCount = zoneSizes.countUsableNodes()
	for index := range p.shards {
		p.countShard(&p.shards[index])
	}
	p.reserveCatalogNodes()
	for _, view := range input.nodes {
		node := p.nodesByID[view.id]
		if zone := zonesByName[view.zone]; node.acceptsRepairs() {
			zone.targets = append(zone.targets, node)
		}
		node.isFilling = node.isFilling || !node.hasDataShard() || node.isLost() || node.isLeaving() || node.isReserved
		if node.isActive() {
			p.active = append(p.active, node)
		}
	}
	for _, node := range p.active {
		p.meanRate += node.leaderRate / float64(len(p.active))
	}
	return p
}

func (p *planner) visitReadyShards(stage func(*shardView)) {
	for index := range p.shards {
		if shard := &p.shards[index]; shard.isReady {
			stage(shard)
		}
	}
}

func (p *planner) countShard(shard *shardView) {
	shard.members = nil
	p.setMembers(shard, p.projectMembers(shard))
	p.countMove(shard, shard.members, func(node *nodeLoad) bool {
		replica := shard.descriptor.FindByNode(node.id)
		// A learner that cannot make progress uses no bandwidth, and must not hold up other repairs.
		return replica == nil || (replica.Role == wire.Role_ROLE_LEARNER && node.state == nodeLive && shard.isReady)
	})
	p.addLeaderLoad(shard, 1)
}

// addLeaderLoad adds the shard's load to its leader, or subtracts it if sign is -1. Any member may succeed a leader that is leaving.
func (p *planner) addLeaderLoad(shard *shardView, sign int) {
	if leader := p.getNode(shard.leader); slices.Contains(shard.members, leader) {
		if !shard.isCatalog() {
			leader.leaderCount += sign
		}
		leader.leaderRate += float64(sign) * shard.load.rate
		return
	}
	for _, node := range shard.members {
		node.leaderRate += float64(sign) * shard.load.rate / float64(len(shard.members))
	}
}

func (p *planner) projectMembers(shard *shardView) []*nodeLoad {
	members := make([]*nodeLoad, 0, len(shard.descriptor.Replicas))
	if shard.destination != nil {
		for _, id := range shard.destination {
			members = append(members, p.getNode(id))
		}
		return members
	}
	replaced := keyspace.NodeID(findChangingReplica(shard.descriptor).GetReplacesNodeId())
	for _, replica := range shard.descriptor.Replicas {
		id := replica.Node()
		if id != replaced && id != shard.outgoing && replica.Role != wire.Role_ROLE_OUTGOING && replica.Role != wire.Role_ROLE_DEPARTING {
			members = append(members, p.getNode(id))
		}
	}
	if shard.incoming != 0 {
		members = append(members, p.getNode(shard.incoming))
	}
	return members
}

// setMembers moves the shard's replica weights to members.
func (p *planner) setMembers(shard *shardView, members []*nodeLoad) {
	weight := p.computeWeights(shard)
	for _, node := range shard.members {
		node.replicaCount--
		node.storedBytes -= shard.load.sizeBytes
		node.totals.add(weight, -1)
	}
	for _, node := range members {
		node.replicaCount++
		node.storedBytes += shard.load.sizeBytes
		node.totals.add(weight, 1)
		if !slices.Contains(shard.members, node) {
			node.shards = append(node.shards, shard)
		}
	}
	p.replicaCount += len(members) - len(shard.members)
	shard.members = members
	if p.peers != nil {
		p.addPeers(members)
	}
}

// reassign projects a planned change of the shard's nodes.
func (p *planner) reassign(shard *shardView, members []*nodeLoad) {
	p.countMove(shard, members, func(node *nodeLoad) bool { return !slices.Contains(shard.members, node) })
	p.addLeaderLoad(shard, -1)
	p.setMembers(shard, members)
	p.addLeaderLoad(shard, 1)
}

// replaceMember returns a copy of members with target in place of source, which may be absent.
func replaceMember(members []*nodeLoad, source, target *nodeLoad) []*nodeLoad {
	return append(slices.DeleteFunc(slices.Clone(members), func(node *nodeLoad) bool { return node == source }), target)
}

// countMove counts one copy for the leader however many members are receiving, because they take turns.
func (p *planner) countMove(shard *shardView, members []*nodeLoad, isReceiving func(*nodeLoad) bool) {
	isMoving := false
	for _, node := range members {
		if isReceiving(node) {
			node.moveCount++
			isMoving = true
		}
	}
	if isMoving {
		p.moveCount++
		p.getNode(shard.leader).moveCount++
	}
}

// getNode treats a node that is missing from the input as silent.
func (p *planner) getNode(id keyspace.NodeID) *nodeLoad {
	node := p.nodesByID[id]
	if node == nil {
		node = &nodeLoad{nodeView: nodeView{id: id, state: nodeSilent}}
		p.nodesByID[id] = node
	}
	return node
}

func (p *planner) emit(shard *shardView, planned action) {
	shard.isReady, planned.descriptor, planned.startsCooldown = false, shard.descriptor, shard.startsCooldown
	p.actions = append(p.actions, planned)
}

// emitChange drops a change that would reduce the shard's spread over zones.
func (p *planner) emitChange(shard *shardView, add, remove keyspace.NodeID) {
	if !p.keepsZoneSpread(shard.descriptor, add, remove) {
		return
	}
	p.emit(shard, action{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, add: add, remove: remove, destination: shard.destination})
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
