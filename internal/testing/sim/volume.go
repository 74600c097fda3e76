package sim

import (
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// volume is a node's disk while it is not mounted.
type volume struct {
	disk *fileSystem
	id   keyspace.NodeID
}

// UnmountVolume is CutPower, after which the node has an empty data directory until MountVolume.
func (n *Node) UnmountVolume() {
	n.CutPower(1)
	n.cluster.Logf("%s will boot without its volume", n)
	n.unmounted = &volume{disk: n.disk, id: n.id}
	n.WipeDisk()
}

// MountVolume is CutPower, after which the volume hides the data directory that the node has used since UnmountVolume.
func (n *Node) MountVolume() {
	n.CutPower(1)
	n.cluster.Logf("%s will boot with the volume of ID %d", n, n.unmounted.id)
	n.lostID = 0
	if n.id != n.unmounted.id {
		n.cluster.counts["return of a displaced node"]++
		n.lostID = n.id
	}
	n.remountedID = n.unmounted.id
	n.disk, n.id, n.unmounted = n.unmounted.disk, n.unmounted.id, nil
}

// isListed reports whether the newest descriptor that any node has had of some shard lists id.
func (c *Cluster) isListed(id keyspace.NodeID) bool {
	descriptors := slices.Collect(maps.Values(c.monitor.newest))
	for _, node := range c.Nodes {
		for _, replica := range node.ListReplicas() {
			descriptors = append(descriptors, replica.Route.Shard)
		}
	}
	return slices.ContainsFunc(descriptors, func(descriptor *wire.Descriptor) bool {
		return descriptor.FindByNode(id) != nil && !slices.ContainsFunc(descriptors, func(other *wire.Descriptor) bool {
			return other.Generation > descriptor.Generation && other.Span().Overlaps(descriptor.Span())
		})
	})
}

func (c *Cluster) hasUnmountedVolume() bool {
	return slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.unmounted != nil })
}

// bootWithoutVolumes boots one or two nodes without their volumes, and later with them.
func (s *swarm) bootWithoutVolumes() {
	if !s.isRepaired() {
		return
	}
	nodes := s.drawNodes()
	// Mounting a volume loses the directory that it hides. Only one of those may hold replicas.
	for _, node := range nodes[1:] {
		node.DropsSnapshot = func(*wire.Descriptor) bool { return true }
	}
	s.crashNodes(nodes, (*Node).UnmountVolume)
	for _, node := range nodes {
		// This may outlast the other faults, because a join at a used address takes several seconds.
		s.Sleep(s.drawDuration(0, 2*maxFaultDuration))
		node.MountVolume()
		node.DropsSnapshot = nil
		node.Start()
	}
}
