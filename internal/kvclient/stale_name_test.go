package kvclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStaleNameReachesTheSuccessorWithoutTheCatalog(t *testing.T) {
	ctx, key := context.Background(), []byte("key")
	for name, call := range map[string]func(*Tenant, hlc.Timestamp) (any, error){
		"write": func(tenant *Tenant, _ hlc.Timestamp) (any, error) { return tenant.Write(ctx, Write{Key: key}) },
		"get":   func(tenant *Tenant, _ hlc.Timestamp) (any, error) { return tenant.Get(ctx, key, ReadOptions{}) },
		"get at a timestamp": func(tenant *Tenant, at hlc.Timestamp) (any, error) {
			return tenant.Get(ctx, key, readAt(at))
		},
	} {
		for _, isPredecessorAvailable := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster()
				admin := cluster.newSession()
				predecessor := createTenant(t, admin, "acme")
				_, err := admin.DeleteTenant(ctx, "acme", predecessor.ID)
				require.NoError(t, err)
				written := putValue(t, admin.PinTenant(createTenant(t, admin, "acme")), "key", "new")
				cluster.intercept = func(request *wire.Request) *wire.Response {
					if request.Operation == wire.Operation_OPERATION_CONTROL || (request.TenantId == uint64(predecessor.ID) && !isPredecessorAvailable) {
						return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the shard has no majority")
					}
					return nil
				}
				db := NewWithFallback(router.New(router.Config{Caller: cluster, Runtime: task.System{}, Seeds: []string{"node"}}), task.System{},
					func(context.Context, string) []*wire.Tenant { return []*wire.Tenant{cluster.tenants[1].Tenant} })
				db.names.insert(predecessor)
				_, err = call(db.NewSession(0).Tenant("acme", 0), written)
				require.NoError(t, err, name)
				time.Sleep(2 * time.Second) // A revalidation may still run.
			})
		}
	}
}

func TestFirstWriteHasAnEstimateOfTheTime(t *testing.T) {
	cluster := newFakeCluster()
	createTenant(t, cluster.newSession(), "acme")
	now := hlc.FromTime(time.Now())
	cluster.shards[0].clock = uint64(now)
	putValue(t, cluster.newSession().Tenant("acme", 0), "key", "value")
	require.Greater(t, cluster.requests[len(cluster.requests)-1].FirstAttempt, uint64(now.Add(-2*time.Second)))
}
