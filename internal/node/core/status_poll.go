package core

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/cluster/controller"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// inspectionTimeout bounds the request for a node's first page, and nextPageTimeout that for each later, larger one.
	inspectionTimeout       = 1500 * time.Millisecond
	nextPageTimeout         = 5 * time.Second
	inspectionRetryInterval = 50 * time.Millisecond
	// A Caller may fail a request with the error of an earlier dial, and only then dial again.
	// inspectionRetryPeriod covers that, and silenceRetryPeriod also an earlier dial that hangs for its 2 s.
	inspectionRetryPeriod = time.Second
	silenceRetryPeriod    = 3 * time.Second
	// storageRetryPeriod is the time for a node that has answered the last round to store a reservation or lost IDs, which takes two syncs.
	storageRetryPeriod = 8 * time.Second
	// statusPollLifetime is how long after its start one poll answers all requests for the status.
	statusPollLifetime = inspectionTimeout
	lossPollInterval   = 5 * time.Millisecond
)

// statusPollCache makes the cost of the status independent of the number of clients.
type statusPollCache struct {
	mutex  sync.Mutex
	latest *cachedStatusPoll

	// The pagers keep the unread pages of this node's own answers.
	inspectionPager agent.InspectionPager
	inventoryPager  wire.ReplicaPager[*wire.ReplicaProgress]
}

type cachedStatusPoll struct {
	expiresAt time.Time
	finished  task.Signal
	// status is written before finished is set.
	status *wire.ClusterStatus
}

// describeProcess is the whole answer to OPERATION_INSPECT_NODE while the store is not open.
func (n *Node) describeProcess() *wire.NodeReport {
	// An approval is released only after its loss is recorded, so this order shows at least one of them.
	declarations := n.directory.GetReservations()
	absent := n.directory.GetAbsentNodes()
	return &wire.NodeReport{
		Node: n.membership.DescribeSelf(), Declarations: declarations, LostNodeIds: absent.GetLostNodeIds(), ReinstatedNodeIds: absent.GetReinstatedNodeIds(),
	}
}

// applyInspection returns once the changes of request are durable.
func (n *Node) applyInspection(ctx context.Context, request *wire.InspectionRequest) (*wire.NodeReport, error) {
	declarations := n.updateReservations(request)
	for n.membership.MergeLosses(request); !n.isInspectionDurable(request); {
		if err := n.config.Runtime.Sleep(ctx, lossPollInterval); err != nil {
			return nil, err
		}
	}
	report := n.describeProcess()
	report.Declarations = declarations
	report.HasReleasedDeclaration = n.directory.HasReleasedDeclaration(cmp.Or(request.WithdrawnId, request.Reservation.GetId()))
	return report, nil
}

// handleInspection executes OPERATION_INSPECT_NODE.
func (c *incarnation) handleInspection(encoded *wire.Request) (*wire.NodeReport, error) {
	request := &wire.InspectionRequest{}
	if err := request.UnmarshalVT(encoded.Value); err != nil {
		return nil, wire.InvalidArgumentf("decoding the inspection: %v", err)
	}
	if err := cmp.Or(checkNodeCount(request.LostNodeIds), checkNodeCount(request.ReinstatedNodeIds), checkNodeCount(request.Reservation.GetLostNodeIds()),
		checkNodeCount(request.Reservation.GetReinstatedNodeIds()), checkNodeCount(request.Reservation.GetApproverIds())); err != nil {
		return nil, err
	}
	runtime := c.node.config.Runtime
	ctx, cancel := runtime.WithTimeout(c.tasks.ctx, inspectionTimeout)
	defer cancel()
	report, err := c.node.applyInspection(ctx, request)
	if err != nil {
		return nil, err
	}
	report.LivePeerIds = c.store.ListLivePeerIDs()
	return report, c.statusPollCache.inspectionPager.AddStoreState(report, c.store, request.Cursor, runtime.Uint64)
}

