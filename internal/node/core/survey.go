package core

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/controller"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// inspectionTimeout is the silence after which a survey counts a node as down.
	inspectionTimeout = 1500 * time.Millisecond
	// surveyLifetime is how long after its start one survey answers all requests for the status.
	surveyLifetime   = inspectionTimeout
	lossPollInterval = 5 * time.Millisecond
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

// describeProcess is the whole answer to OPERATION_INSPECT_NODE while the store is not open.
func (n *Node) describeProcess() *wire.NodeReport {
	return &wire.NodeReport{Node: n.member.DescribeSelf(), LostNodeIds: n.directory.GetAbsentNodes().GetLostNodeIds()}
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
	for c.node.member.AddLostNodes(ids); len(c.node.excludeLostIDs(ids)) > 0; {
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
	value, reports := wire.Marshal(&wire.AbsentNodes{LostNodeIds: lostIDs}), make([]*wire.NodeReport, len(nodes))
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
func (c *incarnation) getSurveyStatus(*wire.Request) (*wire.ClusterStatus, error) {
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
