package kvclient

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestTimestampsExceedCreationAndSession(t *testing.T) {
	cluster := newFakeCluster()
	cluster.shards[0].clock = 5000
	info := createTenant(t, cluster.newSession(), "acme")
	session := cluster.newSession()
	tenant := session.PinTenant(info)
	written := putValue(t, tenant, "k", "v")
	require.Greater(t, written, info.CreatedAt)
	require.Equal(t, written, session.Timestamp())

	session.Observe(9000)
	result, err := tenant.Get(t.Context(), []byte("absent"), ReadOptions{})
	requireCode(t, wire.Code_CODE_KEY_NOT_FOUND, err)
	require.Greater(t, result.Timestamp, hlc.Timestamp(9000))
	require.Equal(t, result.Timestamp, session.Timestamp())
}

func TestStaleCacheAfterRecreation(t *testing.T) {
	cluster := newFakeCluster()
	admin := cluster.newSession()
	first := createTenant(t, admin, "acme")
	newStaleSession := func() *Session {
		session := cluster.newSession()
		session.db.names.insert(first)
		return session
	}
	oldWrite := putValue(t, admin.PinTenant(first), "k", "old")
	cluster.shards[0].clock += 1000 // The catalog's clock is ahead of the fence.
	deletedAt, err := admin.DeleteTenant(t.Context(), "acme", first.ID)
	require.NoError(t, err)
	require.Equal(t, "tenant_not_found", getOutcome(t, newStaleSession().Tenant("acme", 0), "k", ReadOptions{}))
	second := createTenant(t, admin, "acme")

	page, err := newStaleSession().Tenant("acme", 0).ScanPage(t.Context(), ScanQuery{}, ReadOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Items, "a current scan must not see the deleted tenant, whatever the shard's clock")
	newWrite := putValue(t, newStaleSession().Tenant("acme", 0), "k", "new")

	for _, test := range []struct {
		name                      string
		options                   ReadOptions
		byName, byFirst, bySecond string
	}{
		{"current", ReadOptions{}, "new", "tenant_not_found", "new"},
		{"explicit zero", readAt(0), "tenant_not_found", "tenant_not_found", "tenant_not_found"},
		{"at the old write", readAt(oldWrite), "old", "old", "tenant_not_found"},
		{"between fence and deletion", readAt(deletedAt - 1), "old", "old", "tenant_not_found"},
		{"at the deletion", readAt(deletedAt), "tenant_not_found", "tenant_not_found", "tenant_not_found"},
		{"at the creation", readAt(second.CreatedAt), "key_not_found", "tenant_not_found", "key_not_found"},
		{"at the new write", readAt(newWrite), "new", "tenant_not_found", "new"},
	} {
		for _, newSession := range []func() *Session{newStaleSession, cluster.newSession, func() *Session { return admin }} {
			require.Equal(t, test.byName, getOutcome(t, newSession().Tenant("acme", 0), "k", test.options), test.name)
			require.Equal(t, test.byFirst, getOutcome(t, newSession().Tenant("acme", first.ID), "k", test.options), test.name)
			require.Equal(t, test.byFirst, getOutcome(t, newSession().PinTenant(first), "k", test.options), test.name)
			require.Equal(t, test.bySecond, getOutcome(t, newSession().Tenant("acme", second.ID), "k", test.options), test.name)
		}
	}
	for _, pinned := range []*Tenant{newStaleSession().Tenant("acme", first.ID), admin.Tenant("acme", first.ID), admin.PinTenant(first)} {
		_, err = pinned.Write(t.Context(), Write{Key: []byte("k")})
		requireCode(t, wire.Code_CODE_TENANT_NOT_FOUND, err)
	}
}

func TestTenantIsReadableWhileItsDeletionIsUncommitted(t *testing.T) {
	cluster := newFakeCluster()
	info := createTenant(t, cluster.newSession(), "acme")
	cluster.shards[1].clock = 5000 // The catalog's clock is behind the write.
	putValue(t, cluster.newSession().PinTenant(info), "k", "v")
	cluster.fenceTenant(info.ID)
	tenant := cluster.newSession().Tenant("acme", 0)
	require.Equal(t, "v", getOutcome(t, tenant, "k", ReadOptions{}))
	_, err := tenant.Write(t.Context(), Write{Key: []byte("k")})
	requireCode(t, wire.Code_CODE_TENANT_NOT_FOUND, err)
}

func TestReadBelowTheWatermarkOutranksAMissingTenant(t *testing.T) {
	cluster := newFakeCluster()
	session := cluster.newSession()
	info := createTenant(t, session, "acme")
	tenant := session.PinTenant(info)
	written := putValue(t, tenant, "k", "v")
	deletedAt, err := session.DeleteTenant(t.Context(), "acme", info.ID)
	require.NoError(t, err)
	cluster.shards[1].watermark = uint64(deletedAt + 1)
	for _, at := range []hlc.Timestamp{0, info.CreatedAt - 1, written, deletedAt} {
		require.Equal(t, "below_watermark", getOutcome(t, tenant, "k", readAt(at)))
	}
	require.Equal(t, "below_watermark", getOutcome(t, cluster.newSession().Tenant("acme", 0), "k", readAt(written)))
}

