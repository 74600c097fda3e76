package diagnosis

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxSurveyCount bounds the rankings and lists for which a node is asking the others. A monitor token can start those.
	maxSurveyCount = 8
	// nameTimeout bounds the wait for the tenants' names, without which the result is still useful.
	nameTimeout = 2 * time.Second
)

// Cluster is a node's access to all nodes, itself included.
type Cluster interface {
	ListNodes() []*wire.Node
	// DoOnNode returns by the deadline of ctx.
	DoOnNode(ctx context.Context, node keyspace.NodeID, request *wire.Request) *wire.Response
	// FindTenantName returns "" if the tenant is deleted, or the catalog does not answer.
	FindTenantName(ctx context.Context, id keyspace.TenantID) string
}

// Service executes OPERATION_DIAGNOSE. It needs no catalog, and is safe for concurrent use.
type Service struct {
	slowLog   *SlowLog
	sampler   *Sampler
	logLevel  *slog.LevelVar
	getNodeID func() uint64
	surveys   *semaphore.Weighted
}

// NewService takes the variable that the node's logger reads.
func NewService(logLevel *slog.LevelVar, slowThreshold time.Duration, getNodeID func() uint64) *Service {
	return &Service{
		slowLog: newSlowLog(slowThreshold, getNodeID), sampler: &Sampler{}, logLevel: logLevel, getNodeID: getNodeID, surveys: semaphore.NewWeighted(maxSurveyCount),
	}
}

// GetSlowLog returns nil if s is nil.
func (s *Service) GetSlowLog() *SlowLog {
	if s == nil {
		return nil
	}
	return s.slowLog
}

// GetSampler returns nil if s is nil.
func (s *Service) GetSampler() *Sampler {
	if s == nil {
		return nil
	}
	return s.sampler
}

// Execute answers a valid request. ctx has a deadline.
func (s *Service) Execute(ctx context.Context, cluster Cluster, request *wire.DiagnosisRequest) (*wire.DiagnosisResponse, error) {
	if request.IsLocal {
		return s.executeLocally(ctx, request)
	}
	if request.GetGetTop() != nil || request.GetListSlowRequests() != nil {
		if !s.surveys.TryAcquire(1) {
			return nil, wire.Errorf(wire.Code_CODE_OVERLOADED, "the node is at its limit of %d concurrent rankings and lists of slow requests", maxSurveyCount)
		}
		defer s.surveys.Release(1)
	}
	selectedID, nodes := request.NodeId, cluster.ListNodes()
	if request.GetTakeProfile() != nil {
		selectedID = cmp.Or(selectedID, s.getNodeID())
	}
	if selectedID != 0 {
		if nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *wire.Node) bool { return node.Id != selectedID }); len(nodes) == 0 {
			return nil, wire.InvalidArgumentf("no node has ID %d; 'driftproof cluster status' lists the IDs", selectedID)
		}
	}
	result, err := surveyNodes(ctx, cluster, nodes, request)
	if err == nil {
		addTenantNames(ctx, cluster, result)
	}
	return result, err
}

func (s *Service) executeLocally(ctx context.Context, request *wire.DiagnosisRequest) (*wire.DiagnosisResponse, error) {
	switch operation := request.Operation.(type) {
	case *wire.DiagnosisRequest_GetTop:
		return s.sampler.rankRequests(ctx, operation.GetTop)
	case *wire.DiagnosisRequest_ListSlowRequests:
		return &wire.DiagnosisResponse{SlowRequests: s.slowLog.listEntries(operation.ListSlowRequests)}, nil
	case *wire.DiagnosisRequest_TakeProfile:
		profile, err := takeProfile(ctx, operation.TakeProfile)
		return &wire.DiagnosisResponse{Profile: profile}, err
	}
	if level := request.GetSetLogging().GetLevel(); level != "" {
		if err := s.logLevel.UnmarshalText([]byte(level)); err != nil {
			return nil, wire.InvalidArgumentf("level: %v", err)
		}
	}
	if threshold := request.GetSetLogging().GetSlowThresholdNs(); threshold != 0 {
		s.slowLog.threshold.Store(threshold)
	}
	logging := &wire.Logging{NodeId: s.getNodeID(), Level: strings.ToLower(s.logLevel.Level().String()), SlowThresholdNs: s.slowLog.threshold.Load()}
	return &wire.DiagnosisResponse{Logging: []*wire.Logging{logging}}, nil
}

