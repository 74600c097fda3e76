package core

// A declaration is pending while one of its approvers is silent, since that one may have recorded the loss. Another declaration can
// cancel it, if all active nodes answer or are named: it raises the named nodes' wire.LossRanks, which voids that record. The nodes
// that answer show that they lack the record, and ignore it while they hold the second declaration.

import (
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// rankLosses derives the declaration's result from the first round. It reinstates the pending IDs if all active nodes answer or are named.
func (d *declaration) rankLosses() {
	recorded, approved := wire.RankLosses(d.reports...), wire.LossRanks{}
	for _, report := range d.reports {
		approved.Merge(wire.RankLosses(slices.DeleteFunc(slices.Clone(report.GetDeclarations()), func(held *wire.Declaration) bool { return !held.IsApproved() })...))
	}
	d.pendingIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(approved)), func(id uint64) bool {
		return recorded.IsLost(id) || slices.Contains(d.LostNodeIds, id)
	})
	d.isReinstating = len(d.pendingIDs) > 0 && d.findSilentNode() == nil
	result := wire.LossRanks{}
	for _, id := range d.LostNodeIds {
		result[id] = max(recorded[id], approved[id])
		result.MarkLost(id)
	}
	for _, id := range d.pendingIDs {
		if d.isReinstating {
			result[id] = max(recorded[id], approved[id])
			result.Reinstate(id)
		}
	}
	d.LostNodeIds, d.ReinstatedNodeIds = result.Encode()
}

// cancelPendingDeclarations runs a declaration that names no node, which succeeds if all active nodes answer.
// So a declaration does not wait for an approver that has left the cluster, and that no command could name.
func (n *Node) cancelPendingDeclarations(ctx context.Context) {
	d := n.beginDeclaration(ctx, nil)
	defer d.end()
	if d.isReinstating && d.reserve(ctx, func() error { return nil }) == nil {
		d.announce(ctx)
	}
}

// findSilentNode returns an active node that is not named and has not answered, or nil.
func (d *declaration) findSilentNode() *wire.Node {
	for _, node := range d.node.membership.ListActiveNodes() {
		if !slices.Contains(d.LostNodeIds, node.Id) && !d.hasAnswered(node.Id) {
			return node
		}
	}
	return nil
}

// removeSupersededIDs edits the other declarations in the reports, so that the checks count the nodes that this one reinstates.
func (d *declaration) removeSupersededIDs() {
	result := wire.RankLosses(d)
	for _, report := range d.reports {
		for _, other := range report.GetDeclarations() {
			ranks := wire.RankLosses(other)
			other.LostNodeIds = slices.DeleteFunc(other.LostNodeIds, func(id uint64) bool { return ranks[id] < result[id] })
		}
	}
}

// checkReinstatements requires that the second round confirms the conditions of rankLosses.
func (d *declaration) checkReinstatements() error {
	if !d.isReinstating {
		return nil
	}
	if node := d.findSilentNode(); node != nil {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d has stopped answering", node.Id)
	}
	for _, report := range d.reports {
		for _, id := range report.ListDeclaredIDs() {
			if slices.Contains(d.pendingIDs, id) {
				return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d is being declared lost by another command", id)
			}
		}
	}
	return nil
}

// explainRefusal adds the remedy to err, if a node that answers has not counted because another one is silent.
func (d *declaration) explainRefusal(err error) error {
	index, silent := slices.IndexFunc(d.pendingIDs, d.hasAnswered), d.findSilentNode()
	if index < 0 || silent == nil || wire.CodeOf(err) != wire.Code_CODE_CONDITION_FAILED {
		return err
	}
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%s; the pending declaration of node %d can be canceled only if node %d answers or is named too",
		wire.ErrorResponse(err).Message, d.pendingIDs[index], silent.Id)
}
