//go:build linux && !race

package knownissues_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

type tenantCall func(ctx context.Context, tenant *client.Tenant, index int) error

func makePut(valueBytes int) tenantCall {
	value := makeRandomBytes(valueBytes)
	return func(ctx context.Context, tenant *client.Tenant, index int) error {
		_, err := tenant.Put(ctx, fmt.Append(nil, "p", index%64), value)
		return err
	}
}

// makeTransaction writes a low key of the caller, and valueBytes to a high key that all callers share.
func makeTransaction(valueBytes int) tenantCall {
	value := makeRandomBytes(valueBytes)
	return func(ctx context.Context, tenant *client.Tenant, index int) error {
		_, err := tenant.RunTransaction(ctx, func(transaction *client.Transaction) error {
			transaction.Put(fmt.Append(nil, "a", index), nil)
			transaction.Put([]byte("z"), value)
			return nil
		})
		return err
	}
}

func getKey(ctx context.Context, tenant *client.Tenant, _ int) error {
	_, err := tenant.Get(ctx, []byte("k0"))
	return err
}

func scanPage(ctx context.Context, tenant *client.Tenant, _ int) error {
	_, err := tenant.ScanPage(ctx, client.ScanQuery{Prefix: []byte("k")})
	return err
}

func countKeys(ctx context.Context, tenant *client.Tenant, _ int) error {
	_, err := tenant.Count(ctx, client.CountQuery{Prefix: []byte("k")})
	return err
}

// watchFirstValue returns at the first value of an initial scan.
func watchFirstValue(ctx context.Context, tenant *client.Tenant, _ int) error {
	for event, err := range tenant.Watch(ctx, client.WatchQuery{Prefix: []byte("k"), WithInitialScan: true}) {
		if err != nil || event.Type == client.EventPut {
			return err
		}
	}
	return ctx.Err()
}

// loadTenant gives tenant two shards, and keyCount keys with the prefix k.
func loadTenant(t *testing.T, tenant *client.Tenant, keyCount int) {
	ctx := makeContext(t, harness.WaitTimeout)
	_, err := tenant.SplitShard(ctx, []byte("c"))
	require.NoError(t, err)
	var writes []client.Write
	for index := range keyCount {
		writes = append(writes, client.Write{Key: fmt.Append(nil, "k", index), Value: []byte("value")})
	}
	for batch := range slices.Chunk(writes, 1000) {
		_, err := tenant.WriteBatch(ctx, batch)
		require.NoError(t, err)
	}
}

// gatherLeaders makes one node lead the catalog and all shards of both tenants, except for the one that coordinates the transactions of f.tenant.
func (f *fixture) gatherLeaders(small *client.Tenant) {
	ctx, operator := makeContext(f.t, harness.WaitTimeout), f.NewOperator()
	defer operator.Close()
	require.NoError(f.t, f.admin.PauseBalancing(ctx))
	moveLeader := func(tenant keyspace.TenantID, userKey string, node keyspace.NodeID) {
		harness.WaitUntil(f.t, "the leader has moved", func() bool {
			key := keyspace.MakeKey(tenant, []byte(userKey))
			route, err := operator.Locate(ctx, key)
			if err == nil && route.LeaderNodeId != uint64(node) {
				_ = operator.StartTransfer(ctx, key, node) // The next call repeats it.
			}
			return route.GetLeaderNodeId() == uint64(node)
		})
	}
	moveLeader(keyspace.CatalogTenant, "", 1)
	moveLeader(small.Info().ID, "a", 1)
	moveLeader(small.Info().ID, "z", 1)
	moveLeader(f.tenant.Info().ID, "z", 1)
	moveLeader(f.tenant.Info().ID, "a", 2)
}

// floodSpec describes callers that repeat one call.
type floodSpec struct {
	name        string
	callerCount int
	call        tenantCall
}

const floodMemoryMiB = 1024

func startFloodFixture(t *testing.T) *fixture {
	return startFixture(t, localcluster.Config{IsSecure: true, Memory: fmt.Sprint(floodMemoryMiB, "MiB"), Retention: 5 * time.Second, GCInterval: time.Second})
}

// requireIsolation runs flood on flooding, which is a handle of f.tenant, beside each kind of request of a small tenant. With -v it reports their latencies, whose goal is a p99 of 20 ms.
func (f *fixture) requireIsolation(flood floodSpec, flooding *client.Tenant) {
	const duration = 15 * time.Second
	t := f.t
	small, err := f.connectClient().CreateTenant(makeContext(t, harness.WaitTimeout), "small")
	require.NoError(t, err)
	loadTenant(t, small, 10)
	loadTenant(t, f.tenant, 50_000)
	f.gatherLeaders(small)
	operator, floodContext := f.connectClient(), makeContext(t, duration)
	revokeToken := func(ctx context.Context, _ *client.Tenant, _ int) error {
		_, token, err := operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleMonitor})
		if err != nil {
			return err
		}
		revocation, err := operator.RevokeTokenAndConfirm(ctx, token.ID)
		assert.Empty(t, revocation.UnconfirmedNodes)
		return err
	}
	var probes sync.WaitGroup
	for name, call := range map[string]tenantCall{
		"get": getKey, "put": makePut(100), "scan": scanPage, "transaction": makeTransaction(100), "watch": watchFirstValue, "revocation": revokeToken,
	} {
		probes.Go(func() {
			var latencies []time.Duration
			for ; floodContext.Err() == nil; time.Sleep(50 * time.Millisecond) {
				startedAt := time.Now()
				assert.NoError(t, call(makeContext(t, wire.DefaultTimeout), small, 0), name)
				latencies = append(latencies, time.Since(startedAt).Round(100*time.Microsecond))
			}
			slices.Sort(latencies)
			t.Logf("%s: median %v, p99 %v", name, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
		})
	}
	var servedCount atomic.Int64
	var firstError atomic.Pointer[error]
	runCallers(floodContext, flood.callerCount, func(ctx context.Context, index int) {
		ctx, cancel := context.WithTimeout(ctx, wire.DefaultTimeout)
		defer cancel()
		if err := flood.call(ctx, flooding, index); err == nil {
			servedCount.Add(1)
		} else {
			firstError.CompareAndSwap(nil, &err)
			time.Sleep(100 * time.Millisecond)
		}
	}, nil)
	probes.Wait()
	t.Logf("peak resident memory: %d MiB; calls of the flood that succeeded: %d", f.readPeakMiB(), servedCount.Load())
	if err := firstError.Load(); err != nil {
		require.Positive(t, servedCount.Load(), "every call of the flood has failed: %v", *err)
	}
	require.LessOrEqual(t, f.readPeakMiB(), floodMemoryMiB)
}

func TestFloodOfOneTenantFailsNoOtherRequest(t *testing.T) {
	skipUnlessHeavy(t)
	for _, flood := range []floodSpec{
		{"nothing", 0, nil}, {"gets", 2000, getKey}, {"puts", 2000, makePut(1 << 10)}, {"large puts", 64, makePut(4 << 20)},
		{"scans", 2000, scanPage}, {"counts", 2000, countKeys}, {"transactions", 1500, makeTransaction(200 << 10)}, {"watches", 500, watchFirstValue},
	} {
		t.Run(flood.name, func(t *testing.T) {
			f := startFloodFixture(t)
			f.requireIsolation(flood, f.tenant)
		})
	}
}
