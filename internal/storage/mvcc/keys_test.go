package mvcc

import (
	"bytes"
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// compareParts is the order that Pebble assumes: by prefix, then by suffix.
func compareParts(a, b []byte) int {
	return cmp.Or(bytes.Compare(getPrefix(a), getPrefix(b)), bytes.Compare(a[splitKey(a):], b[splitKey(b):]))
}

func FuzzKeyEncoding(f *testing.F) {
	userKeys := []string{"", "\x00", "\x00\x00", "\x00\x01", "\x01", "a", "a\x00", "a\xff", "abc", "b", "b\x00", "\xff\xff"}
	for i, a := range userKeys {
		for j, b := range userKeys {
			f.Add(uint64(1), []byte(a), uint64(i), uint64(1+i*j%5/4), []byte(b), ^uint64(j))
		}
	}
	f.Fuzz(func(t *testing.T, tenantA uint64, keyA []byte, timeA, tenantB uint64, keyB []byte, timeB uint64) {
		entry := suffix{timestamp: hlc.Timestamp(timeA), kind: kindValue, request: makeRequestID(timeB)}
		prefix := appendPrefix(nil, tagVersion, keyspace.TenantID(tenantA), keyA)
		a := entry.appendTo(bytes.Clone(prefix))
		require.NoError(t, validateEntryKey(a))
		require.Equal(t, prefix, getPrefix(a))
		require.Equal(t, entry, decodeSuffix(a))
		require.Equal(t, string(keyA), string(appendUserKey(nil, prefix)))

		positionB := keyspace.MakeKey(keyspace.TenantID(tenantB), keyB)
		keyOrder := bytes.Compare(keyspace.MakeKey(keyspace.TenantID(tenantA), keyA), positionB)
		order := cmp.Or(keyOrder, cmp.Compare(timeB, timeA))
		entry.timestamp = hlc.Timestamp(timeB)
		prefixB := appendPrefix(nil, tagVersion, keyspace.TenantID(tenantB), keyB)
		b := entry.appendTo(bytes.Clone(prefixB))
		require.Equal(t, order, bytes.Compare(a, b))
		require.Equal(t, order, compareParts(a, b))
		require.Equal(t, order >= 0, bytes.Compare(a, appendSeekSuffix(bytes.Clone(prefixB), entry.timestamp)) > 0)
		require.Equal(t, keyOrder <= 0, bytes.Compare(a, appendPrefixEnd(nil, prefixB)) < 0)

		retryKey := suffix{kind: kindRetryApplied}.appendTo(appendRetryPrefix(nil, keyspace.TenantID(tenantA), keyA, entry.request))
		require.NoError(t, validateEntryKey(retryKey))
		require.Equal(t, keyOrder >= 0, makeSpanRange(tagRetry, keyspace.Span{Start: positionB}).contains(retryKey))
		require.Equal(t, keyOrder >= 0, makeSpanRange(tagVersion, keyspace.Span{Start: positionB}).contains(a))

		if order < 0 {
			separator := appendSeparator(nil, a, b)
			for _, compare := range []func(a, b []byte) int{bytes.Compare, compareParts} {
				require.LessOrEqual(t, compare(a, separator), 0)
				require.Negative(t, compare(separator, b))
			}
		}
	})
}
