package kvclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// fakeShard has its own clock, a counter, so that tests can put shards far apart in time.
type fakeShard struct {
	route            *wire.Route
	clock, watermark uint64
	fences           map[uint64]uint64
}

func (s *fakeShard) issueTimestamp(after uint64) uint64 {
	s.clock = max(s.clock, after) + 1
	return s.clock
}

type fakeTenant struct {
	*wire.Tenant
	deletedAt uint64
}

// fakeCluster is a router.Caller that models the shard protocol and the catalog on one node.
type fakeCluster struct {
	mutex sync.Mutex
	// shards[0] is the catalog.
	shards  []*fakeShard
	tenants []*fakeTenant
	// versions holds each keyspace.Key's versions, newest first.
	versions map[string][]*wire.Item
	requests []*wire.Request
	// intercept may answer a request in place of the model.
	intercept func(*wire.Request) *wire.Response
}

func newFakeCluster() *fakeCluster {
	cluster := &fakeCluster{versions: map[string][]*wire.Item{}}
	catalog := keyspace.TenantSpan(keyspace.CatalogTenant)
	cluster.addShard(catalog, 1)
	cluster.addShard(keyspace.Span{Start: catalog.End}, 1)
	return cluster
}

func (c *fakeCluster) addShard(span keyspace.Span, generation uint64) *fakeShard {
	shard := &fakeShard{clock: 100, fences: map[uint64]uint64{}, route: &wire.Route{LeaderNodeId: 1, Shard: &wire.Descriptor{
		ShardId: uint64(len(c.shards) + 1), Generation: generation, StartKey: span.Start, EndKey: span.End,
		Replicas: []*wire.Replica{{NodeId: 1}},
	}}}
	c.shards = append(c.shards, shard)
	return shard
}

func (c *fakeCluster) findShard(tenant keyspace.TenantID, key string) *fakeShard {
	return c.shards[slices.IndexFunc(c.shards, func(shard *fakeShard) bool { return shard.route.Shard.Span().Contains(tenant, []byte(key)) })]
}

// splitShard returns the right half.
func (c *fakeCluster) splitShard(tenant keyspace.TenantID, key string) *fakeShard {
	left := c.findShard(tenant, key)
	left.route = left.route.CloneVT()
	shard := left.route.Shard
	shard.Generation++
	right := c.addShard(keyspace.Span{Start: keyspace.MakeKey(tenant, []byte(key)), End: shard.EndKey}, shard.Generation)
	right.clock, shard.EndKey = left.clock, right.route.Shard.StartKey
	return right
}

func (c *fakeCluster) fenceTenant(id keyspace.TenantID) (highest uint64) {
	for _, shard := range c.shards[1:] {
		shard.fences[uint64(id)] = shard.issueTimestamp(0)
		highest = max(highest, shard.clock)
	}
	return highest
}

// newSession returns a session of a new process, whose caches are empty.
func (c *fakeCluster) newSession() *Session {
	return New(router.New(router.Config{Caller: c, Runtime: task.System{}, Seeds: []string{"node"}}), task.System{}).NewSession(0)
}

// takeOperations returns the operations since the last call, without directory requests.
func (c *fakeCluster) takeOperations() (operations []wire.Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.requests {
		operations = append(operations, request.Operation)
	}
	c.requests = nil
	return operations
}

func (c *fakeCluster) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Operation == wire.Operation_OPERATION_DIRECTORY {
		directory := &wire.Directory{Nodes: []*wire.Node{{Id: 1, Address: "node"}}}
		for _, shard := range c.shards {
			directory.Routes = append(directory.Routes, shard.route)
		}
		payload, err := directory.MarshalVT()
		return &wire.Response{Value: payload}, err
	}
	request = request.CloneVT()
	c.requests = append(c.requests, request)
	if c.intercept != nil {
		if response := c.intercept(request); response != nil {
			return response, nil
		}
	}
	shard := c.findShard(keyspace.TenantID(request.TenantId), string(request.Key))
	switch request.Operation {
	case wire.Operation_OPERATION_CONTROL:
		return c.executeControl(request)
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		return c.checkKeys(shard, request), nil
	case wire.Operation_OPERATION_PUT, wire.Operation_OPERATION_DELETE:
		return c.executeWrite(shard, request), nil
	default:
		return c.executeRead(shard, request), nil
	}
}

