package catalog_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestNameResolvesByTimestamp(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		first := f.createTenant("acme")
		deletedAt := f.deleteTenant(first.Id)
		second := f.createTenant("acme")
		require.Greater(f, second.Id, first.Id)

		require.Nil(f, f.resolveTenant("acme", hlc.Timestamp(first.CreatedAt-1)))
		for _, at := range []hlc.Timestamp{hlc.Timestamp(first.CreatedAt), deletedAt - 1} {
			resolved := f.resolveTenant("acme", at)
			require.Equal(f, first.Id, resolved.Id)
			require.Equal(f, first.CreatedAt, resolved.CreatedAt)
		}
		require.Nil(f, f.resolveTenant("acme", deletedAt))
		require.Equal(f, second.CreatedAt, f.resolveTenant("acme", 0).CreatedAt)
	})
}

func TestRepeatsReturnTheFirstResult(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		creation, refusal, deletion := f.newOrigin(), f.newOrigin(), f.newOrigin()
		tenant, err := f.catalog.CreateTenant(f.ctx, creation, "acme")
		require.NoError(f, err)
		_, err = f.catalog.CreateTenant(f.ctx, refusal, "acme")
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, err)
		deletedAt, err := f.catalog.DeleteTenant(f.ctx, deletion, keyspace.TenantID(tenant.Id), "acme")
		require.NoError(f, err)
		f.takeOver()

		repeated, err := f.catalog.CreateTenant(f.ctx, creation, "acme")
		require.NoError(f, err)
		require.Equal(f, []uint64{tenant.Id, tenant.CreatedAt}, []uint64{repeated.Id, repeated.CreatedAt})
		_, err = f.catalog.CreateTenant(f.ctx, refusal, "acme")
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, err)
		require.Nil(f, f.resolveTenant("acme", 0))

		successor := f.createTenant("acme")
		repeatedAt, err := f.catalog.DeleteTenant(f.ctx, deletion, keyspace.TenantID(tenant.Id), "acme")
		require.NoError(f, err)
		require.Equal(f, deletedAt, repeatedAt)
		_, err = f.catalog.DeleteTenant(f.ctx, f.newOrigin(), keyspace.TenantID(tenant.Id), "acme")
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		require.False(f, f.resolveTenant("acme", 0).Deleting, "N1")
		require.Empty(f, f.listFences(successor.Id), "N1")
	})
}

func TestInvalidTenantRequestsChangeNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant := f.createTenant("acme")
		transactionCount := f.cluster.CountTransactions()
		for _, name := range []string{"", "a/b", "a\n", strings.Repeat("a", 129)} {
			_, err := f.catalog.CreateTenant(f.ctx, f.newOrigin(), name)
			requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, err)
		}
		_, err := f.catalog.DeleteTenant(f.ctx, f.newOrigin(), keyspace.TenantID(tenant.Id), "other")
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		_, err = f.catalog.DeleteTenant(f.ctx, f.newOrigin(), keyspace.CatalogTenant, "")
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		_, err = f.catalog.CreateTenant(f.ctx, catalog.Origin{After: f.now().Add(time.Hour)}, "future")
		requireCode(f, wire.Code_CODE_FUTURE_TIMESTAMP, err)
		require.Equal(f, transactionCount, f.cluster.CountTransactions())
	})
}

func TestCreationIsAboveTheSessionTimestamp(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		after := f.now().Add(500 * time.Millisecond)
		tenant, err := f.catalog.CreateTenant(f.ctx, catalog.Origin{After: after}, "acme")
		require.NoError(f, err)
		require.Greater(f, hlc.Timestamp(tenant.CreatedAt), after)
	})
}

func TestDeletionCommitsAboveEveryFence(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant := f.createTenant("acme")
		f.cluster.Update(func(shards []*catalogtest.Shard) { shards[3].ClockOffset = 600 * time.Millisecond })
		deletedAt := f.deleteTenant(tenant.Id)
		require.NoError(f, f.catalog.ResumeDeletions(f.ctx))
		fences := f.listFences(tenant.Id)
		require.Len(f, fences, 2)
		for _, fence := range fences {
			require.Less(f, hlc.Timestamp(fence.Timestamp), deletedAt, "N2")
			require.Equal(f, deletedAt, hlc.Timestamp(fence.DeletedAt), "N4")
		}
		transactionCount := f.cluster.CountTransactions()
		require.NoError(f, f.catalog.ResumeDeletions(f.ctx))
		require.Equal(f, transactionCount, f.cluster.CountTransactions(), "the deletion record must be gone")
	})
}

