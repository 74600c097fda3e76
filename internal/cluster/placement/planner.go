package placement

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// NodeState is the controller's view of a node.
type NodeState uint8

const (
	// NodeLive has reported within nodeTimeout.
	NodeLive NodeState = iota
	// NodeStarting has just joined, or the controller is new, and its first report is expected.
	NodeStarting
	// NodeSilent has not reported within nodeTimeout, but is expected to return.
	NodeSilent
	// NodeDead has been silent for the repair delay.
	NodeDead
	// NodeRetired is not expected to return.
	NodeRetired
)

// NodeView is the planner's input for one node.
type NodeView struct {
	ID    keyspace.NodeID
	Zone  string
	State NodeState
	Mode  wire.NodeMode
	// IsSettled is set once the node has been live with a healthy clock for a while.
	IsSettled                    bool
	IsClockUnhealthy, IsDiskFull bool
	// HasLastingFullDisk is set once IsDiskFull has outlasted temporary files.
	HasLastingFullDisk bool
	// HasMerged is set for Policy.MergeInterval after a merge on the node.
	HasMerged bool
	// IsDegraded is set while the node transfers its leaderships by itself, and refuses others.
	IsDegraded bool
	// IsCatchingUp is set until each of the node's voters has been current in its present run.
	IsCatchingUp bool
	// DelaysWrites is set while the node's engine pauses writes for its compactions.
	DelaysWrites bool
	// IsFilling is that of nodeEntry. The planner updates it.
	IsFilling bool
	// 0 <= utilization <= 1: see utilization.go.
	Utilization float64
	// Capacity is that of the node's CapacityMeter.
	Capacity float64
	// 0 <= Slowness <= 1 is that of its SlownessMeter.
	Slowness float64
	// IsWarmingUp is set for a while after a long silence, when the node's caches are cold. GainedRate is then that of its GainMeter.
	IsWarmingUp bool
	GainedRate  float64
	// AvailableBytes is the disk space left, or 0 if that is unknown.
	AvailableBytes uint64
	// ReservedBytes is the part of it that new replicas may not use.
	ReservedBytes uint64
	// HasStalledCopy is set for CopyTimeout after a learner on the node has timed out.
	HasStalledCopy bool
	// LacksRepairTarget is set by the planner for a lost node, if its zone has live nodes but none can take one of its replicas.
	LacksRepairTarget bool
	// isReserved is set by the planner: see reservation.go.
	isReserved bool
	// IsProvisional is set while a shard lists an earlier ID at the node's address. If that one's volume is mounted again, it hides this node's data.
	IsProvisional bool
}

func (n *NodeView) isLost() bool { return n.State == NodeDead || n.State == NodeRetired }

func (n *NodeView) isLeaving() bool { return n.Mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED }

func (n *NodeView) acceptsRepairs() bool {
	return (n.State == NodeLive || n.State == NodeStarting) && !n.IsClockUnhealthy && !n.IsDiskFull && !n.isLeaving() && !n.isReserved
}

// IsActive reports whether the node takes part in balancing.
func (n *NodeView) IsActive() bool {
	return n.IsSettled && n.Mode == wire.NodeMode_NODE_MODE_ACTIVE && !n.isReserved
}

// acceptsBalancing reports whether balancing may give the node replicas or leaderships.
func (n *NodeView) acceptsBalancing() bool { return n.IsActive() && !n.IsDiskFull && !n.IsDegraded }

