package transfer

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

var (
	restoreCount = flag.Int("restore.count", 4, "number of timestamps that TestRestoresAtRandomTimestampsEqualTheSource restores")
	faultRounds  = flag.Int("restore.rounds", 1, "how often it injects each kind of fault")
)

const (
	faultyTenantCount, faultyKeyCount = 4, 200
	faultDuration                     = 1500 * time.Millisecond
)

// otherHalf turns one key of a transaction into the other.
var otherHalf = strings.NewReplacer("/a-", "/z-", "/z-", "/a-")

// faultyRun writes to a cluster while its nodes and its bucket fail.
type faultyRun struct {
	*fixture
	bucket *localcluster.ObjectStore
	// lastWrite is the timestamp of a recent write.
	lastWrite  atomic.Uint64
	writeCount atomic.Int64
}

func formatFaultyKey(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "key-%03d", random.IntN(faultyKeyCount))
}

func (r *faultyRun) openRandomTenant(ctx context.Context, random *rand.Rand) (*client.Tenant, error) {
	return r.store.Tenant(ctx, fmt.Sprint("tenant-", random.IntN(faultyTenantCount)))
}

// writeOnce ignores errors, because the source's reads define what was written.
func (r *faultyRun) writeOnce(ctx context.Context, random *rand.Rand) {
	tenant, err := r.openRandomTenant(ctx, random)
	if err != nil {
		return
	}
	var timestamp client.Timestamp
	switch key, value := formatFaultyKey(random), fmt.Appendf(nil, "%0*x", random.IntN(2000), random.Uint64()); random.IntN(8) {
	case 0:
		timestamp, err = tenant.Delete(ctx, key)
	case 1:
		timestamp, err = tenant.Put(ctx, key, value, client.TTL(time.Duration(1+random.IntN(2000))*time.Millisecond))
	case 2:
		timestamp, err = tenant.Put(ctx, key, value, client.TTL(24*time.Hour))
	case 3, 4: // These keys are in the tenant's first and last shard.
		var result client.TransactionResult
		result, err = tenant.Transact(ctx, client.TransactionRequest{Items: []client.AtomicItem{
			client.PutItem(append([]byte("a-"), key...), value), client.PutItem(append([]byte("z-"), key...), value), client.AddItem([]byte("count"), 1),
		}})
		timestamp = result.Timestamp
	default:
		timestamp, err = tenant.Put(ctx, key, value)
	}
	if err == nil {
		r.lastWrite.Store(uint64(timestamp))
		r.writeCount.Add(1)
	}
}

func (r *faultyRun) recreateTenant(ctx context.Context, _ *rand.Rand) {
	if tenant, err := r.store.Tenant(ctx, "tenant-0"); err == nil {
		_, _ = r.store.DeleteTenant(ctx, "tenant-0", tenant.Info().ID)
	}
	_, _ = r.store.CreateTenant(ctx, "tenant-0")
}

func (r *faultyRun) injectFaults(random *rand.Rand) {
	t, operator := r.t, r.NewOperator()
	defer operator.Close()
	drawNode := func() *localcluster.Node { return r.Nodes[random.IntN(len(r.Nodes))] }
	injections := []func(){
		func() {
			node := drawNode()
			node.Kill()
			time.Sleep(faultDuration)
			require.NoError(t, node.Restart())
		},
		func() {
			node := drawNode()
			peers := slices.DeleteFunc(r.Endpoints(), func(address string) bool { return address == node.Address })
			require.NoError(t, node.SetFaults(t.Context(), faults.Settings{BlockedPeers: &peers}))
			time.Sleep(faultDuration)
			require.NoError(t, node.SetFaults(t.Context(), faults.Settings{BlockedPeers: &[]string{}}))
		},
		func() {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			tenant, err := r.store.Tenant(ctx, fmt.Sprint("tenant-", 1+random.IntN(faultyTenantCount-1)))
			require.NoError(t, err)
			require.NoError(t, operator.Split(ctx, keyspace.MakeKey(tenant.Info().ID, formatFaultyKey(random))))
		},
		func() {
			require.NoError(t, r.bucket.Pause())
			time.Sleep(faultDuration)
			require.NoError(t, r.bucket.Resume())
		},
	}
	for round := range *faultRounds {
		for _, index := range random.Perm(len(injections)) {
			injections[index]()
			require.NoError(t, r.WaitUntilServing(t.Context()))
			time.Sleep(faultDuration / 3)
		}
		if round%4 == 1 { // The server needs 15 s to restart, during which the other faults continue.
			require.NoError(t, r.bucket.Restart())
		}
	}
	require.NoError(t, r.bucket.WaitUntilServing(t.Context()))
}

