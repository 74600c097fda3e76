package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// deduplicateWrites makes the cluster answer a repeated request ID with its first result. refuse may answer any other write.
func (c *fakeCluster) deduplicateWrites(refuse func(*wire.Request) *wire.Response) {
	results := map[string]*wire.Response{}
	c.intercept = func(request *wire.Request) *wire.Response {
		if len(request.RequestId) == 0 {
			return nil
		}
		if result := results[string(request.RequestId)]; result != nil {
			return result.CloneVT()
		}
		if refusal := refuse(request); refusal != nil {
			return refusal
		}
		result := c.executeWrite(c.shards[1], request)
		if !isFenced(result) {
			results[string(request.RequestId)] = result.CloneVT()
		}
		return result
	}
}

func TestRepeatedWriteBatchKeepsTheOrderOfAKey(t *testing.T) {
	for _, code := range []wire.Code{
		wire.Code_CODE_OVERLOADED, wire.Code_CODE_DISK_FULL, wire.Code_CODE_LIMIT_EXCEEDED, wire.Code_CODE_INVALID_ARGUMENT,
	} {
		t.Run(code.Name(), func(t *testing.T) {
			cluster, tenant := newTenant(t)
			isRefusing := true
			cluster.deduplicateWrites(func(request *wire.Request) *wire.Response {
				if isRefusing && string(request.Value) == "shipped" {
					return &wire.Response{Code: code}
				}
				return nil
			})
			writes := []Write{
				{Key: []byte("k"), Value: []byte("shipped"), IdempotencyKey: "1"},
				{Key: []byte("k"), Value: []byte("delivered"), IdempotencyKey: "2"},
			}
			first, err := tenant.WriteBatch(t.Context(), writes)
			require.NoError(t, err)
			isRefusing = false
			tenant = cluster.newSession().Tenant(tenant.name, 0) // The first router backs off after CODE_OVERLOADED.
			repeat, err := tenant.WriteBatch(t.Context(), writes)
			require.NoError(t, err)

			require.Equal(t, "delivered", getOutcome(t, tenant, "k", ReadOptions{}))
			require.NoError(t, repeat[0].Err)
			require.Greater(t, repeat[1].Timestamp, repeat[0].Timestamp)
			requireCode(t, code, first[0].Err)
			requireCode(t, code, first[1].Err)
		})
	}
}

func TestWriteBatchContinuesAKeyAfterAPermanentResult(t *testing.T) {
	_, tenant := newTenant(t)
	key := []byte("k")
	results, err := tenant.WriteBatch(t.Context(), []Write{
		{Key: key, IfMatch: Explicit(7)}, {Key: key, Value: key, IsDelete: true}, {Key: key, Value: []byte("last")},
	})
	require.NoError(t, err)
	requireCode(t, wire.Code_CODE_CONDITION_FAILED, results[0].Err)
	requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, results[1].Err)
	require.Equal(t, "last", getOutcome(t, tenant, "k", ReadOptions{}))
}
