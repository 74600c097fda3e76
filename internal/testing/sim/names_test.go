package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRepeatedWriteByNameIsRefusedUntilItsIdempotencyKeyExpires(t *testing.T) {
	for name, condition := range map[string]wire.Condition{"applied": wire.Condition_CONDITION_NONE, "condition failed": wire.Condition_CONDITION_ABSENT} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
				stale, predecessor, _ := createTenantWithKey(c)
				byName, write := kvclient.TenantInfo{Name: predecessor.Name}, Write{IdempotencyID: c.NewIdempotencyID(), Condition: condition}
				first, administrator := stale.Write(byName, "key", write), c.NewClient()
				require.True(c, administrator.DeleteTenant(predecessor).IsServed())
				successor := administrator.MustCreateTenant(predecessor.Name)
				require.Equal(c, first.Timestamp, stale.Write(predecessor, "key", write).Timestamp, "a repeat by ID returns the first result")
				require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, stale.Write(byName, "key", write).Code, "with the predecessor in the name cache")
				c.Sleep(8 * time.Second)
				require.Equal(c, wire.Code_CODE_INVALID_ARGUMENT, stale.Write(byName, "key", write).Code, "with the successor in the name cache")
				require.Equal(c, wire.Code_CODE_KEY_NOT_FOUND, administrator.Get(successor, "key", Read{}).Code)
				c.Sleep(10 * time.Second)
				repeat := stale.Write(byName, "key", write)
				require.True(c, repeat.IsServed(), "the idempotency key has expired")
				require.Equal(c, repeat.Timestamp, administrator.Get(successor, "key", Read{}).Version)
			})
		})
	}
}

// The first attempt is applied, its response is lost, and the tenant is re-created before the router's retry.
func TestRetryAcrossARecreationIsNotAppliedTwice(t *testing.T) {
	for _, expected := range []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OUTCOME_UNKNOWN} {
		t.Run(expected.Name(), func(t *testing.T) {
			runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
				stale, predecessor, _ := createTenantWithKey(c)
				var successor kvclient.TenantInfo
				stale.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
					if successor.ID != 0 || request.Operation != wire.Operation_OPERATION_PUT || response.Code != wire.Code_CODE_OK {
						return true
					}
					successor = recreateTenantWithKey(c, predecessor)
					return false
				}
				var write Write
				if expected == wire.Code_CODE_OUTCOME_UNKNOWN { // The stored result could be that of an earlier call.
					write.IdempotencyID = c.NewIdempotencyID()
				}
				require.Equal(c, expected, stale.Write(kvclient.TenantInfo{Name: predecessor.Name}, "other", write).Code, "the retry across the re-creation has the wrong outcome")
				require.Equal(c, wire.Code_CODE_KEY_NOT_FOUND, stale.Get(successor, "other", Read{}).Code)
			})
		})
	}
}

func TestReadByNameIgnoresThePredecessorsWatermark(t *testing.T) {
	runScenario(t, Config{ShardCount: 4}, func(c *Cluster) {
		client, predecessor, _ := createTenantWithKey(c)
		byName := kvclient.TenantInfo{Name: predecessor.Name}
		readers := make([]*Client, 5)
		for index := range readers {
			readers[index] = c.NewClient()
			require.True(c, readers[index].Get(byName, "key", Read{}).IsServed())
		}
		successor := recreateTenantWithKey(c, predecessor)
		held := client.CreateSnapshot(successor, 30*time.Second, 0).Timestamp
		put := client.MustPut(successor, "key")
		c.WaitUntil("the predecessor's watermark passes the put", func() bool { return client.ReadWatermark(predecessor).Timestamp > put.Timestamp })
		for index, read := range []Read{
			{Since: held}, {Since: held, At: put.Timestamp}, {Since: held, At: put.Timestamp, AllowFollower: true}, {At: held}, {At: held, AllowFollower: true},
		} {
			require.Len(c, readers[index].Scan(byName, "", "", read)[0].Items, 1, "%+v", read)
		}
	})
}

func TestRepeatByNameDuringADeletionReturnsTheFirstResult(t *testing.T) {
	runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		byName, write := kvclient.TenantInfo{Name: tenant.Name}, Write{IdempotencyID: c.NewIdempotencyID()}
		first := client.Write(byName, "key", write)
		require.NoError(c, client.Do(&wire.Request{Operation: wire.Operation_OPERATION_FENCE, TenantId: uint64(tenant.ID)}).Err())
		require.Equal(c, first.Timestamp, client.Write(byName, "key", write).Timestamp)
		require.True(c, client.DeleteTenant(tenant).IsServed())
	})
}