// runFaults returns timestamps throughout the run, which exact snapshots keep readable.
func (r *faultyRun) runFaults(seed uint64) (timestamps []client.Timestamp) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	repeat := func(interval time.Duration, step func(context.Context, *rand.Rand)) {
		seed++
		random := rand.New(rand.NewPCG(seed, 0))
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(2 * interval)))) {
				stepContext, cancel := context.WithTimeout(ctx, time.Second)
				step(stepContext, random)
				cancel()
			}
		})
	}
	for range 8 {
		repeat(10*time.Millisecond, r.writeOnce)
	}
	repeat(time.Second, r.recreateTenant)
	repeat(250*time.Millisecond, func(ctx context.Context, random *rand.Rand) {
		// The timestamp of a write, and the one below it, are those at which an error by one would show.
		at := client.Timestamp(r.lastWrite.Load() - random.Uint64N(2))
		if _, err := r.store.CreateSnapshot(ctx, time.Hour, client.At(at), client.Exact()); err == nil && !slices.Contains(timestamps, at) {
			timestamps = append(timestamps, at)
		}
	})
	r.injectFaults(rand.New(rand.NewPCG(seed, 1)))
	cancel()
	workers.Wait()
	return timestamps
}

// readState returns each value under "name/ID/key". It omits the keys that expire within an hour, or else omits all expiries.
func (f *fixture) readState(withExpiries bool, options ...client.ReadOption) map[string]string {
	tenants, err := f.store.ListTenants(f.t.Context(), options...)
	require.NoError(f.t, err)
	state := map[string]string{}
	// A tenant whose deletion has begun is readable below its deleted_at, and a restore at such a timestamp has it.
	for _, info := range tenants {
		prefix := fmt.Sprintf("%s/%d/", info.Name, info.ID)
		state[prefix] = ""
		for item, err := range f.store.OpenTenant(info).Scan(f.t.Context(), client.ScanQuery{}, options...) {
			require.NoError(f.t, err)
			if !withExpiries {
				state[prefix+string(item.Key)] = string(item.Value)
			} else if item.ExpiresAt == 0 || time.Until(item.ExpiresAt.Time()) > time.Hour {
				state[prefix+string(item.Key)] = fmt.Sprintf("%s until %d", item.Value, item.ExpiresAt)
			}
		}
	}
	return state
}

// The full form is -restore.count 100 -restore.rounds 12.
func TestRestoresAtRandomTimestampsEqualTheSource(t *testing.T) {
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	bucket := clustertest.StartObjectStore(t)
	flags, url := makeBucketFlags(t, bucket), "s3://"+bucket.Bucket+"/fleet"
	r := &faultyRun{bucket: bucket, fixture: startFixture(t, localcluster.Config{Retention: 2 * time.Second, GCInterval: 200 * time.Millisecond, ExtraFlags: flags})}
	for index := range faultyTenantCount {
		_, err := r.createTenant(fmt.Sprint("tenant-", index), "initial", "value").SplitShard(t.Context(), []byte("key"))
		require.NoError(t, err)
	}
	r.startContinuousBackup(url)
	r.lastWrite.Store(uint64(r.put(r.createTenant("unchanged"), "key", "value")))
	timestamps := r.runFaults(seed)
	require.GreaterOrEqual(t, len(timestamps), *restoreCount, "too few snapshots succeeded")
	r.waitUntilRestorable(slices.Max(timestamps))
	t.Logf("%d writes were acknowledged, and %d timestamps are held", r.writeCount.Load(), len(timestamps))

	for index, position := range rand.New(rand.NewPCG(seed, 2)).Perm(len(timestamps))[:*restoreCount] {
		at, withExpiries := timestamps[position], index%2 == 0
		expected := r.readState(withExpiries, client.At(at))
		t.Run(at.String(), func(t *testing.T) {
			target := startFixture(t, localcluster.Config{NodeCount: 1 + index/2%2*2, ExtraFlags: flags})
			_, err := target.runRestore(client.RestoreOptions{URL: url, At: at, ClearsExpiry: !withExpiries})
			require.NoError(t, err)
			actual := target.readState(withExpiries)
			require.Equal(t, expected, actual)
			for key, value := range actual {
				require.Equal(t, value, actual[otherHalf.Replace(key)], "the restore has a part of a transaction")
			}
		})
	}
}

func (f *fixture) runRestore(options client.RestoreOptions) (client.Restore, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*waitTimeout)
	defer cancel()
	restore, err := f.store.StartRestore(ctx, options)
	if err == nil {
		restore, err = f.store.WaitForRestore(ctx, restore.ID, nil)
	}
	return restore, errors.Join(err, ctx.Err())
}