// withHalfOfSlack ends after duration and half of the time that ctx has beyond it, so that a silent node leaves time for the response.
func withHalfOfSlack(ctx context.Context, duration time.Duration) (context.Context, context.CancelFunc) {
	deadline, _ := ctx.Deadline()
	return context.WithTimeout(ctx, duration+(time.Until(deadline)-duration)/2)
}

// surveyNodes merges each answer as it arrives. It fails only if no node answers.
func surveyNodes(ctx context.Context, cluster Cluster, nodes []*wire.Node, request *wire.DiagnosisRequest) (*wire.DiagnosisResponse, error) {
	ctx, cancel := withHalfOfSlack(ctx, request.GetSamplingDuration())
	defer cancel()
	encoded := wire.Marshal(&wire.DiagnosisRequest{IsLocal: true, Operation: request.Operation})
	var mutex sync.Mutex
	var lastError error
	result, totals := &wire.DiagnosisResponse{}, newRanking()
	task.RunParallel(task.System{}, len(nodes), len(nodes), func(index int) {
		node, answer := nodes[index], &wire.DiagnosisResponse{}
		response := cluster.DoOnNode(ctx, keyspace.NodeID(node.Id), &wire.Request{Operation: wire.Operation_OPERATION_DIAGNOSE, Value: encoded})
		mutex.Lock()
		defer mutex.Unlock()
		if err := response.DecodeResult(answer); err != nil {
			if wire.CodeOf(lastError) != wire.Code_CODE_OUTCOME_UNKNOWN { // Any other code says that no node has applied a change.
				lastError = wire.Errorf(wire.CodeOf(err), "node %d: %s", node.Id, wire.ErrorResponse(err).Message)
			}
			result.FailedNodes = append(result.FailedNodes, &wire.FailedNode{Id: node.Id, Address: node.Address, Error: err.Error()})
			return
		}
		result.NodeCount++
		result.Profile, result.Logging = answer.Profile, append(result.Logging, answer.Logging...)
		result.SlowRequests = append(result.SlowRequests, answer.SlowRequests...)
		slices.SortStableFunc(result.SlowRequests, func(a, b *wire.SlowRequest) int { return cmp.Compare(b.UnixMs, a.UnixMs) })
		result.SlowRequests = result.SlowRequests[:min(len(result.SlowRequests), int(request.GetListSlowRequests().GetLimit()))]
		addRates(&totals.total, answer.TopTotal)
		for _, row := range answer.TopRows {
			totals.addRow(row)
		}
	})
	if result.NodeCount == 0 && lastError != nil {
		return nil, lastError
	}
	if top := request.GetGetTop(); top != nil {
		result.TopRows, result.TopTotal = totals.listHighest(top.Sort, int(top.Limit)), &totals.total
	}
	slices.SortFunc(result.FailedNodes, func(a, b *wire.FailedNode) int { return cmp.Compare(a.Id, b.Id) })
	slices.SortFunc(result.Logging, func(a, b *wire.Logging) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return result, nil
}

func addTenantNames(ctx context.Context, cluster Cluster, result *wire.DiagnosisResponse) {
	ctx, cancelSlack := withHalfOfSlack(ctx, 0)
	defer cancelSlack()
	ctx, cancel := context.WithTimeout(ctx, nameTimeout)
	defer cancel()
	namesByID := map[uint64][]*string{}
	for _, row := range result.TopRows {
		namesByID[row.TenantId] = append(namesByID[row.TenantId], &row.Tenant)
	}
	for _, entry := range result.SlowRequests {
		if entry.Tenant == "" {
			namesByID[entry.TenantId] = append(namesByID[entry.TenantId], &entry.Tenant)
		}
	}
	delete(namesByID, uint64(keyspace.CatalogTenant))
	var lookups sync.WaitGroup
	for id, names := range namesByID {
		lookups.Go(func() {
			found := cluster.FindTenantName(ctx, keyspace.TenantID(id))
			for _, name := range names {
				*name = found
			}
		})
	}
	lookups.Wait()
}

func sleep(ctx context.Context, duration time.Duration) error {
	return task.System{}.Sleep(ctx, duration)
}
