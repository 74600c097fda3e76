package controller

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/status"
	"github.com/driftproof/driftproof/internal/wire"
)

// StatusPoll is the cluster as one node has found it by asking every other one. It needs no catalog.
type StatusPoll struct {
	cluster *cluster
	takenAt time.Time
	// warnings describes the pending declarations.
	warnings []string
}

// NewStatusPoll takes the address book, and for each of its nodes the answer or nil.
func NewStatusPoll(clusterID string, nodes []*wire.Node, reports []*wire.NodeReport, now time.Time) *StatusPoll {
	stored, isLost := storedState{clusterID: clusterID}, map[uint64]bool{}
	loss := &lossState{held: wire.HeldDescriptors{}, isDeclared: map[uint64]bool{}}
	for _, report := range reports {
		for _, id := range report.GetLostNodeIds() {
			isLost[id] = true
		}
		for _, id := range report.ListDeclaredIDs() {
			loss.isDeclared[id] = true
		}
	}
	for _, node := range nodes {
		stored.nodes = append(stored.nodes, &wire.NodeRecord{Node: node, Retired: isLost[node.Id], Lost: isLost[node.Id]})
	}
	c := newCluster(Config{}, stored, now)
	for index, report := range reports {
		if report != nil {
			c.recordReport(c.nodesByID[keyspace.NodeID(nodes[index].Id)], report, now)
			for _, descriptor := range report.Unconfirmed {
				c.mergeDescriptor(descriptor, now)
			}
			loss.held[nodes[index].Id] = report.ListDescriptors()
		}
	}
	loss.hasGaps, c.lossState = c.shards.countGaps() > 0, loss
	return &StatusPoll{cluster: c, takenAt: now, warnings: wire.DescribePendingDeclarations(reports)}
}

// AddDirectory adds the descriptors that are newer than those of the nodes that have answered.
func (s *StatusPoll) AddDirectory(directory *wire.Directory) {
	for _, route := range directory.GetRoutes() {
		s.cluster.mergeDescriptor(route.Shard, s.takenAt)
	}
}

// lossState is what a poll knows in addition to a controller.
type lossState struct {
	held wire.HeldDescriptors
	// isDeclared holds the nodes that are lost, or that a reserved declaration names.
	isDeclared map[uint64]bool
	// hasGaps is set if no node that has answered holds some key.
	hasGaps bool
}

// canCount reports whether member, on a live node, counts toward the majority of shard. e is nil in a controller.
func (e *lossState) canCount(shard *wire.Descriptor, member *wire.Replica) bool {
	return e == nil || (!e.isDeclared[member.NodeId] && e.held.Find(shard, member) != nil)
}

// GetStatus returns nil unless the catalog is unavailable and some shard waits after a restart or a declaration is pending.
func (s *StatusPoll) GetStatus() *wire.ClusterStatus {
	c := s.cluster
	result := c.getStatus(s.takenAt)
	if shard := c.shardsByID[keyspace.CatalogShard]; len(result.RecoveryWaits)+len(s.warnings) == 0 || (shard != nil && c.isServing(shard, s.takenAt)) {
		return nil
	}
	result.CatalogUnavailable, result.Health = true, &wire.ClusterHealth{
		Warnings:          append([]string{"the catalog is unavailable: this status holds only the nodes and shards, as one node has found them"}, s.warnings...),
		UnavailableShards: result.Health.UnavailableShards,
	}
	status.AssessHealth(result)
	return result
}

// CheckLoss returns an error unless each of ids is lost already, or is silent and is not needed for any shard's majority.
func (s *StatusPoll) CheckLoss(ids []uint64) error {
	findBlocker := s.cluster.newLossCheck(s.takenAt)
	for _, id := range slices.Sorted(slices.Values(ids)) {
		entry := s.cluster.nodesByID[keyspace.NodeID(id)]
		if entry == nil && s.cluster.replicaCounts[keyspace.NodeID(id)] == 0 {
			return wire.InvalidArgumentf("no node has ID %d", id)
		}
		if blocker := findBlocker(keyspace.NodeID(id)); blocker != "" && (entry == nil || !entry.isLost) {
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d cannot be declared lost, because %s", id, blocker)
		}
	}
	return nil
}