func (c *fakeCluster) checkKeys(shard *fakeShard, request *wire.Request) *wire.Response {
	response := &wire.Response{Timestamp: shard.issueTimestamp(request.After), Watermark: shard.watermark, Route: shard.route}
	for index, checked := range request.CheckedKeys {
		tenant := keyspace.TenantID(request.TenantId)
		versions := c.versions[string(keyspace.MakeKey(tenant, checked.Key))]
		if shard.route.Shard.Span().Contains(tenant, checked.Key) && (len(versions) == 0 || versions[0].Timestamp <= checked.Since) {
			response.UnchangedIndexes = append(response.UnchangedIndexes, uint32(index))
		}
	}
	return response
}

func (c *fakeCluster) executeWrite(shard *fakeShard, request *wire.Request) *wire.Response {
	if fence := shard.fences[request.TenantId]; fence != 0 {
		return &wire.Response{Code: wire.Code_CODE_TENANT_NOT_FOUND, Timestamp: fence}
	}
	key := string(keyspace.MakeKey(keyspace.TenantID(request.TenantId), request.Key))
	timestamp := shard.issueTimestamp(request.After)
	current := c.findVersion(key, timestamp)
	if (request.Condition == wire.Condition_CONDITION_ABSENT && current != nil) ||
		(request.Condition == wire.Condition_CONDITION_MATCH && current.GetTimestamp() != request.ExpectedTimestamp) {
		return &wire.Response{Code: wire.Code_CODE_CONDITION_FAILED, Timestamp: timestamp}
	}
	item := &wire.Item{Key: request.Key, Value: request.Value, Timestamp: timestamp, Deleted: request.Operation == wire.Operation_OPERATION_DELETE}
	c.versions[key] = slices.Insert(c.versions[key], 0, item)
	return &wire.Response{Timestamp: timestamp}
}

func (c *fakeCluster) listVersions(key string, at uint64) []*wire.Item {
	return slices.DeleteFunc(slices.Clone(c.versions[key]), func(item *wire.Item) bool { return item.Timestamp > at })
}

func (c *fakeCluster) findVersion(key string, at uint64) *wire.Item {
	if items := c.listVersions(key, at); len(items) > 0 && !items[0].Deleted {
		return items[0]
	}
	return nil
}

func (c *fakeCluster) executeRead(shard *fakeShard, request *wire.Request) *wire.Response {
	at := request.At
	if at == 0 {
		at = shard.issueTimestamp(request.After)
	}
	shard.clock = max(shard.clock, at)
	if fence := shard.fences[request.TenantId]; fence != 0 && fence <= at && !request.Resolved {
		return &wire.Response{Code: wire.Code_CODE_TENANT_NOT_FOUND, Timestamp: fence}
	}
	if at < shard.watermark {
		return &wire.Response{Code: wire.Code_CODE_BELOW_WATERMARK}
	}
	tenant, limit := keyspace.TenantID(request.TenantId), int(cmp.Or(request.Limit, 100))
	key, response := string(keyspace.MakeKey(tenant, request.Key)), &wire.Response{Timestamp: at}
	switch request.Operation {
	case wire.Operation_OPERATION_GET:
		item := c.findVersion(key, at)
		response.Value, response.VersionTimestamp = item.GetValue(), item.GetTimestamp()
		if item == nil {
			response.Code = wire.Code_CODE_KEY_NOT_FOUND
		}
	case wire.Operation_OPERATION_HISTORY:
		items := c.listVersions(key, min(at, request.HistoryBefore-1)) // 0 wraps around to no bound.
		response.Items, response.HasMore = items[:min(limit, len(items))], len(items) > limit
	default:
		if request.Evidence != nil {
			response.Evidence = &wire.Evidence{LineageId: shard.route.Shard.ShardId, Timestamp: at}
		}
		c.scanShard(shard, keyspace.UserSpan(tenant, request.Key, request.EndKey), limit, response)
	}
	return response
}

