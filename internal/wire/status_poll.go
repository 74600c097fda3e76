package wire

import (
	"fmt"
	"slices"
)

// ListDeclaredIDs returns the nodes that the sender knows to be lost, or that a reserved declaration names. r may be nil.
func (r *NodeReport) ListDeclaredIDs() []uint64 {
	ids := slices.Clone(r.GetLostNodeIds())
	for _, declaration := range r.GetDeclarations() {
		// A named node holds only a notice, which outlasts the declaration.
		if !slices.Contains(declaration.LostNodeIds, r.Node.GetId()) {
			ids = append(ids, declaration.LostNodeIds...)
		}
	}
	return ids
}

// ListDescriptors returns the descriptors of all replicas in a node's answer to an inspection.
func (r *NodeReport) ListDescriptors() []*Descriptor {
	descriptors := slices.Clone(r.Unconfirmed)
	for _, served := range r.Serving {
		descriptors = append(descriptors, served.GetRoute().GetShard())
	}
	return descriptors
}

// HeldDescriptors holds the descriptors of the replicas that each node has, by node ID.
type HeldDescriptors map[uint64][]*Descriptor

// Find returns the descriptor under which member's node holds that member of shard, or nil.
// It is of another shard if the node has yet to apply the split that creates shard. After a merge, that has other replica IDs.
func (h HeldDescriptors) Find(shard *Descriptor, member *Replica) *Descriptor {
	for _, held := range h[member.NodeId] {
		if (held.ShardId == shard.ShardId && held.FindByNode(member.Node()).ID() == member.ID()) || shard.isSplitFrom(held) {
			return held
		}
	}
	return nil
}

func (d *Descriptor) isSplitFrom(parent *Descriptor) bool {
	start := d.Span().Start
	return parent.ShardId != d.ShardId && parent.Generation < d.Generation && parent.Span().Contains(start.Tenant(), start.UserKey())
}

// IsApproved reports whether the declaration's last check has passed. d may be nil.
func (d *Declaration) IsApproved() bool { return len(d.GetApproverIds()) > 0 }

// DescribePendingDeclarations returns the status's warnings about the approved declarations of reports, which may be nil.
func DescribePendingDeclarations(reports []*NodeReport) (warnings []string) {
	for _, report := range reports {
		for _, held := range report.GetDeclarations() {
			if held.IsApproved() && len(held.LostNodeIds) > 0 {
				warnings = append(warnings, fmt.Sprintf("the declaration of nodes %v as lost is pending, and they cannot serve until it ends: start the other "+
					"nodes that are down, or repeat the command while the named nodes are off, or start those and declare the silent node lost", held.LostNodeIds))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(warnings)))
}
