package kv

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/router"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// slowCatalog delays and counts the control requests to a fakeCluster.
type slowCatalog struct {
	*fakeCluster
	requestCount atomic.Int64
}

func (c *slowCatalog) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation == wire.Operation_OPERATION_CONTROL {
		c.requestCount.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
	return c.fakeCluster.Call(ctx, address, request)
}

func TestConcurrentRequestsResolveANameOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &slowCatalog{fakeCluster: newFakeCluster()}
		createTenant(t, cluster.newSession(), "acme")
		db := New(router.New(router.Config{Caller: cluster, Runtime: task.System{}, Seeds: []string{"node"}}), task.System{})
		var group sync.WaitGroup
		errs := make([]error, 100)
		for index := range errs {
			group.Go(func() {
				_, errs[index] = db.NewSession(0).Tenant("acme", 0).Write(t.Context(), Write{Key: []byte("key")})
			})
			synctest.Wait()
		}
		group.Wait()
		require.Equal(t, make([]error, len(errs)), errs)
		require.EqualValues(t, 1, cluster.requestCount.Load())
	})
}

func TestFallbackResolvesANameWithoutTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		createTenant(t, cluster.newSession(), "acme")
		tenant := cluster.tenants[0].Tenant
		cluster.intercept = func(request *wire.Request) *wire.Response {
			if request.Operation == wire.Operation_OPERATION_CONTROL {
				return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the catalog has no majority")
			}
			return nil
		}
		writeWithEmptyCache := func() error {
			db := NewWithFallback(router.New(router.Config{Caller: cluster, Runtime: task.System{}, Seeds: []string{"node"}}), task.System{},
				func(context.Context, string) []*wire.Tenant { return []*wire.Tenant{tenant} })
			_, err := db.NewSession(0).Tenant("acme", 0).Write(t.Context(), Write{Key: []byte("key")})
			return err
		}
		require.NoError(t, writeWithEmptyCache())
		cluster.fenceTenant(decodeTenant(tenant).ID)
		require.Equal(t, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(writeWithEmptyCache()), "a stale binding reaches no deleted tenant")
	})
}
