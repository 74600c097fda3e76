package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestDirectoryPagesResumeOnlyAtTheTokensOwnKeys(t *testing.T) {
	node := router.New(router.Config{Runtime: task.System{}})
	for _, tenant := range []keyspace.TenantID{ownTenantID, ownTenantID + 1, ownTenantID + 2} {
		for _, span := range []keyspace.Span{keyspace.UserSpan(tenant, nil, []byte("m")), keyspace.UserSpan(tenant, []byte("m"), nil)} {
			node.Learn(&wire.Directory{Routes: []*wire.Route{{Shard: &wire.Descriptor{ShardId: 2, StartKey: span.Start, EndKey: span.End}}}})
		}
	}
	listResumeKeys := func(role wire.TokenRole, start keyspace.Key) (keys []keyspace.Key) {
		for {
			request := &wire.Request{Operation: wire.Operation_OPERATION_DIRECTORY, Key: start}
			start = sendGuarded(t, newTokenPrincipal(role), request, func(request *wire.Request) *wire.Response {
				page, resumeKey := node.ExportDirectoryPage(keyspace.FullSpan().Intersect(keyspace.Span{Start: request.Key, End: request.EndKey}), 1)
				return &wire.Response{Value: wire.Marshal(page), ResumeKey: resumeKey}
			}).ResumeKey
			if len(start) == 0 {
				return keys
			}
			keys = append(keys, start)
		}
	}
	require.Len(t, listResumeKeys(wire.TokenRole_TOKEN_ROLE_ADMIN, nil), 5)
	require.Equal(t, []keyspace.Key{keyspace.MakeKey(ownTenantID, []byte("m"))}, listResumeKeys(wire.TokenRole_TOKEN_ROLE_READ_ONLY, nil))
	require.Empty(t, listResumeKeys(wire.TokenRole_TOKEN_ROLE_MONITOR, nil))
	for _, tenant := range []keyspace.TenantID{ownTenantID + 1, ownTenantID + 2} {
		for _, key := range listResumeKeys(wire.TokenRole_TOKEN_ROLE_READ_ONLY, keyspace.MakeKey(tenant, nil)) {
			require.EqualValues(t, ownTenantID, key.Tenant())
		}
	}
}