// ShardView is the planner's input for one shard. It shows a pending action as done.
type ShardView struct {
	Descriptor *wire.Descriptor
	// Leader is the last known leader, or the node that is expected to lead.
	Leader keyspace.NodeID
	// Incoming and outgoing are the nodes of a pending membership change, or 0.
	Incoming, Outgoing keyspace.NodeID
	// Destination holds the nodes that the shard is moving to, one replica at a time, or is nil.
	Destination []keyspace.NodeID
	Load        ShardLoad
	// TransientRate is the difference of Load.Rate from the shard's RateAverage.
	TransientRate float64
	// IsReady is set if the leader serves and no action is pending. The planner acts on no other shard.
	IsReady bool
	// WasMoved and WasTransferred are set for Policy.MoveCooldown and Policy.TransferCooldown.
	WasMoved, WasTransferred bool
	// Nodes, BusyFor and IsPresplit follow from shardEntry.
	Nodes      ReplicaSetLoad
	BusyFor    time.Duration
	IsPresplit bool
	// IsCold is set once the shard has had little load and the same span for Policy.MergeDelay.
	IsCold bool
	// These follow from its MoveOperator.
	HasMoveTimedOut, HasLearnerSnapshot, NeedsOtherLeader bool
	StallCause                                            string
	StalledNode                                           keyspace.NodeID
	// RefusedSuccessors and Refusal follow from its Refusals.
	RefusedSuccessors []keyspace.NodeID
	Refusal           string
	// RefusedTargets holds the nodes to which a transfer has failed within Policy.TransferCooldown.
	RefusedTargets []keyspace.NodeID
	// startsCooldown is set by the planner for the action of this pass.
	startsCooldown bool
	// isPaired is set by the planner for a shard that is about to merge.
	isPaired bool
	// members are the shard's nodes once its changes in progress are done. The planner sets them.
	members []*nodeLoad
}

// IsCatalog reports whether this is the catalog's shard.
func (s *ShardView) IsCatalog() bool { return s.Descriptor.ID() == keyspace.CatalogShard }

// Input is everything that a planning pass depends on.
type Input struct {
	Policy Policy
	Nodes  []NodeView
	// Shards is in key order, and may have gaps.
	Shards []ShardView
	// CaughtUpShards holds, for each node that is catching up, the IDs of shards that it could lead already.
	CaughtUpShards map[keyspace.NodeID][]uint64
	// LastInitialShard is the highest shard ID of the bootstrap plan.
	LastInitialShard keyspace.ShardID
	// Boundaries are the keys at which a shard must start, in order.
	Boundaries []keyspace.Key
	// ExpectsLoad is set for a while after a load has ended. The leaderships then stay as they were balanced for it.
	ExpectsLoad bool
	// IsBalancingPaused leaves only drains, repairs, splits for size and at Boundaries, and the rest of the moves in progress.
	IsBalancingPaused bool
}

// Action is one request to a shard's leader, valid for one generation of its descriptor.
type Action struct {
	// Operation is OPERATION_CHANGE_REPLICAS, OPERATION_TRANSFER_LEADER, OPERATION_SPLIT or OPERATION_MERGE.
	Operation  wire.Operation
	Descriptor *wire.Descriptor
	// Add is the node of the new learner or of the new leader. Either node may be 0.
	Add, Remove keyspace.NodeID
	// Destination is set if the action is a step of a move to these nodes.
	Destination []keyspace.NodeID
	// StartsCooldown is set for the first step of a move, unless that fills a node.
	StartsCooldown bool
	// IsOptional is set for a transfer that only balances load.
	IsOptional bool
	// Reason names the rule that planned such a transfer, for the log.
	Reason string
	// EndsCooldown is set for a split that ends a move.
	EndsCooldown bool
	SplitKey     keyspace.Key
	// IsRequested is set for a split that a client asked for.
	IsRequested bool
	// Other is the right shard of a merge. For a split, the executor allocates it.
	Other keyspace.ShardID
}

// nodeLoad is a node's load once the actions planned so far are done.
type nodeLoad struct {
	NodeView
	// shards may also hold shards that this pass has moved away.
	shards                    []*ShardView
	replicaCount, leaderCount int
	leaderRate, transientRate float64
	// totals sums the weights of the node's replicas.
	totals      weights
	storedBytes uint64
	// incomingBytes is the size of the copies in moveCount that the node receives.
	incomingBytes uint64
	// isRecovering is set if the node, or another voter of one of its shards, is catching up.
	isRecovering bool
	// lacksShare is set for a filling node whose size this pass has found below the mean.
	lacksShare bool
	// moveCount counts the Raft snapshots that the node is sending or receiving, or will for a move in progress.
	moveCount int
	// transferCount counts the transfers planned from or to the node.
	transferCount int
}

func (n *nodeLoad) hasSpaceFor(shard *ShardView) bool {
	return n.AvailableBytes == 0 || n.ReservedBytes+n.incomingBytes+shard.Load.SizeBytes < n.AvailableBytes
}