func TestInterruptedDeletionKeepsTheNameAndResumes(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant, origin := f.createTenant("acme"), f.newOrigin()
		f.cluster.Update(func(shards []*catalogtest.Shard) { shards[3].IsDown = true })
		_, err := f.catalog.DeleteTenant(f.withTimeout(), origin, keyspace.TenantID(tenant.Id), "")
		requireCode(f, wire.Code_CODE_OUTCOME_UNKNOWN, err)
		require.Error(f, f.catalog.ResumeDeletions(f.ctx))
		_, err = f.catalog.CreateTenant(f.ctx, f.newOrigin(), "acme")
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, err)
		require.True(f, f.resolveTenant("acme", 0).Deleting)
		require.Zero(f, f.listFences(tenant.Id)[0].DeletedAt)

		f.cluster.Update(func(shards []*catalogtest.Shard) { shards[3].IsDown = false })
		for range 2 {
			f.takeOver()
			require.NoError(f, f.catalog.ResumeDeletions(f.ctx))
		}
		require.Nil(f, f.resolveTenant("acme", 0))
		deletedAt, err := f.catalog.DeleteTenant(f.ctx, origin, keyspace.TenantID(tenant.Id), "")
		require.NoError(f, err)
		require.Equal(f, deletedAt, hlc.Timestamp(f.listFences(tenant.Id)[1].DeletedAt))
	})
}

func TestConcurrentCreatesShareTransactions(t *testing.T) {
	const tenantCount = 3000
	runWithFixture(t, func(f *fixture) {
		var group sync.WaitGroup
		for index := range tenantCount {
			group.Go(func() {
				_, err := f.catalog.CreateTenant(f.ctx, f.newOrigin(), fmt.Sprint("tenant-", index))
				assert.NoError(f, err)
			})
		}
		group.Wait()
		require.Less(f, f.cluster.CountTransactions(), 10)

		ids := map[uint64]bool{}
		for page := (catalog.TenantPage{}); len(ids) == 0 || page.ResumeName != ""; {
			var err error
			page, err = f.catalog.ListTenants(f.ctx, page.ResumeName, page.Timestamp, 0)
			require.NoError(f, err)
			for _, tenant := range page.Tenants {
				ids[tenant.Id] = true
			}
		}
		require.Len(f, ids, tenantCount)
	})
}

// Clients compete for one name, through the current and the deposed controller, while messages are lost and delayed.
func TestTenantChurnWithLostMessagesAndTwoControllers(t *testing.T) {
	for seed := range uint64(8) {
		runWithFixture(t, func(f *fixture) {
			var handles [2]atomic.Pointer[catalog.Catalog]
			handles[0].Store(f.catalog)
			handles[1].Store(f.catalog)
			f.loseMessages(seed)
			var lifetimes sync.Map
			var group sync.WaitGroup
			for range 3 {
				group.Go(func() {
					for range 10 {
						if tenant, deletedAt := cycleTenant(f, &handles); tenant != nil {
							_, isDuplicate := lifetimes.Swap(tenant.Id, [2]uint64{tenant.CreatedAt, uint64(deletedAt)})
							assert.False(f, isDuplicate)
						}
					}
				})
			}
			for range 10 {
				time.Sleep(50 * time.Millisecond)
				f.term++
				if acquired, err := f.acquire(f.term); err == nil {
					go func() { _ = acquired.Run(f.ctx) }()
					handles[0].Store(handles[1].Swap(acquired))
				}
			}
			f.cluster.Intercept(nil)
			f.takeOver()
			handles[1].Store(f.catalog)
			group.Wait()

			// IDs are consecutive, so a gap would be a tenant that no client was told about.
			successor, previousEnd := f.createTenant("acme"), uint64(0)
			require.Greater(f, successor.Id, uint64(1))
			for id := uint64(1); id < successor.Id; id++ {
				stored, isKnown := lifetimes.Load(id)
				require.True(f, isKnown, "tenant %d", id)
				lifetime := stored.([2]uint64)
				require.IsIncreasing(f, []uint64{previousEnd, lifetime[0], f.listFences(id)[0].Timestamp, lifetime[1]})
				require.Equal(f, id, f.resolveTenant("acme", hlc.Timestamp(lifetime[1]-1)).Id)
				require.Nil(f, f.resolveTenant("acme", hlc.Timestamp(lifetime[1])))
				previousEnd = lifetime[1]
			}
		})
	}
}

// cycleTenant creates and deletes a tenant, retrying as the router does. It returns nil if the name was taken.
func cycleTenant(f *fixture, handles *[2]atomic.Pointer[catalog.Catalog]) (tenant *wire.Tenant, deletedAt hlc.Timestamp) {
	retry := func(call func(context.Context, *catalog.Catalog, catalog.Origin) error) error {
		for attempt, origin := 0, f.newOrigin(); ; attempt++ {
			err := call(f.withTimeout(), handles[attempt%2].Load(), origin)
			if code := wire.CodeOf(err); code != wire.Code_CODE_UNAVAILABLE && code != wire.Code_CODE_OUTCOME_UNKNOWN {
				return err
			}
			time.Sleep(time.Millisecond)
		}
	}
	err := retry(func(ctx context.Context, handle *catalog.Catalog, origin catalog.Origin) (err error) {
		tenant, err = handle.CreateTenant(ctx, origin, "acme")
		return err
	})
	if err != nil {
		assert.Equal(f, wire.Code_CODE_TENANT_EXISTS, wire.CodeOf(err))
		return nil, 0
	}
	assert.NoError(f, retry(func(ctx context.Context, handle *catalog.Catalog, origin catalog.Origin) (err error) {
		deletedAt, err = handle.DeleteTenant(ctx, origin, keyspace.TenantID(tenant.Id), "acme")
		return err
	}))
	return tenant, deletedAt
}