func TestStaleCacheDoesNotApplyThePredecessorsWatermark(t *testing.T) {
	cluster := newFakeCluster()
	admin := cluster.newSession()
	first := createTenant(t, admin, "acme")
	stale := cluster.newSession().Tenant("acme", 0)
	putValue(t, stale, "k", "old")
	_, err := admin.DeleteTenant(t.Context(), "acme", first.ID)
	require.NoError(t, err)
	second := createTenant(t, admin, "acme")
	written := putValue(t, admin.PinTenant(second), "k", "new")
	// A snapshot of the second tenant holds back only its own shard.
	predecessorShard := cluster.splitShard(first.ID, "")
	require.NotSame(t, predecessorShard, cluster.findShard(second.ID, "k"))
	predecessorShard.fences, predecessorShard.watermark = cluster.shards[1].fences, uint64(written+1)
	require.Equal(t, "new", getOutcome(t, stale, "k", readAt(written)))

	cluster.shards[1].watermark = uint64(written + 1)
	cluster.takeOperations()
	require.Equal(t, "below_watermark", getOutcome(t, stale, "k", readAt(written)))
	require.NotContains(t, cluster.takeOperations(), wire.Operation_OPERATION_CONTROL)
}

func TestKnownTenantNeedsNoCatalogAndAbsenceIsNotCached(t *testing.T) {
	cluster := newFakeCluster()
	tenant := cluster.newSession().Tenant("acme", 0)
	require.Equal(t, "tenant_not_found", getOutcome(t, tenant, "k", ReadOptions{}))
	createTenant(t, cluster.newSession(), "acme")
	require.Equal(t, "key_not_found", getOutcome(t, tenant, "k", ReadOptions{}))
	cluster.takeOperations()
	require.Equal(t, "v", getOutcome(t, tenant, "k", readAt(putValue(t, tenant, "k", "v"))))
	location, err := tenant.Locate(t.Context(), []byte("k"))
	require.NoError(t, err)
	require.Equal(t, Location{ShardID: 2, Leader: "node", Replicas: []string{"node"}}, location)
	require.NotContains(t, cluster.takeOperations(), wire.Operation_OPERATION_CONTROL)
}

func TestWatermarkIsTheMinimumOverShards(t *testing.T) {
	cluster := newFakeCluster()
	session := cluster.newSession()
	info := createTenant(t, session, "acme")
	cluster.splitShard(info.ID, "m").watermark, cluster.shards[1].watermark = 40, 50
	watermark, err := session.PinTenant(info).Watermark(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 40, watermark.Watermark)
}

func TestInvalidInputIsRefusedBeforeAnyRequest(t *testing.T) {
	cluster := newFakeCluster()
	session, ctx, key := cluster.newSession(), t.Context(), []byte("k")
	tenant := session.PinTenant(TenantInfo{ID: 1, Name: "acme"})
	keepError := func(_ any, err error) error { return err }
	for index, err := range []error{
		keepError(tenant.Write(ctx, Write{})),
		keepError(tenant.Write(ctx, Write{Key: key, IfAbsent: true, IfMatch: Explicit(1)})),
		keepError(tenant.Write(ctx, Write{Key: key, Value: key, IsDelete: true})),
		keepError(tenant.MultiGet(ctx, nil, ReadOptions{})),
		keepError(tenant.MultiGet(ctx, [][]byte{key, nil}, ReadOptions{})),
		keepError(tenant.ScanPage(ctx, ScanQuery{Limit: -1}, ReadOptions{})),
		keepError(tenant.CreateSnapshot(ctx, 0, OptionalTimestamp{}, false)),
		keepError(session.CreateTenant(ctx, strings.Repeat("a", 129))),
		keepError(session.Tenant("a/b", 0).Get(ctx, key, ReadOptions{})),
		keepError(session.DeleteTenant(ctx, "acme", 0)),
	} {
		require.Equal(t, wire.Code_CODE_INVALID_ARGUMENT, wire.CodeOf(err), "case %d: %v", index, err)
	}
	for index, err := range []error{
		keepError(tenant.Get(ctx, bytes.Repeat(key, keyspace.MaxKeyBytes+1), ReadOptions{})),
		keepError(tenant.Write(ctx, Write{Key: key, Value: make([]byte, keyspace.MaxValueBytes+1)})),
		keepError(tenant.WriteBatch(ctx, make([]Write, MaxBatchLength+1))),
		keepError(tenant.ScanPage(ctx, ScanQuery{Prefix: make([]byte, maxBoundBytes+1)}, ReadOptions{})),
	} {
		require.Equal(t, wire.Code_CODE_TOO_LARGE, wire.CodeOf(err), "case %d: %v", index, err)
	}
	require.Empty(t, cluster.takeOperations())
}