func (n *nodeLoad) hasDataShard() bool {
	return slices.ContainsFunc(n.shards, func(shard *ShardView) bool { return !shard.IsCatalog() })
}

// planner is the state of one pass. Its stages run in order of urgency, and share the projected loads
// and the rate limits. A stage takes a shard by calling emit, which hides it from later stages.
type planner struct {
	Input
	nodesByID map[keyspace.NodeID]*nodeLoad
	// zones holds the nodes that are not retired, in input order.
	zones []*zoneNodes
	// active holds the nodes that take part in balancing, in input order.
	active []*nodeLoad
	// nodeCount excludes nodes that are retired or leaving.
	nodeCount int
	// usableNodeCount is their ZoneCounts.countUsableNodes.
	usableNodeCount int
	replicaCount    int
	// meanRate is the mean leader load of the active nodes.
	meanRate float64
	// moveCount counts the shards that have or are about to get a learner.
	moveCount int
	// peers holds the pairs of nodes that share a shard. It is built on first use.
	peers   map[nodePair]struct{}
	actions []Action
}

type zoneNodes struct {
	name string
	all  []*nodeLoad
	// targets are the nodes that accept repairs.
	targets []*nodeLoad
}

// PlanActions returns the next actions, at most one for each shard. It has no other effect than on the elements of input.
func PlanActions(input Input) []Action {
	p := newPlanner(input)
	p.visitReadyShards(p.drainLeader)
	if !input.IsBalancingPaused {
		p.visitReadyShards(p.splitMovingShard)
	}
	p.planRepairs()
	p.visitReadyShards(p.retryDrain)
	p.visitReadyShards(p.continueMove)
	p.planSplits(p.selectBoundary)
	p.planSplits(p.selectSizeSplitKey)
	if !input.IsBalancingPaused {
		p.visitReadyShards(p.drainReservedNode)
		p.planMerges()
		p.relieveLeaders()
		p.balanceReplicas()
		p.balanceLeaders()
		p.planSplits(p.selectLoadSplitKey)
	}
	for index := range input.Nodes {
		planned := p.nodesByID[input.Nodes[index].ID]
		input.Nodes[index].IsFilling, input.Nodes[index].LacksRepairTarget = planned.IsFilling, planned.LacksRepairTarget
	}
	return p.actions
}

func newPlanner(input Input) *planner {
	p := &planner{Input: input, nodesByID: make(map[keyspace.NodeID]*nodeLoad, len(input.Nodes))}
	zonesByName, zoneSizes := map[string]*zoneNodes{}, ZoneCounts{}
	for _, view := range input.Nodes {
		node := &nodeLoad{NodeView: view}
		p.nodesByID[view.ID] = node
		if view.State == NodeRetired {
			continue
		}
		if !view.isLeaving() {
			p.nodeCount++
			zoneSizes[view.Zone]++
		}
		zone := zonesByName[view.Zone]
		if zone == nil {
			zone = &zoneNodes{name: view.Zone}
			p.zones, zonesByName[view.Zone] = append(p.zones, zone), zone
		}
		zone.all = append(zone.all, node)
	}
	p.usableNodeCount = zoneSizes.CountUsableNodes()
	for index := range p.Shards {
		p.countShard(&p.Shards[index])
	}
	p.reserveCatalogNodes()
	p.reserveSecondNode()
	for _, view := range input.Nodes {
		node := p.nodesByID[view.ID]
		if zone := zonesByName[view.Zone]; node.acceptsRepairs() {
			zone.targets = append(zone.targets, node)
		}
		node.IsFilling = node.IsFilling || !node.hasDataShard() || node.isLost() || node.isLeaving() || node.isReserved
		if node.IsActive() {
			p.active = append(p.active, node)
		}
	}
	for _, node := range p.active {
		p.meanRate += node.leaderRate / float64(len(p.active))
	}
	return p
}

func (p *planner) visitReadyShards(stage func(*ShardView)) {
	for index := range p.Shards {
		if shard := &p.Shards[index]; shard.IsReady {
			stage(shard)
		}
	}
}