// fetchInspection joins the pages of one answer. With an error, report has the pages before it, or is nil.
func (n *Node) fetchInspection(ctx context.Context, address string, request *wire.InspectionRequest) (report *wire.NodeReport, err error) {
	request = request.CloneVT()
	for request.Cursor = (&wire.ReplicaCursor{}); request.Cursor != nil; {
		timeout := nextPageTimeout
		if request.Cursor.IsFirst() {
			timeout = inspectionTimeout
		}
		pageCtx, cancel := n.config.Runtime.WithTimeout(ctx, timeout)
		response, err := n.config.Caller.Call(pageCtx, address, &wire.Request{
			Operation: wire.Operation_OPERATION_INSPECT_NODE, Value: wire.Marshal(request), TimeoutMs: uint32(timeout.Milliseconds()),
		})
		cancel()
		if err != nil {
			return report, err
		}
		page := &wire.NodeReport{}
		if err := response.DecodeResult(page); err != nil {
			return report, err
		}
		page.Serving, page.Unconfirmed = append(report.GetServing(), page.Serving...), append(report.GetUnconfirmed(), page.Unconfirmed...)
		report, request.Cursor = page, page.NextCursor
	}
	return report, nil
}

// inspectNode repeats request until retryPeriod has passed. It returns nil if no process answers under node's ID.
func (n *Node) inspectNode(ctx context.Context, node *wire.Node, request *wire.InspectionRequest, retryPeriod time.Duration) *wire.NodeReport {
	runtime := n.config.Runtime
	// A node that has sent some pages is not silent.
	var answer *wire.NodeReport
	for deadline := runtime.Now().Add(retryPeriod); ; {
		report, err := n.fetchInspection(ctx, node.Address, request)
		if report != nil && report.Node.GetId() != node.Id {
			return nil
		}
		answer = cmp.Or(report, answer)
		if err == nil || !runtime.Now().Before(deadline) || runtime.Sleep(ctx, inspectionRetryInterval) != nil {
			return answer
		}
	}
}

// inspectNodeByID makes one attempt, at the address that the router has for id.
func (n *Node) inspectNodeByID(ctx context.Context, id uint64, request *wire.InspectionRequest) *wire.NodeReport {
	address, isKnown := n.router.FindAddress(keyspace.NodeID(id))
	if !isKnown {
		return nil
	}
	return n.inspectNode(ctx, &wire.Node{Id: id, Address: address}, request, 0)
}

// inspectNodes returns the result of inspectNode for each node.
func (n *Node) inspectNodes(ctx context.Context, nodes []*wire.Node, request *wire.InspectionRequest, retryPeriod time.Duration) []*wire.NodeReport {
	reports := make([]*wire.NodeReport, len(nodes))
	task.RunParallel(n.config.Runtime, len(nodes), len(nodes), func(index int) {
		reports[index] = n.inspectNode(ctx, nodes[index], request, retryPeriod)
	})
	return reports
}

func (n *Node) newStatusPoll(nodes []*wire.Node, reports []*wire.NodeReport) *controller.StatusPoll {
	poll := controller.NewStatusPoll(n.ClusterID(), nodes, reports, n.config.Runtime.Now())
	poll.AddDirectory(n.router.Directory())
	return poll
}

// getPolledStatus executes OPERATION_SURVEY_STATUS.
func (c *incarnation) getPolledStatus(*wire.Request) (*wire.ClusterStatus, error) {
	cache, runtime := &c.statusPollCache, c.node.config.Runtime
	cache.mutex.Lock()
	isDue := cache.latest == nil || runtime.Now().After(cache.latest.expiresAt)
	if isDue {
		cache.latest = &cachedStatusPoll{expiresAt: runtime.Now().Add(statusPollLifetime), finished: runtime.NewSignal()}
	}
	poll := cache.latest
	cache.mutex.Unlock()
	if isDue {
		nodes := c.node.router.ListNodes()
		poll.status = c.node.newStatusPoll(nodes, c.node.inspectNodes(c.tasks.ctx, nodes, &wire.InspectionRequest{}, inspectionRetryPeriod)).GetStatus()
		poll.finished.Set()
	}
	if err := poll.finished.Wait(c.tasks.ctx); err != nil {
		return nil, err
	}
	return poll.status, nil
}
