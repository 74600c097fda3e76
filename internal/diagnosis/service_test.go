package diagnosis

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// testCluster has a service for each node ID from 1. A node without one never answers.
type testCluster []*Service

func (c testCluster) ListNodes() (nodes []*wire.Node) {
	for index := range c {
		nodes = append(nodes, &wire.Node{Id: uint64(index + 1)})
	}
	return nodes
}

func (c testCluster) DoOnNode(ctx context.Context, node keyspace.NodeID, encoded *wire.Request) *wire.Response {
	request, err := wire.DecodeDiagnosisRequest(encoded.Value)
	if err != nil {
		return wire.ErrorResponse(err)
	} else if c[node-1] == nil {
		<-ctx.Done()
		return wire.ErrorResponse(ctx.Err())
	}
	return wire.EncodeResult(c[node-1].Execute(ctx, c, request))
}

func (c testCluster) FindTenantName(_ context.Context, id keyspace.TenantID) string {
	return fmt.Sprint("tenant-", uint64(id))
}

func TestTopOf600NodesFindsATenantThatIsFirstOnNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, spreadTenant = 600, 7
		cluster := make(testCluster, nodeCount)
		for index := range nodeCount - 1 {
			cluster[index] = newTestService(uint64(index + 1))
			time.AfterFunc(time.Second, func() {
				sampler := cluster[index].sampler
				sampler.RecordRequest(newGet(spreadTenant, "k"), &wire.Response{}, 0)
				for request := range 60 {
					sampler.RecordRequest(newGet(uint64(1000*(index+1)+request/2), "k"), &wire.Response{}, 0)
				}
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		result, err := cluster[0].Execute(ctx, cluster, &wire.DiagnosisRequest{Operation: &wire.DiagnosisRequest_GetTop{
			GetTop: &wire.TopRequest{By: wire.TopByTenant, Sort: wire.SortByRequests, Limit: 10, DurationNs: int64(2 * time.Second)},
		}})
		require.NoError(t, err)
		require.NoError(t, ctx.Err(), "the silent node has used all the time")
		require.Len(t, result.TopRows, 10)
		require.Equal(t, "tenant-7", result.TopRows[0].Tenant)
		require.Equal(t, []float64{599.0 / 2, 599.0 * 61 / 2}, []float64{result.TopRows[0].RequestRate, result.TopTotal.RequestRate})
		require.Len(t, result.FailedNodes, 1)
		require.EqualValues(t, nodeCount, result.FailedNodes[0].Id)
	})
}

func FuzzDiagnosisRequest(f *testing.F) {
	f.Add(wire.Marshal(&wire.DiagnosisRequest{Operation: &wire.DiagnosisRequest_SetLogging{SetLogging: &wire.Logging{Level: "warn"}}}))
	f.Add(wire.Marshal(&wire.DiagnosisRequest{Operation: &wire.DiagnosisRequest_ListSlowRequests{ListSlowRequests: &wire.SlowRequestQuery{Limit: 1}}}))
	f.Add(wire.Marshal(&wire.DiagnosisRequest{Operation: &wire.DiagnosisRequest_GetTop{GetTop: &wire.TopRequest{By: "key", Sort: "cost", Limit: 1, DurationNs: 1e9}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		request, err := wire.DecodeDiagnosisRequest(encoded)
		if err != nil || request.GetTakeProfile() != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := newTestService(1).executeLocally(t.Context(), request)
			require.NoError(t, err)
		})
	})
}

// unreachableCluster refuses each node's request with its code, after as many seconds as the node's ID.
type unreachableCluster struct {
	testCluster
	codes []wire.Code
}

func (c unreachableCluster) DoOnNode(_ context.Context, node keyspace.NodeID, _ *wire.Request) *wire.Response {
	time.Sleep(time.Duration(node) * time.Second)
	return wire.Refusef(c.codes[node-1], "no response")
}

func TestRefusalOfOneNodeHidesNoUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		cluster := unreachableCluster{make(testCluster, 3), []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_UNAVAILABLE}}
		_, err := newTestService(1).Execute(ctx, cluster, &wire.DiagnosisRequest{Operation: &wire.DiagnosisRequest_SetLogging{SetLogging: &wire.Logging{Level: "debug"}}})
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
	})
}
