package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestConnectExplainsItsFailure(t *testing.T) {
	for _, endpoints := range [][]string{nil, {"127.0.0.1"}, {"127.0.0.1:"}, {"http://127.0.0.1:7400"}} {
		_, err := client.Connect(t.Context(), endpoints)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
	unusedAddress := fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := client.Connect(ctx, []string{unusedAddress})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, unusedAddress)
}

func TestLimitsCancellationAndClose(t *testing.T) {
	store, tenant := createTenant("limits")
	key, value := bytes.Repeat([]byte{0xff}, client.MaxKeyBytes), bytes.Repeat([]byte{1}, client.MaxValueBytes)
	version, err := tenant.Put(t.Context(), key, value)
	require.NoError(t, err)
	result, err := tenant.Get(t.Context(), key, client.Quorum())
	require.NoError(t, err)
	require.Equal(t, version, result.Version)
	require.True(t, bytes.Equal(value, result.Value))
	require.Equal(t, result.Timestamp, store.SessionTimestamp())
	_, err = tenant.Get(t.Context(), key, client.At(version.Add(24*time.Hour)))
	require.ErrorIs(t, err, client.ErrFutureTimestamp)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = tenant.Delete(ctx, key)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, client.ErrUnavailable)
	store.Close()
	_, err = tenant.Delete(t.Context(), key)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "closed")
}

func TestClusterInspection(t *testing.T) {
	store, tenant := createTenant("inspection")
	defer store.Close()
	ctx := t.Context()
	status, err := store.Status(ctx)
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)
	location, err := tenant.Locate(ctx, []byte("k"))
	require.NoError(t, err)
	require.ElementsMatch(t, getEndpoints(), location.Replicas)
	require.Contains(t, location.Replicas, location.Leader)
	tenants, err := store.ListTenants(ctx)
	require.NoError(t, err)
	require.Contains(t, tenants, tenant.Info())
	found, err := store.TenantAt(ctx, "inspection", tenant.Info().CreatedAt)
	require.NoError(t, err)
	require.Equal(t, tenant.Info(), found.Info())
	_, err = store.TenantAt(ctx, "inspection", tenant.Info().CreatedAt-1)
	require.ErrorIs(t, err, client.ErrTenantNotFound)

	snapshot, err := store.CreateSnapshot(ctx, time.Minute)
	require.NoError(t, err)
	snapshots, err := store.ListSnapshots(ctx)
	require.NoError(t, err)
	require.Contains(t, snapshots, snapshot)
	watermark, err := tenant.Watermark(ctx)
	require.NoError(t, err)
	require.LessOrEqual(t, watermark.Watermark, watermark.SafePoint)
	require.LessOrEqual(t, watermark.SafePoint, snapshot.Timestamp)
	require.NoError(t, store.DeleteSnapshot(ctx, snapshot.ID))
	require.ErrorIs(t, store.DeleteSnapshot(ctx, snapshot.ID), client.ErrSnapshotNotFound)
}

func TestWritesAreExactlyOnceAcrossFailovers(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	store, err := client.Connect(ctx, cluster.Endpoints())
	require.NoError(t, err)
	defer store.Close()
	tenant, err := store.CreateTenant(ctx, "failover")
	require.NoError(t, err)
	key := []byte("k")
	var expected []client.Timestamp
	putDuringFault := func(name string, inject func(*localcluster.Node)) *localcluster.Node {
		location, err := tenant.Locate(ctx, key)
		require.NoError(t, err)
		leader := cluster.FindNode(location.Leader)
		inject(leader)
		startedAt := time.Now()
		timestamp, err := tenant.Put(ctx, key, []byte(name))
		require.NoError(t, err)
		t.Logf("put with a %s leader took %v", name, time.Since(startedAt))
		expected = append([]client.Timestamp{timestamp}, expected...)
		return leader
	}
	// The paused leader gets its attempt of the write when it resumes.
	paused := putDuringFault("paused", func(node *localcluster.Node) { require.NoError(t, node.Pause()) })
	require.NoError(t, paused.Resume())
	require.NoError(t, cluster.WaitUntilServing(ctx))
	putDuringFault("killed", (*localcluster.Node).Kill)

	page, err := tenant.History(ctx, client.HistoryQuery{Key: key})
	require.NoError(t, err)
	var actual []client.Timestamp
	for _, item := range page.Items {
		actual = append(actual, item.Timestamp)
	}
	require.Equal(t, expected, actual)
}
