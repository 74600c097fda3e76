package core

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/wire"
)

// The interval between two attempts to declare a former ID lost doubles within these limits.
const minDeclarationInterval, maxDeclarationInterval = 100 * time.Millisecond, 5 * time.Second

func checkNodeCount(ids []uint64) error {
	if len(ids) > membership.MaxNodeCount {
		return wire.InvalidArgumentf("the request has %d node IDs; the limit is %d", len(ids), membership.MaxNodeCount)
	}
	return nil
}

// excludeLostIDs returns those of ids that this node has not durably recorded as lost.
func (n *Node) excludeLostIDs(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return n.membership.IsLost(keyspace.NodeID(id)) })
}

// handleDeclaration executes OPERATION_DECLARE_LOST.
func (c *incarnation) handleDeclaration(request *wire.Request) (*wire.Directory, error) {
	absent := &wire.AbsentNodes{}
	if err := absent.UnmarshalVT(request.Value); err != nil {
		return nil, wire.InvalidArgumentf("decoding the node IDs: %v", err)
	}
	ids := absent.LostNodeIds
	if err := checkNodeCount(ids); err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, wire.InvalidArgumentf("the request has no node ID")
	}
	unconfirmed, err := c.node.declareLost(c.tasks.ctx, ids, "an operator's command")
	return &wire.Directory{Nodes: unconfirmed}, err
}

// declareLost makes every node record ids as lost, unless a poll shows that one of them may still be needed.
func (n *Node) declareLost(ctx context.Context, ids []uint64, cause string) (unconfirmed []*wire.Node, err error) {
	d := n.beginDeclaration(ctx, ids)
	defer d.end()
	checkLoss := func() error { return n.newStatusPoll(d.nodes, d.reports).CheckLoss(n.excludeLostIDs(ids)) }
	if err := checkLoss(); err != nil {
		return nil, d.explainRefusal(err)
	}
	if err := d.reserve(ctx, checkLoss); err != nil {
		return nil, err
	}
	return d.announceLost(ctx, cause), nil
}

func (d *declaration) announceLost(ctx context.Context, cause string) (unconfirmed []*wire.Node) {
	d.node.config.Logger.Warn("declaring nodes lost", "lost_node_ids", d.LostNodeIds, "cause", cause)
	return d.announce(ctx)
}

// announce makes every node record the declaration.
func (d *declaration) announce(ctx context.Context) (unconfirmed []*wire.Node) {
	n, ids := d.node, d.LostNodeIds
	nodes := slices.DeleteFunc(n.membership.ListActiveNodes(), func(node *wire.Node) bool { return slices.Contains(ids, node.Id) })
	reports := make([]*wire.NodeReport, len(nodes))
	task.RunParallel(n.config.Runtime, len(nodes), len(nodes), func(index int) {
		retryPeriod := inspectionRetryPeriod
		if d.hasAnswered(nodes[index].Id) {
			retryPeriod = storageRetryPeriod
		}
		reports[index] = n.inspectNode(ctx, nodes[index], &wire.InspectionRequest{LostNodeIds: ids, ReinstatedNodeIds: d.ReinstatedNodeIds}, retryPeriod)
	})
	for index, report := range reports {
		if !containsAll(report.GetLostNodeIds(), ids) {
			unconfirmed = append(unconfirmed, nodes[index])
		}
	}
	return unconfirmed
}

// declareFormerIDsLost returns once each quarantined ID is lost or its data deleted, or when ctx is done. The declaration is checked
// like an operator's: this node may have started on an old copy while the current disk, which a shard may need, still exists.
func (n *Node) declareFormerIDsLost(ctx context.Context) error {
	for backoff := task.NewBackoff(minDeclarationInterval, maxDeclarationInterval); ; backoff.Double() {
		pendingCount := 0
		for _, id := range n.excludeLostIDs(n.directory.Identity().QuarantinedNodeIds) {
			err := n.membership.CheckOwnAddress(ctx, id)
			if err == nil {
				_, err = n.declareLost(ctx, []uint64{id}, "this node has quarantined its data")
			}
			if err != nil {
				n.config.Logger.Info("keeping a former node ID for now", "error", err)
				pendingCount++
			}
		}
		if pendingCount == 0 {
			return nil
		}
		if err := n.config.Runtime.Sleep(ctx, backoff.Get()); err != nil {
			return err
		}
	}
}
