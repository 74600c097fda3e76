package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestInterruptedSeedingResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 10_000)
		f.cluster.Intercept(func(_ context.Context, _ string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			if request.Operation == wire.Operation_OPERATION_TRANSACTION && f.cluster.CountTransactions() == 2 {
				return nil, catalogtest.ErrLost
			}
			return execute(), nil
		})
		_, err := f.acquire(1)
		requireCode(f, wire.Code_CODE_OUTCOME_UNKNOWN, err)
		f.cluster.Intercept(nil)
		f.takeOver()

		descriptors, err := f.catalog.ListDescriptors(f.ctx)
		require.NoError(f, err)
		require.Len(f, descriptors, len(f.plan.Shards))
		nodes, err := f.catalog.ListNodes(f.ctx)
		require.NoError(f, err)
		require.Len(f, nodes, 3)
	})
}

func TestPlanDoesNotOverwriteNewerDescriptors(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		newer := f.plan.Shards[1].CloneVT()
		newer.Generation = 5
		require.NoError(f, f.catalog.PutDescriptors(f.ctx, []*wire.Descriptor{newer}, nil))
		require.NoError(f, f.catalog.PutDescriptors(f.ctx, f.plan.Shards, nil))
		f.takeOver()
		descriptors, err := f.catalog.ListDescriptors(f.ctx)
		require.NoError(f, err)
		require.EqualValues(f, 5, descriptors[len(descriptors)-1].Generation)
	})
}

func TestShardIDsAreNeverReused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		last := f.plan.Shards[len(f.plan.Shards)-1].ID()
		require.NoError(f, f.catalog.PutDescriptors(f.ctx, nil, []keyspace.ShardID{last}))
		first, err := f.catalog.AllocateShardIDs(f.ctx, 3)
		require.NoError(f, err)
		require.Equal(f, last+1, first)
		f.takeOver()
		next, err := f.catalog.AllocateShardIDs(f.ctx, 1)
		require.NoError(f, err)
		require.Equal(f, first+3, next)
		require.Equal(f, last, f.catalog.LastInitialShard())
		descriptors, err := f.catalog.ListDescriptors(f.ctx)
		require.NoError(f, err)
		require.Len(f, descriptors, len(f.plan.Shards)-1)
	})
}

func TestDeposedControllerCannotCommit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		deposed := f.catalog
		f.takeOver()
		_, err := deposed.CreateTenant(f.ctx, f.newOrigin(), "acme")
		require.ErrorContains(f, err, catalog.ErrDeposed.Error())
		require.Nil(f, f.resolveTenant("acme", 0))
		_, err = f.acquire(f.term - 1)
		require.ErrorIs(f, err, catalog.ErrDeposed)
	})
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		value, err := (&wire.CatalogRoot{FormatVersion: 99}).MarshalVT()
		require.NoError(f, err)
		require.NoError(f, f.cluster.NewRouter().Do(f.ctx, &wire.Request{
			Operation: wire.Operation_OPERATION_TRANSACTION, TenantId: uint64(keyspace.CatalogTenant),
			Steps: []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_PUT, Key: []byte("root"), Value: value}},
		}).Err())
		_, err = f.acquire(f.term + 1)
		require.ErrorContains(f, err, "format version 99")
	})
}

func TestRegisterNode(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		register := func(node *wire.Node) *wire.NodeRecord {
			stored, _, err := f.catalog.RegisterNode(f.ctx, node)
			require.NoError(f, err)
			return stored
		}
		wiped := &wire.Node{Address: "node-2", DiskToken: "wiped", StartCount: 1}
		for range 2 {
			stored := register(wiped)
			require.EqualValues(f, 4, stored.Node.Id)
			require.EqualValues(f, 2, stored.ReplacedNodeId)
		}
		_, err := f.catalog.RetireEmptyNode(f.ctx, 2)
		require.NoError(f, err)
		require.True(f, register(&wire.Node{Address: "node-2", DiskToken: "token-2", StartCount: 9}).Retired)
		require.False(f, register(wiped).Retired, "the old token must not retire its successor")

		require.Equal(f, "moved", register(&wire.Node{Address: "moved", DiskToken: "token-1", StartCount: 2}).Node.Address)
		require.Equal(f, "moved", register(f.plan.Nodes[0]).Node.Address, "a lower start count must not win")
		require.Zero(f, register(&wire.Node{Address: "node-1", DiskToken: "new"}).ReplacedNodeId, "the address was vacated")

		_, _, err = f.catalog.RegisterNode(f.ctx, &wire.Node{Id: 3, Address: "node-3", DiskToken: "foreign"})
		requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, err)
	})
}

func TestDisplacedNodeReturnsUnlessItIsLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		register := func(diskToken string, startCount uint64) (stored, replaced *wire.NodeRecord) {
			stored, replaced, err := f.catalog.RegisterNode(f.ctx, &wire.Node{Address: "node-2", DiskToken: diskToken, StartCount: startCount})
			require.NoError(f, err)
			return stored, replaced
		}
		for index, diskToken := range []string{"empty", "token-2", "empty"} {
			stored, replaced := register(diskToken, uint64(2+index))
			require.True(f, replaced.Retired && replaced.Displaced)
			stored, err := f.catalog.RetireEmptyNode(f.ctx, keyspace.NodeID(stored.Node.Id))
			require.NoError(f, err)
			require.False(f, stored.Retired || stored.Displaced)
		}
		_, err := f.catalog.MarkNodeLost(f.ctx, 2)
		require.NoError(f, err)
		stored, successor := register("token-2", 9)
		require.True(f, stored.Retired && stored.Lost && !stored.Displaced)
		require.False(f, successor.Retired)
	})
}

func TestResultsExpireOnlyAfterTheirLifetime(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		origin := f.newOrigin()
		create := func() error {
			require.NoError(f, f.catalog.ExpireResults(f.ctx))
			_, err := f.catalog.CreateTenant(f.ctx, origin, "acme")
			return err
		}
		require.NoError(f, create())
		f.advanceFor(9 * time.Minute)
		require.NoError(f, create())
		f.advanceFor(2 * time.Minute)
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, create())
	})
}

func TestResultsExpireWhileASnapshotStopsTheSafePoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		origins := make([]catalog.Origin, 1200) // Their results fill more than one page.
		create := func(origin catalog.Origin) (id uint64) {
			snapshot, err := f.catalog.CreateSnapshot(f.ctx, origin, &wire.CreateSnapshotRequest{TtlMs: time.Hour.Milliseconds()})
			require.NoError(f, err)
			return snapshot.Id
		}
		for index := range origins {
			origins[index] = f.newOrigin()
			create(origins[index])
		}
		time.Sleep(time.Hour) // The running time counts little of it.
		f.advanceFor(time.Minute)
		require.NoError(f, f.catalog.ExpireResults(f.ctx))
		require.EqualValues(f, 1, create(origins[0]))
		f.advanceFor(10 * time.Minute)
		require.NoError(f, f.catalog.ExpireResults(f.ctx))
		for _, origin := range origins {
			require.Greater(f, create(origin), uint64(len(origins)))
		}
	})
}
