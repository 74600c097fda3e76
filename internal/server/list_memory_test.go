package server

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/wire"
)

const listPageLength, listPageCount = 1000, 9

// largeCatalogCaller is a cluster with listPageCount pages of tenants, and listPageLength snapshots. Each response takes a millisecond.
type largeCatalogCaller struct{ tenantPageCount atomic.Int64 }

func (c *largeCatalogCaller) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	time.Sleep(time.Millisecond)
	control, result := &wire.ControlRequest{}, &wire.ControlResponse{Timestamp: 2}
	if request.Operation != wire.Operation_OPERATION_CONTROL {
		return &wire.Response{Timestamp: 2}, nil
	}
	if err := control.UnmarshalVT(request.Value); err != nil {
		return nil, err
	}
	for index := range uint64(listPageLength) {
		if control.GetListSnapshots() != nil {
			result.Snapshots = append(result.Snapshots, &wire.Snapshot{Id: index + 1})
		} else if page := control.GetListTenants(); page != nil {
			result.Tenants = append(result.Tenants, &wire.Tenant{Id: index + 1, Name: page.StartName + strconv.FormatUint(index, 10), CreatedAt: 1})
		}
	}
	if page := control.GetListTenants(); page != nil {
		if c.tenantPageCount.Add(1); len(page.StartName) < listPageCount-1 {
			result.ResumeName = page.StartName + "t"
		}
	}
	return wire.EncodeResult(result, nil), nil
}

func TestLargeListsNeedMemoryAndTheStatusDoesNot(t *testing.T) {
	for _, target := range []string{"/v1/tenants", "/v1/snapshots", "/v1/usage?at=2"} {
		synctest.Test(t, func(t *testing.T) {
			config := newCallerConfig(&largeCatalogCaller{})
			handler := NewHTTPHandler(config)
			require.Equal(t, 200, serveRequest(handler, "GET", target, "").Code, target)
			require.Zero(t, config.Account.GetHeldBytes(), "a finished list holds no memory")
			admissiontest.FillQueue(t, config.Account.Calls)
			require.Equal(t, 429, serveRequest(handler, "GET", target, "").Code, target)
			require.Equal(t, 200, serveRequest(handler, "GET", "/v1/status", "").Code)
		})
	}
}

func TestConcurrentTenantListsAboveTheCapacityComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listCount = 20
		caller := &largeCatalogCaller{}
		config := newCallerConfig(caller)
		config.Account = admission.NewAccount(admission.MinCapacity)
		handler := NewHTTPHandler(config)
		for range 2 {
			caller.tenantPageCount.Store(0)
			var lists sync.WaitGroup
			for range listCount {
				lists.Go(func() {
					body := serveRequest(handler, "GET", "/v1/tenants", "").Body.String()
					assert.Equal(t, listPageCount*listPageLength, strings.Count(body, `"name"`), "the body starts with %.200s", body)
				})
			}
			lists.Wait()
		}
		require.Positive(t, config.Account.GetWaitCount())
		require.LessOrEqual(t, caller.tenantPageCount.Load(), int64(listCount*(listPageCount+1)), "with a known length, a list repeats only its first page")
	})
}

func TestUnsentGRPCListHoldsOnlyItsEncodedSize(t *testing.T) {
	config := newCallerConfig(&largeCatalogCaller{})
	config.Account = admission.NewAccount(admission.MinCapacity)
	other := serveGRPC(t, config)
	const unsentCount = 8
	slow := dialSlowConnection(t, other.Target())
	for range unsentCount {
		startUnreadCall(t.Context(), t, slow, pb.Driftproof_ListTenants_FullMethodName, &pb.ListTenantsRequest{})
	}
	heldBytes := config.Account.GetHeldBytes()
	listed, err := pb.NewDriftproofClient(other).ListTenants(t.Context(), &pb.ListTenantsRequest{})
	require.NoError(t, err)
	require.Len(t, listed.Tenants, listPageCount*listPageLength)
	require.InDelta(t, listed.SizeVT(), heldBytes/unsentCount, 16<<10)
	require.Zero(t, config.Account.GetWaitCount())
}

func TestUnsentGRPCListsLimitOnlyTheirConnection(t *testing.T) {
	config := newCallerConfig(&largeCatalogCaller{})
	config.Account = admission.NewAccount(admission.MinCapacity)
	other := serveGRPC(t, config)
	slow := dialSlowConnection(t, other.Target())
	for range 24 {
		if config.Account.GetWaitCount() > 0 {
			break
		}
		stream, err := slow.NewStream(t.Context(), &grpc.StreamDesc{}, pb.Driftproof_ListTenants_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&pb.ListTenantsRequest{}))
		queued := make(chan struct{}, 1)
		go func() {
			_, _ = stream.Header()
			queued <- struct{}{}
		}()
		require.Eventually(t, func() bool { return len(queued) > 0 || config.Account.GetWaitCount() > 0 }, time.Minute, time.Millisecond)
	}
	waitCount := config.Account.GetWaitCount()
	_, err := pb.NewDriftproofClient(other).ListTenants(t.Context(), &pb.ListTenantsRequest{})
	require.True(t, err == nil && config.Account.GetWaitCount() == waitCount, "the list has waited for the other connection: %v", err)
}
