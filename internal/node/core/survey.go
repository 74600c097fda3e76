package core

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/controller"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/membership"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// inspectionTimeout is the silence after which a survey counts a node as down.
	inspectionTimeout = 1500 * time.Millisecond
	// surveyLifetime is how long after its start one survey answers all requests for the status.
	surveyLifetime   = inspectionTimeout
	lossPollInterval = 5 * time.Millisecond
	// The pause between two attempts to declare a former ID lost doubles from the first to the second.
	minDeclarationInterval = 100 * time.Millisecond
	maxDeclarationInterval = 5 * time.Second
)

// surveyCache makes the cost of the status independent of the number of clients.
type surveyCache struct {
	mutex  sync.Mutex
	latest *statusSurvey
}

type statusSurvey struct {
	expiresAt time.Time
	finished  task.Signal
	// status is written before finished is set.
	status *wire.ClusterStatus
}

func decodeLostNodes(request *wire.Request) ([]uint64, error) {
	absent := &wire.AbsentNodes{}
	if err := absent.UnmarshalVT(request.Value); err != nil {
		return nil, wire.InvalidArgumentf("decoding the node IDs: %v", err)
	}
	if len(absent.LostNodeIds) > membership.MaxNodeCount {
		return nil, wire.InvalidArgumentf("the request has %d node IDs; the limit is %d", len(absent.LostNodeIds), membership.MaxNodeCount)
	}
	return absent.LostNodeIds, nil
}

// describeProcess is the whole answer to OPERATION_INSPECT_NODE while the store is not open.
func (n *Node) describeProcess() *wire.NodeReport {
	return &wire.NodeReport{Node: n.member.DescribeSelf(), LostNodeIds: n.directory.GetAbsentNodes().GetLostNodeIds()}
}

// removeLost returns those of ids that this node has not durably recorded as lost.
func (n *Node) removeLost(ids []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return n.member.IsLost(keyspace.NodeID(id)) })
}

// handleInspection executes OPERATION_INSPECT_NODE.
func (c *incarnation) handleInspection(request *wire.Request) (*wire.NodeReport, error) {
	ids, err := decodeLostNodes(request)
	if err != nil {
		return nil, err
	}
	runtime := c.node.config.Runtime
	ctx, cancel := runtime.WithTimeout(c.tasks.ctx, inspectionTimeout)
	defer cancel()
	for c.node.member.AddLostNodes(ids); len(c.node.removeLost(ids)) > 0; {
		if err := runtime.Sleep(ctx, lossPollInterval); err != nil {
			return nil, err
		}
	}
	report := c.node.describeProcess()
	controller.AddStoreState(report, c.store)
	return report, nil
}

// inspectNodes makes each node record lostIDs, and returns its answer, or nil if no process answers under its ID.
func (n *Node) inspectNodes(ctx context.Context, nodes []*wire.Node, lostIDs []uint64) []*wire.NodeReport {
	config := &n.config
	ctx, cancel := config.Runtime.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	value, reports := wire.EncodeResult(&wire.AbsentNodes{LostNodeIds: lostIDs}, nil).Value, make([]*wire.NodeReport, len(nodes))
	task.RunParallel(config.Runtime, len(nodes), len(nodes), func(index int) {
		id, report := nodes[index].Id, &wire.NodeReport{}
		response, err := config.Caller.Call(ctx, nodes[index].Address, &wire.Request{
			Operation: wire.Operation_OPERATION_INSPECT_NODE, Value: value, TimeoutMs: uint32(inspectionTimeout.Milliseconds()),
		})
		if err == nil && report.UnmarshalVT(response.Value) == nil && report.Node.GetId() == id {
			reports[index] = report
		}
	})
	return reports
}

func (n *Node) takeSurvey(ctx context.Context) *controller.Survey {
	nodes := n.router.ListNodes()
	return controller.NewSurvey(n.ClusterID(), nodes, n.inspectNodes(ctx, nodes, nil), n.config.Runtime.Now())
}

// getSurveyStatus executes OPERATION_SURVEY_STATUS.
func (c *incarnation) getSurveyStatus() (*wire.ClusterStatus, error) {
	cache, runtime := &c.surveyCache, c.node.config.Runtime
	cache.mutex.Lock()
	isDue := cache.latest == nil || runtime.Now().After(cache.latest.expiresAt)
	if isDue {
		cache.latest = &statusSurvey{expiresAt: runtime.Now().Add(surveyLifetime), finished: runtime.NewSignal()}
	}
	survey := cache.latest
	cache.mutex.Unlock()
	if isDue {
		survey.status = c.node.takeSurvey(c.tasks.ctx).GetStatus()
		survey.finished.Set()
	}
	if err := survey.finished.Wait(c.tasks.ctx); err != nil {
		return nil, err
	}
	return survey.status, nil
}

// handleDeclaration executes OPERATION_DECLARE_LOST.
func (c *incarnation) handleDeclaration(request *wire.Request) (*wire.Directory, error) {
	ids, err := decodeLostNodes(request)
	if err != nil {
		return nil, err
	}
	if len(ids) == 0 {
		return nil, wire.InvalidArgumentf("the request has no node ID")
	}
	unconfirmed, err := c.node.declareLost(c.tasks.ctx, ids, "an operator's command")
	return &wire.Directory{Nodes: unconfirmed}, err
}

// declareLost makes every node record ids as lost, unless a survey shows that one of them may still be needed.
func (n *Node) declareLost(ctx context.Context, ids []uint64, cause string) (unconfirmed []*wire.Node, err error) {
	if err := n.takeSurvey(ctx).CheckLoss(n.removeLost(ids)); err != nil {
		return nil, err
	}
	if ctx.Err() != nil { // A survey that was cut short takes nodes for silent.
		return nil, n.describeUnavailable()
	}
	return n.announceLost(ctx, ids, cause), nil
}

// announceLost makes every node record ids as lost.
func (n *Node) announceLost(ctx context.Context, ids []uint64, cause string) (unconfirmed []*wire.Node) {
	n.config.Logger.Warn("declaring nodes lost", "lost_node_ids", ids, "cause", cause)
	n.member.AddLostNodes(ids)
	nodes := slices.DeleteFunc(n.member.ListActiveNodes(), func(node *wire.Node) bool { return slices.Contains(ids, node.Id) })
	for index, report := range n.inspectNodes(ctx, nodes, ids) {
		if slices.ContainsFunc(ids, func(id uint64) bool { return !slices.Contains(report.GetLostNodeIds(), id) }) {
			unconfirmed = append(unconfirmed, nodes[index])
		}
	}
	return unconfirmed
}

// declareFormerIDsLost returns once each quarantined ID is lost or its data deleted, or when ctx is done. The declaration is checked
// like an operator's: this node may have started on an old copy while the current disk, which a shard may need, still exists.
func (n *Node) declareFormerIDsLost(ctx context.Context) error {
	for interval := minDeclarationInterval; ; interval = min(2*interval, maxDeclarationInterval) {
		pendingCount := 0
		for _, id := range n.removeLost(n.directory.Identity().QuarantinedNodeIds) {
			if _, err := n.declareLost(ctx, []uint64{id}, "this node has quarantined its data"); err != nil {
				n.config.Logger.Info("keeping a former node ID for now", "error", err)
				pendingCount++
			}
		}
		if pendingCount == 0 {
			return nil
		}
		if err := n.config.Runtime.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