func (p *planner) countShard(shard *ShardView) {
	shard.members = nil
	p.setMembers(shard, p.projectMembers(shard))
	p.countMove(shard, shard.members, func(node *nodeLoad) bool {
		replica := shard.Descriptor.FindByNode(node.ID)
		// A learner that cannot make progress uses no bandwidth, and must not hold up other repairs.
		return replica == nil || (replica.Role == wire.Role_ROLE_LEARNER && node.State == NodeLive && shard.IsReady)
	})
	p.addLeaderLoad(shard, 1)
	if !shard.IsCatalog() && slices.ContainsFunc(shard.members, func(node *nodeLoad) bool { return node.IsCatchingUp }) {
		for _, node := range shard.members {
			node.isRecovering = true
		}
	}
}

// addLeaderLoad adds the shard's load to its leader, or subtracts it if sign is -1. Any member may succeed a leader that is leaving.
func (p *planner) addLeaderLoad(shard *ShardView, sign int) {
	if leader := p.getNode(shard.Leader); slices.Contains(shard.members, leader) {
		if !shard.IsCatalog() {
			leader.leaderCount += sign
		}
		leader.leaderRate += float64(sign) * shard.Load.Rate
		leader.transientRate += float64(sign) * shard.TransientRate
		return
	}
	for _, node := range shard.members {
		node.leaderRate += float64(sign) * shard.Load.Rate / float64(len(shard.members))
	}
}

func (p *planner) projectMembers(shard *ShardView) []*nodeLoad {
	members := make([]*nodeLoad, 0, len(shard.Descriptor.Replicas))
	if shard.Destination != nil {
		for _, id := range shard.Destination {
			members = append(members, p.getNode(id))
		}
		return members
	}
	replaced := keyspace.NodeID(findChangingReplica(shard.Descriptor).GetReplacesNodeId())
	for _, replica := range shard.Descriptor.Replicas {
		id := replica.Node()
		if id != replaced && id != shard.Outgoing && replica.Role != wire.Role_ROLE_OUTGOING && replica.Role != wire.Role_ROLE_DEPARTING {
			members = append(members, p.getNode(id))
		}
	}
	if shard.Incoming != 0 {
		members = append(members, p.getNode(shard.Incoming))
	}
	return members
}

// setMembers moves the shard's replica weights to members.
func (p *planner) setMembers(shard *ShardView, members []*nodeLoad) {
	weight := p.computeWeights(shard, shard.members)
	for _, node := range shard.members {
		node.replicaCount--
		node.storedBytes -= shard.Load.SizeBytes
		node.totals.add(weight, -1)
	}
	weight = p.computeWeights(shard, members)
	for _, node := range members {
		node.replicaCount++
		node.storedBytes += shard.Load.SizeBytes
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
func (p *planner) reassign(shard *ShardView, members []*nodeLoad) {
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
func (p *planner) countMove(shard *ShardView, members []*nodeLoad, isReceiving func(*nodeLoad) bool) {
	isMoving := false
	for _, node := range members {
		if isReceiving(node) {
			node.moveCount++
			node.incomingBytes += shard.Load.SizeBytes
			isMoving = true
		}
	}
	if isMoving {
		p.moveCount++
		p.getNode(shard.Leader).moveCount++
	}
}

// getNode treats a node that is missing from the input as silent.
func (p *planner) getNode(id keyspace.NodeID) *nodeLoad {
	node := p.nodesByID[id]
	if node == nil {
		node = &nodeLoad{NodeView: NodeView{ID: id, State: NodeSilent}}
		p.nodesByID[id] = node
	}
	return node
}

func (p *planner) emit(shard *ShardView, planned Action) {
	shard.IsReady, planned.Descriptor, planned.StartsCooldown = false, shard.Descriptor, shard.startsCooldown
	p.actions = append(p.actions, planned)
}

// emitChange drops a change that would reduce the shard's spread over zones.
func (p *planner) emitChange(shard *ShardView, add, remove keyspace.NodeID) {
	if !p.keepsZoneSpread(shard.Descriptor, add, remove) {
		return
	}
	p.emit(shard, Action{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Add: add, Remove: remove, Destination: shard.Destination})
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
