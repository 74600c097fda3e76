package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestLimitIsTheLowestHoldThatOverlapsTheSpan(t *testing.T) {
	const timestamp hlc.Timestamp = 100
	tenants := rapid.Map(rapid.Uint64Range(0, 7), func(id uint64) keyspace.TenantID { return keyspace.TenantID(id) })
	keys := rapid.Custom(func(t *rapid.T) keyspace.Key {
		return keyspace.MakeKey(tenants.Draw(t, "tenant"), []byte(rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "key")))
	})
	spans := rapid.Custom(func(t *rapid.T) keyspace.Span {
		return keyspace.Span{Start: keys.Draw(t, "start"), End: rapid.OneOf(keys, rapid.Just[keyspace.Key](nil)).Draw(t, "end")}
	}).Filter(func(span keyspace.Span) bool { return !span.IsEmpty() })
	holdLists := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Hold {
		return Hold{Tenant: tenants.Draw(t, "tenant"), Timestamp: hlc.Timestamp(rapid.Uint64Range(1, 120).Draw(t, "timestamp"))}
	}), 0, 6)
	rapid.Check(t, func(t *rapid.T) {
		holds := holdLists.Draw(t, "holds")
		for _, span := range rapid.SliceOfN(spans, 20, 20).Draw(t, "spans") {
			expected := timestamp
			for _, hold := range holds {
				if span.Contains(keyspace.CatalogTenant, nil) || span.Overlaps(keyspace.TenantSpan(hold.Tenant)) {
					expected = min(expected, hold.Timestamp)
				}
			}
			require.Equal(t, expected, newSafePoint(timestamp, holds, 0).getLimit(span))
		}
	})
}