func (c *fakeCluster) scanShard(shard *fakeShard, span keyspace.Span, limit int, response *wire.Response) {
	response.Route = shard.route
	local := span.Intersect(shard.route.Shard.Span())
	for _, key := range slices.Sorted(maps.Keys(c.versions)) {
		item := c.findVersion(key, response.Timestamp)
		if item == nil || !local.Contains(keyspace.Key(key).Tenant(), item.Key) {
			continue
		}
		if len(response.Items) == limit {
			response.ResumeKey = item.Key
			return
		}
		response.Items = append(response.Items, item)
	}
	if !slices.Equal(local.End, span.End) {
		response.ResumeKey = local.End.UserKey()
	}
}

func (c *fakeCluster) executeControl(request *wire.Request) (*wire.Response, error) {
	control := &wire.ControlRequest{}
	if err := control.UnmarshalVT(request.Value); err != nil {
		return nil, err
	}
	catalog := c.shards[0]
	result := &wire.ControlResponse{Timestamp: catalog.issueTimestamp(control.After)}
	switch operation := control.Operation.(type) {
	case *wire.ControlRequest_CreateTenant:
		result.Tenant = &wire.Tenant{Id: uint64(len(c.tenants) + 1), Name: operation.CreateTenant.Name, CreatedAt: result.Timestamp}
		c.tenants = append(c.tenants, &fakeTenant{Tenant: result.Tenant, deletedAt: uint64(hlc.Max)})
	case *wire.ControlRequest_DeleteTenant:
		id := operation.DeleteTenant.Id
		result.Timestamp = catalog.issueTimestamp(c.fenceTenant(keyspace.TenantID(id)))
		c.tenants[id-1].deletedAt = result.Timestamp
	case *wire.ControlRequest_ResolveTenant:
		result.Timestamp = cmp.Or(operation.ResolveTenant.At, result.Timestamp)
		for _, tenant := range c.tenants {
			if tenant.Name == operation.ResolveTenant.Name && tenant.CreatedAt <= result.Timestamp && result.Timestamp < tenant.deletedAt {
				result.Tenant = tenant.Tenant
			}
		}
	case *wire.ControlRequest_GetSafePoint:
		result.SafePoint = catalog.clock
	}
	payload, err := result.MarshalVT()
	return &wire.Response{Value: payload}, err
}

func createTenant(t *testing.T, session *Session, name string) TenantInfo {
	info, err := session.CreateTenant(t.Context(), name)
	require.NoError(t, err)
	return info
}

func putValue(t *testing.T, tenant *Tenant, key, value string) hlc.Timestamp {
	timestamp, err := tenant.Write(t.Context(), Write{Key: []byte(key), Value: []byte(value)})
	require.NoError(t, err)
	return timestamp
}

// getOutcome returns the value that a read finds, or the name of its error code.
func getOutcome(t *testing.T, tenant *Tenant, key string, options ReadOptions) string {
	result, err := tenant.Get(t.Context(), []byte(key), options)
	if err != nil {
		return wire.CodeOf(err).Name()
	}
	return string(result.Value)
}

func readAt(timestamp hlc.Timestamp) ReadOptions { return ReadOptions{At: Explicit(timestamp)} }

func requireCode(t *testing.T, expected wire.Code, err error) {
	t.Helper()
	require.Equal(t, expected, wire.CodeOf(err), "error: %v", err)
}
