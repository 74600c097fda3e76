package kvclient

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// fakeReplicas is a router.Caller with one shard: voters on nodes a, b (the leader) and c, and a learner on d.
type fakeReplicas struct {
	mutex sync.Mutex
	route *wire.Route
	clock uint64
	// hashedAddresses lists the receivers of OPERATION_CHECKSUM in order.
	hashedAddresses []string
	// alterResponse may change node c's answer to a checksum request.
	alterResponse func(f *fakeReplicas, response *wire.Response)
}

func (f *fakeReplicas) Call(_ context.Context, address string, request *wire.Request) (response *wire.Response, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	directory := &wire.Directory{Routes: []*wire.Route{f.route}, Nodes: []*wire.Node{
		{Id: 1, Address: "a"}, {Id: 2, Address: "b"}, {Id: 3, Address: "c"}, {Id: 4, Address: "d"},
	}}
	response = &wire.Response{Route: f.route}
	switch request.Operation {
	case wire.Operation_OPERATION_DIRECTORY:
		response.Value, err = directory.MarshalVT()
	case wire.Operation_OPERATION_CONTROL:
		response.Value, err = (&wire.ControlResponse{Directory: directory}).MarshalVT()
	case wire.Operation_OPERATION_READ_TIMESTAMP:
		f.clock += 10
		response.Timestamp = f.clock
	case wire.Operation_OPERATION_CHECKSUM:
		f.hashedAddresses = append(f.hashedAddresses, address)
		response.Checksum, response.ItemCount = request.At, 7
		if address == "c" {
			f.alterResponse(f, response)
		}
	}
	return response, err
}

func TestCheckReplicas(t *testing.T) {
	// inFirstAttempt applies alter only before the second timestamp is taken.
	inFirstAttempt := func(alter func(*fakeReplicas, *wire.Response)) func(*fakeReplicas, *wire.Response) {
		return func(f *fakeReplicas, response *wire.Response) {
			if f.clock == 10 {
				alter(f, response)
			}
		}
	}
	for name, test := range map[string]struct {
		alterResponse           func(*fakeReplicas, *wire.Response)
		isComplete, hasMismatch bool
	}{
		"equal replicas":             {func(*fakeReplicas, *wire.Response) {}, true, false},
		"different checksum":         {inFirstAttempt(func(_ *fakeReplicas, r *wire.Response) { r.Checksum++ }), true, true},
		"different item count":       {inFirstAttempt(func(_ *fakeReplicas, r *wire.Response) { r.ItemCount++ }), true, true},
		"missing replica":            {func(_ *fakeReplicas, r *wire.Response) { r.Code = wire.Code_CODE_REDIRECT }, false, false},
		"replica still opening":      {inFirstAttempt(func(_ *fakeReplicas, r *wire.Response) { r.Code = wire.Code_CODE_REDIRECT }), true, false},
		"below the watermark":        {inFirstAttempt(func(_ *fakeReplicas, r *wire.Response) { r.Code = wire.Code_CODE_BELOW_WATERMARK }), true, false},
		"always below the watermark": {func(_ *fakeReplicas, r *wire.Response) { r.Code = wire.Code_CODE_BELOW_WATERMARK }, false, false},
		"descriptor change": {inFirstAttempt(func(f *fakeReplicas, r *wire.Response) {
			f.route = f.route.CloneVT()
			f.route.Shard.Generation++
			r.Route, r.Checksum = f.route, 0
		}), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas := &fakeReplicas{alterResponse: test.alterResponse, route: &wire.Route{LeaderNodeId: 2, Shard: &wire.Descriptor{
				ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start,
				Replicas: []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}, {NodeId: 4, Role: wire.Role_ROLE_LEARNER}},
			}}}
			db := New(router.New(router.Config{Caller: replicas, Runtime: task.System{}, Seeds: []string{"a"}}), task.System{})
			checks, err := db.NewSession(0).CheckReplicas(t.Context(), time.Second)
			require.NoError(t, err)
			require.Len(t, checks, 1)
			require.Equal(t, test.isComplete, checks[0].IsComplete())
			require.Equal(t, test.hasMismatch, checks[0].HasMismatch())
			require.Equal(t, "b", replicas.hashedAddresses[0])
			require.ElementsMatch(t, []string{"a", "c"}, replicas.hashedAddresses[1:3])
			require.NotContains(t, replicas.hashedAddresses, "d")
		})
	}
}
