package catalog_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	retention = 20 * time.Second
	tick      = time.Second
)

// fixture runs in simulated time. Tenant 1 spans the last two of its three data shards.
type fixture struct {
	*testing.T
	ctx     context.Context
	clock   *catalogtest.Clock
	plan    *wire.BootstrapPlan
	cluster *catalogtest.Cluster
	// controllerClock is that of the next handle.
	controllerClock hlc.Clock
	// catalog is the handle that was acquired last.
	catalog      *catalog.Catalog
	term         uint64
	requestCount atomic.Uint64
	hasRestarted bool
	spaceErr     error
}

func runWithFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2)
		f.takeOver()
		test(f)
	})
}

func newFixture(t *testing.T, shardCount int) *fixture {
	var nodes []*wire.Node
	for index := range 3 {
		nodes = append(nodes, &wire.Node{Address: fmt.Sprint("node-", index+1), DiskToken: fmt.Sprint("token-", index+1), StartCount: 1})
	}
	plan, err := placement.PlanBootstrap("cluster", nodes, shardCount, []keyspace.Key{keyspace.MakeKey(1, []byte("m"))})
	require.NoError(t, err)
	clock := catalogtest.NewClock()
	// A router's directory refresh may outlast the test function.
	t.Cleanup(func() { time.Sleep(time.Second) })
	return &fixture{T: t, ctx: t.Context(), clock: clock, controllerClock: clock, plan: plan, cluster: catalogtest.NewCluster(plan, clock)}
}

func (f *fixture) acquire(term uint64) (*catalog.Catalog, error) {
	return catalog.Acquire(f.ctx, catalog.Config{
		Router: f.cluster.NewRouter(), Runtime: task.System{}, Clock: f.controllerClock, Logger: slog.New(slog.DiscardHandler),
		HasRestarted: f.hasRestarted, CheckSpace: func() error { return f.spaceErr },
		Retention: retention, GCInterval: tick, MaxClockSkew: catalogtest.MaxClockSkew, ForwardClock: func(hlc.Timestamp) {},
	}, term, f.plan)
}

// takeOver starts another controller, and leaves the earlier ones running.
func (f *fixture) takeOver() {
	f.term++
	acquired, err := f.acquire(f.term)
	require.NoError(f, err)
	f.catalog = acquired
	go func() { _ = acquired.Run(f.ctx) }()
}

func (f *fixture) newOrigin() (origin catalog.Origin) {
	binary.BigEndian.PutUint64(origin.Request[:], f.requestCount.Add(1))
	return origin
}

func (f *fixture) withTimeout() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	f.Cleanup(cancel)
	return ctx
}

func (f *fixture) now() hlc.Timestamp { return f.clock.Read().Timestamp() }

func (f *fixture) createTenant(name string) *wire.Tenant {
	tenant, err := f.catalog.CreateTenant(f.ctx, f.newOrigin(), name)
	require.NoError(f, err)
	return tenant
}

func (f *fixture) deleteTenant(id uint64) hlc.Timestamp {
	deletedAt, err := f.catalog.DeleteTenant(f.ctx, f.newOrigin(), keyspace.TenantID(id), "")
	require.NoError(f, err)
	return deletedAt
}

func (f *fixture) resolveTenant(name string, at hlc.Timestamp) *wire.Tenant {
	tenant, readAt, err := f.catalog.ResolveTenant(f.ctx, name, at, 0)
	require.NoError(f, err)
	require.NotZero(f, readAt)
	return tenant
}

func (f *fixture) createSnapshot(tenant uint64, ttl time.Duration, at hlc.Timestamp) (*wire.Snapshot, error) {
	return f.catalog.CreateSnapshot(f.withTimeout(), f.newOrigin(),
		&wire.CreateSnapshotRequest{TenantId: tenant, TtlMs: ttl.Milliseconds(), At: uint64(at)})
}

// advanceFor advances the safe point once a tick for duration, and returns the last one.
func (f *fixture) advanceFor(duration time.Duration) (safePoint *wire.SafePoint) {
	for range duration / tick {
		time.Sleep(tick)
		var err error
		safePoint, err = f.catalog.AdvanceSafePoint(f.ctx, hlc.Max)
		require.NoError(f, err)
	}
	return safePoint
}

func (f *fixture) listFences(id uint64) (fences []*wire.Fence) {
	f.cluster.Update(func(shards []*catalogtest.Shard) {
		for _, shard := range shards {
			if fence := shard.Fences[keyspace.TenantID(id)]; fence != nil {
				fences = append(fences, fence.CloneVT())
			}
		}
	})
	return fences
}

// loseMessages drops a tenth of the responses, and delivers another tenth of the requests only after their caller has timed out.
func (f *fixture) loseMessages(seed uint64) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	f.cluster.Intercept(func(_ context.Context, _ string, _ *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
		mutex.Lock()
		draw, delay := random.IntN(10), time.Duration(random.IntN(100))*time.Millisecond
		mutex.Unlock()
		switch draw {
		case 0:
			execute()
		case 1:
			time.AfterFunc(delay, func() { execute() })
		default:
			return execute(), nil
		}
		return nil, catalogtest.ErrLost
	})
}

func requireCode(t require.TestingT, expected wire.Code, err error) {
	require.Equal(t, expected, wire.CodeOf(err), "expected %v, got error %v", expected, err)
}
