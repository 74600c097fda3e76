package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestCatalogRefusesAdditionsWithoutSpaceForDeletes(t *testing.T) {
	const reserveBytes = 10 << 20
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := mustHoldExactly(client, tenant, 0)
		appendTokenEntry := func(entry *wire.TokenLogEntry) error {
			put := &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Key: []byte(keyspace.TokenLogPrefix + "12345678"), Value: wire.Marshal(entry)}
			return client.Do(&wire.Request{
				Operation: wire.Operation_OPERATION_TRANSACTION, Key: put.Key, Steps: []*wire.TransactionStep{put},
			}).Err()
		}

		defer reportFreeSpace(c.Nodes[2], reserveBytes/5, reserveBytes)()
		client.MustCreateTenant("beside-one-full-node")

		defer reportFreeSpace(c.Nodes[1], reserveBytes/5, reserveBytes)()
		_, creationErr := client.session.CreateTenant(t.Context(), "refused")
		_, reservationErr := client.session.ChangeTenantReservation(t.Context(), &wire.TenantReservationRequest{TtlMs: 60_000})
		limitErr := client.session.ChangeSettings(t.Context(), &wire.ChangeSettingsRequest{
			Change: &wire.ChangeSettingsRequest_Limit{Limit: &wire.TenantRate{TenantId: uint64(tenant.ID), Rate: 1000}},
		})
		for index, err := range []error{creationErr, reservationErr, limitErr, appendTokenEntry(&wire.TokenLogEntry{Creation: &wire.TokenCreation{}})} {
			require.Equal(c, wire.Code_CODE_DISK_FULL, wire.CodeOf(err), "addition %d", index)
		}
		mustRelease(client, mustHoldExactly(client, tenant, 0))

		require.NoError(c, appendTokenEntry(&wire.TokenLogEntry{RevokedId: 1}))
		mustRelease(client, snapshot)
		require.True(c, client.DeleteTenant(tenant).IsServed())
	})
}

// Each change stores a result for over an hour, so enough of them fill any remaining space.
func TestFullCatalogRefusesRepeatedChangesOfARetention(t *testing.T) {
	const reserveBytes = 10 << 20
	runScenarioWithSeeds(t, 1, retainingConfig, func(c *Cluster) {
		client, _, _ := createTenantWithKey(c)
		for _, node := range c.Nodes {
			defer reportFreeSpace(node, 16<<10, reserveBytes)()
		}
		var err error
		for count := 0; count < 200 && err == nil; count++ {
			change := &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(c.config.Retention + time.Duration(count))}
			err = client.session.ChangeSettings(t.Context(), &wire.ChangeSettingsRequest{Change: change})
		}
		require.Equal(c, wire.Code_CODE_DISK_FULL, wire.CodeOf(err), "%v", err)
	})
}

// An operator needs snapshots for an export, so they have no floor. Each stores a result, even if it expires at once.
func TestFullCatalogRefusesRepeatedSnapshotsOfAnOperator(t *testing.T) {
	const reserveBytes = 10 << 20
	runScenarioWithSeeds(t, 1, retainingConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for _, node := range c.Nodes {
			defer reportFreeSpace(node, 16<<10, reserveBytes)()
		}
		code := wire.Code_CODE_OK
		for count := 0; count < 200 && code == wire.Code_CODE_OK; count++ {
			code = client.CreateSnapshot(tenant, time.Second, 0).Code
		}
		require.Equal(knownissue.ExpectFailure(t), wire.Code_CODE_DISK_FULL, code)
	})
}
