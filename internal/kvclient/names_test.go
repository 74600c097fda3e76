package kvclient

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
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

func TestUnavailablePredecessorDoesNotBlockItsName(t *testing.T) {
	ctx, key := context.Background(), []byte("key")
	for name, call := range map[string]func(*Tenant, hlc.Timestamp) (any, error){
		"write": func(tenant *Tenant, _ hlc.Timestamp) (any, error) { return tenant.Write(ctx, Write{Key: key}) },
		"get":   func(tenant *Tenant, _ hlc.Timestamp) (any, error) { return tenant.Get(ctx, key, ReadOptions{}) },
		"scan at a timestamp": func(tenant *Tenant, at hlc.Timestamp) (any, error) {
			return tenant.ScanPage(ctx, ScanQuery{}, readAt(at))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster()
			admin, stale := cluster.newSession(), cluster.newSession()
			predecessor := createTenant(t, stale, "acme")
			_, err := admin.DeleteTenant(ctx, "acme", predecessor.ID)
			require.NoError(t, err)
			written := putValue(t, admin.PinTenant(createTenant(t, admin, "acme")), "key", "new")
			cluster.intercept = func(request *wire.Request) *wire.Response {
				if request.TenantId == uint64(predecessor.ID) {
					return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the shard has no majority")
				}
				return nil
			}
			_, err = call(stale.Tenant("acme", 0), written)
			require.NoError(t, err, name)
			time.Sleep(time.Second)
		})
	}
}

func TestUnavailablePredecessorsDoNotBlockManyNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount = 100
		cluster := newFakeCluster()
		admin, stale := cluster.newSession(), cluster.newSession()
		isPredecessor := map[uint64]bool{}
		for index := range nameCount {
			predecessor := createTenant(t, stale, fmt.Sprint("tenant-", index))
			_, err := admin.DeleteTenant(t.Context(), predecessor.Name, predecessor.ID)
			require.NoError(t, err)
			createTenant(t, admin, predecessor.Name)
			isPredecessor[uint64(predecessor.ID)] = true
		}
		cluster.intercept = func(request *wire.Request) *wire.Response {
			if isPredecessor[request.TenantId] {
				return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the shard has no majority")
			}
			return nil
		}
		var writes errgroup.Group
		for index := range nameCount {
			writes.Go(func() error {
				_, err := stale.Tenant(fmt.Sprint("tenant-", index), 0).Write(t.Context(), Write{Key: []byte("key")})
				return err
			})
		}
		err := writes.Wait()
		time.Sleep(wire.DefaultTimeout)
		require.NoError(t, err)
	})
}

func TestRefusalsDoNotFloodTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &slowCatalog{fakeCluster: newFakeCluster()}
		session := New(router.New(router.Config{Caller: cluster, Runtime: task.System{}, Seeds: []string{"node"}}), task.System{}).NewSession(0)
		createTenant(t, session, "acme")
		cluster.intercept = func(request *wire.Request) *wire.Response {
			if request.Operation == wire.Operation_OPERATION_GET {
				return wire.Refusef(wire.Code_CODE_OVERLOADED, "the queue is full")
			}
			return nil
		}
		for range 1000 {
			require.Equal(t, "overloaded", getOutcome(t, session.Tenant("acme", 0), "key", ReadOptions{}))
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		require.LessOrEqual(t, cluster.requestCount.Load(), int64(3))
	})
}
