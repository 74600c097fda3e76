package mvcc

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// scanWithChecksums reads all pages as a shard does, each from a new view, and caches their checksums.
func (f *fixture) scanWithChecksums(span keyspace.Span, options ScanOptions) (items []*wire.Item, sums ScanChecksums, pageCount int) {
	for span.Start != nil {
		f.read(func(reader *Reader) {
			options.Checksums = new(ScanChecksums)
			page, resumeKey, err := reader.ScanPage(span, options)
			require.NoError(f.t, err)
			reader.CacheChecksums(options.Checksums)
			items, pageCount = append(items, page...), pageCount+1
			sums.Since, sums.At = sums.Since+options.Checksums.Since, sums.At+options.Checksums.At
			if resumeKey == nil {
				span.Start = nil
			} else {
				require.Greater(f.t, resumeKey, span.Start.UserKey())
				span.Start = keyspace.MakeKey(span.Start.Tenant(), resumeKey)
			}
		})
	}
	return items, sums, pageCount
}

func (s modelShard) computeChecksum(span keyspace.Span, at hlc.Timestamp) (checksum uint64) {
	tenant := span.Start.Tenant()
	for _, key := range modelKeys {
		if version, isFound := s.get(tenant, key, at); isFound && span.Contains(tenant, []byte(key)) {
			entry := suffix{timestamp: version.Timestamp, kind: kindValue, request: makeRequestID(uint64(version.Timestamp))}
			checksum += hashVersionKey(entry.appendTo(appendPrefix(nil, tagVersion, tenant, []byte(key))))
		}
	}
	return checksum
}

// checkChecksums leaves its checksums in the cache, where the next check finds them after any other operation.
func (m *modelMachine) checkChecksums(t *rapid.T, node *modelNode, state modelShard) {
	for _, tenant := range modelTenants {
		start := rapid.SampledFrom([]string{"", "", "", "a", "a\x01"}).Draw(t, "start")
		span := keyspace.UserSpan(tenant, []byte(start), nil).Intersect(state.span)
		first, second := m.drawReadable(t, state, tenant), m.drawReadable(t, state, tenant)
		options := ScanOptions{Since: min(first, second), At: max(first, second), Watermark: state.watermark}
		if span.IsEmpty() || options.At == 0 {
			continue
		}
		options.Limit = rapid.SampledFrom([]int{0, 0, 1, 3}).Draw(t, "limit")
		items, sums, _ := node.scanWithChecksums(span, options)
		require.Equal(t, ScanChecksums{Since: state.computeChecksum(span, options.Since), At: state.computeChecksum(span, options.At)}, sums)
		require.Equal(t, state.listNetChanges(span, options), formatItems(items))
	}
}

func TestScansOfChangesVisitOnlyChangedKeys(t *testing.T) {
	const keyCount = 3 * maxScanSteps
	var visitedCount atomic.Int64
	span := keyspace.TenantSpan(testTenant)
	f := newFixture(t, Options{ManualFlush: true, Pace: func(float64) { visitedCount.Add(1) }})
	f.putKeys(keyCount, 1)
	require.NoError(t, f.Flush())
	_, previous, _ := f.scanWithChecksums(span, ScanOptions{At: 1, Limit: 500})
	require.Less(t, len(f.checksums.segments), 2*keyCount/segmentSteps, "the pages were not joined")
	for at := hlc.Timestamp(2); at < 5; at++ {
		f.put(fmt.Sprintf("0%d0000", at), at, nil)
		f.put(fmt.Sprintf("0%d5000", at), at, []byte("new"))
		require.NoError(t, f.Flush())
		expected := ScanChecksums{Since: previous.At, At: f.sumScanChecksums(0, at, 0).At}
		visitedCount.Store(0)
		items, sums, pageCount := f.scanWithChecksums(span, ScanOptions{Since: at - 1, At: at})
		require.Equal(t, expected, sums)
		require.Len(t, items, 2)
		require.Equal(t, 1, pageCount)
		f.read(func(reader *Reader) {
			for _, isReverse := range []bool{false, true} {
				unchecked, resumeKey, err := reader.ScanPage(span, ScanOptions{Since: at - 1, At: at, IsReverse: isReverse})
				require.NoError(t, err)
				require.Nil(t, resumeKey)
				require.ElementsMatch(t, formatItems(items), formatItems(unchecked))
			}
		})
		require.Less(t, int(visitedCount.Load()), keyCount/100)
		previous = sums
	}
}

func TestCachedChecksumBelowTheWatermarkIsNotUsed(t *testing.T) {
	f, span := newFixture(t, Options{}), keyspace.TenantSpan(testTenant)
	f.put("key", 1, []byte("old"))
	f.scanWithChecksums(span, ScanOptions{At: 1})
	f.put("key", 2, []byte("new"))
	expected := f.sumScanChecksums(2, 3, 0)
	require.Equal(t, 1, f.sweepAll(testShard, span, 2))
	_, sums, _ := f.scanWithChecksums(span, ScanOptions{Since: 2, At: 3, Watermark: 2})
	require.Equal(t, expected, sums, "the sweep has changed a checksum")
}

func TestOlderViewIgnoresAndAddsNoNewerChecksum(t *testing.T) {
	f, span := newFixture(t, Options{}), keyspace.TenantSpan(testTenant)
	f.put("a", 1, []byte("value"))
	expected := f.sumScanChecksums(1, 1, 0)
	f.read(func(older *Reader) {
		f.put("b", 2, []byte("value"))
		f.scanWithChecksums(span, ScanOptions{At: 2})
		var sums ScanChecksums
		_, _, err := older.ScanPage(span, ScanOptions{Since: 1, At: 1, Checksums: &sums})
		require.NoError(t, err)
		require.Equal(t, expected, ScanChecksums{Since: sums.Since, At: sums.At})
		f.write(func(batch *Batch) { batch.PurgeSpan(span) })
		older.CacheChecksums(&sums)
	})
	_, sums, _ := f.scanWithChecksums(span, ScanOptions{Since: 1, At: 2})
	require.Zero(t, sums)
}

func TestChecksumCacheKeepsLargeSegmentsWithinItsMemory(t *testing.T) {
	const memoryBytes = 4 << 20
	f := newFixture(t, Options{MemoryBytes: memoryBytes})
	f.putKeys(1000, 1)
	f.scanWithChecksums(keyspace.TenantSpan(testTenant), ScanOptions{At: 1})
	for tenant := range keyspace.TenantID(1000) {
		f.scanWithChecksums(keyspace.TenantSpan(testTenant+1+tenant), ScanOptions{At: 1})
	}
	require.LessOrEqual(t, len(f.checksums.segments), memoryBytes/256/segmentOverheadBytes)
	_, isFound := f.checksums.findSegment(makeSpanRange(tagVersion, keyspace.TenantSpan(testTenant)))
	require.True(t, isFound)
}
