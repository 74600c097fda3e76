package keyspace

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The generators draw from small sets, so that equal and adjacent keys are common.
var (
	tenantGenerator  = rapid.SampledFrom([]TenantID{CatalogTenant, 1, 2, 1 << 63, math.MaxUint64 >> 1, math.MaxUint64})
	userKeyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xff}), 0, 2)
	keyGenerator     = rapid.Custom(func(t *rapid.T) Key {
		return MakeKey(tenantGenerator.Draw(t, "tenant"), userKeyGenerator.Draw(t, "userKey"))
	})
	spanGenerator = rapid.Custom(func(t *rapid.T) Span {
		return Span{Start: keyGenerator.Draw(t, "start"), End: rapid.OneOf(rapid.Just[Key](nil), keyGenerator).Draw(t, "end")}
	})
)

func containsKey(span Span, key Key) bool { return span.Contains(key.Tenant(), key.UserKey()) }

// The prefix is part of the stored format.
func TestKeyPrefixIsTheBitReversedTenantID(t *testing.T) {
	require.Equal(t, Key("\xc0\x00\x00\x00\x00\x00\x00\x00k"), MakeKey(3, []byte("k")))
}

func TestKeyRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tenant, userKey := TenantID(rapid.Uint64().Draw(t, "tenant")), rapid.String().Draw(t, "userKey")
		key := MakeKey(tenant, []byte(userKey))
		require.Equal(t, tenant, key.Tenant())
		require.Equal(t, userKey, string(key.UserKey()))
	})
}

func TestCompareEqualsBytewiseOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, other := keyGenerator.Draw(t, "key"), keyGenerator.Draw(t, "other")
		require.Equal(t, bytes.Compare(key, other), key.Compare(other.Tenant(), other.UserKey()))
	})
}

func TestTenantAndUserSpansHoldExactlyTheirKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tenant, key := tenantGenerator.Draw(t, "tenant"), keyGenerator.Draw(t, "key")
		start, end := userKeyGenerator.Draw(t, "start"), userKeyGenerator.Draw(t, "end")
		isInBounds := bytes.Compare(start, key.UserKey()) <= 0 && (len(end) == 0 || bytes.Compare(key.UserKey(), end) < 0)
		require.True(t, containsKey(FullSpan(), key))
		require.Equal(t, key.Tenant() == tenant, containsKey(TenantSpan(tenant), key))
		require.Equal(t, key.Tenant() == tenant && isInBounds, containsKey(UserSpan(tenant, start, end), key))
	})
}

func TestSpanOperationsAgreeWithContains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		span, other, key := spanGenerator.Draw(t, "span"), spanGenerator.Draw(t, "other"), keyGenerator.Draw(t, "key")
		isInBoth := func(key Key) bool { return containsKey(span, key) && containsKey(other, key) }
		require.Equal(t, isInBoth(key), containsKey(span.Intersect(other), key))
		require.Equal(t, !containsKey(span, span.Start), span.IsEmpty())
		require.Equal(t, isInBoth(span.Start) || isInBoth(other.Start), span.Overlaps(other))
	})
}
