package router

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const testTenant keyspace.TenantID = 2

var (
	errRefused = fmt.Errorf("%w: connection refused", ErrNotSent)
	errReset   = errors.New("connection reset")
)

type handler func(address string, request *wire.Request) (*wire.Response, error)

// fakeCaller answers OPERATION_DIRECTORY from directory, and records and passes on the other calls.
type fakeCaller struct {
	mutex          sync.Mutex
	handle         handler
	directory      func(address string) *wire.Directory
	directoryCount int
	addresses      []string
	requests       []*wire.Request
}

func (f *fakeCaller) Call(_ context.Context, address string, request *wire.Request) (*wire.Response, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if request.Operation == wire.Operation_OPERATION_DIRECTORY {
		f.directoryCount++
		payload, err := f.directory(address).MarshalVT()
		return &wire.Response{Value: payload}, err
	}
	f.addresses, f.requests = append(f.addresses, address), append(f.requests, request.CloneVT())
	return f.handle(address, request)
}

// makeRoute returns a shard of testTenant's keys in [start, end), on nodes 1 to 3.
func makeRoute(shard, generation uint64, start, end string, leader, term uint64) *wire.Route {
	span := keyspace.UserSpan(testTenant, []byte(start), []byte(end))
	return &wire.Route{LeaderNodeId: leader, Term: term, Shard: &wire.Descriptor{
		ShardId: shard, Generation: generation, StartKey: span.Start, EndKey: span.End,
		Replicas: []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}},
	}}
}

func makeDirectory(routes ...*wire.Route) *wire.Directory {
	directory := &wire.Directory{ClusterId: "cluster", Routes: routes}
	for id := uint64(1); id <= 4; id++ {
		directory.Nodes = append(directory.Nodes, &wire.Node{Id: id, Address: fmt.Sprint("n", id)})
	}
	return directory
}

// newTestRouter knows the catalog and one shard for testTenant, both led by node 1.
func newTestRouter(handle handler) (*Router, *fakeCaller) {
	catalog, span := makeRoute(1, 1, "", "", 1, 1), keyspace.TenantSpan(keyspace.CatalogTenant)
	catalog.Shard.StartKey, catalog.Shard.EndKey = span.Start, span.End
	directory := makeDirectory(catalog, makeRoute(2, 1, "", "", 1, 1))
	caller := &fakeCaller{handle: handle, directory: func(string) *wire.Directory { return directory }}
	router := New(Config{Caller: caller, Runtime: task.System{}, Seeds: []string{"n1"}})
	router.Learn(directory)
	return router, caller
}

// playScript answers with each step, an error, a code or a response, in turn. The last step repeats.
func playScript(steps ...any) handler {
	return func(string, *wire.Request) (*wire.Response, error) {
		step := steps[0]
		if len(steps) > 1 {
			steps = steps[1:]
		}
		switch step := step.(type) {
		case error:
			return nil, step
		case wire.Code:
			return wire.Refusef(step, "scripted %s", step.Name()), nil
		default:
			return step.(*wire.Response), nil
		}
	}
}

func newRequest(operation wire.Operation, key string) *wire.Request {
	return &wire.Request{Operation: operation, TenantId: uint64(testTenant), Key: []byte(key)}
}

func withTimeout(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
