package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// scanPages returns the items of all pages of the test tenant, and the number of pages.
func (f *fixture) scanPages(options ScanOptions) (items []*wire.Item, pageCount int) {
	f.read(func(reader *Reader) {
		for span := keyspace.TenantSpan(testTenant); ; {
			page, resumeKey, err := reader.ScanPage(span, options)
			require.NoError(f.t, err)
			require.LessOrEqual(f.t, len(page), newPage(options.Limit).limit)
			switch items, pageCount = append(items, page...), pageCount+1; {
			case resumeKey == nil:
				return
			case options.IsReverse:
				span.End = keyspace.MakeKey(testTenant, resumeKey)
			default:
				span.Start = keyspace.MakeKey(testTenant, resumeKey)
			}
		}
	})
	return items, pageCount
}

func TestReverseAndKeysOnlyScansAgreeWithAForwardScan(t *testing.T) {
	t.Parallel()
	const lastTimestamp = 80
	values := [][]byte{nil, nil, {}, {1}, {2}, makeSeparatedValue(1), makeSeparatedValue(2)}
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, Options{ManualFlush: true})
		var watermark int
		for timestamp := 1; timestamp <= lastTimestamp; timestamp++ {
			f.put(rapid.StringMatching("[\x00ab]{1,2}").Draw(t, "key"), hlc.Timestamp(timestamp), rapid.SampledFrom(values).Draw(t, "value"))
			switch rapid.IntRange(0, 15).Draw(t, "maintenance") {
			case 7:
				require.NoError(t, f.Flush())
			case 8:
				watermark = rapid.IntRange(watermark, timestamp).Draw(t, "watermark")
				f.sweepAll(testShard, keyspace.FullSpan(), hlc.Timestamp(watermark))
			}
			since := rapid.IntRange(watermark, timestamp).Draw(t, "since")
			at, limit := hlc.Timestamp(rapid.IntRange(since, timestamp).Draw(t, "at")), rapid.IntRange(0, 3).Draw(t, "limit")
			for _, since := range []hlc.Timestamp{0, hlc.Timestamp(since)} {
				expected, _ := f.scanPages(ScanOptions{Since: since, At: at})
				requireScan := func(isReverse, isKeysOnly bool) {
					actual, _ := f.scanPages(ScanOptions{Since: since, At: at, Limit: limit, IsReverse: isReverse, IsKeysOnly: isKeysOnly})
					if isReverse {
						slices.Reverse(actual)
					}
					require.Equal(t, formatItems(expected), formatItems(actual),
						"reverse: %t, keys only: %t, since: %d", isReverse, isKeysOnly, since)
				}
				requireScan(true, false)
				for _, item := range expected {
					item.Value = nil
				}
				requireScan(true, true)
				requireScan(false, true)
			}
		}
	})
}

func TestReversePageWorkIsBoundedAcrossTombstones(t *testing.T) {
	t.Parallel()
	const keyCount = 2 * maxScanSteps
	f := newFixture(t, Options{ManualFlush: true})
	f.putAndDeleteKeys(keyCount)
	f.put("\x00", 3, testValue)
	for range 2 {
		items, pageCount := f.scanPages(ScanOptions{At: 3, IsReverse: true})
		require.Len(t, items, 1)
		require.GreaterOrEqual(t, pageCount, 2*keyCount/maxScanSteps)
		// The second scan meets Pebble tombstones, which no compaction drops.
		require.NoError(t, f.Flush())
		f.sweepAll(testShard, keyspace.FullSpan(), 3)
	}
}

func TestKeysOnlyScanReadsNoBlobFile(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	f, _ := openWithFatalCounter(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, blobFileSuffix) {
			readCount.Add(1)
		}
		return nil
	})), createSeparatedData(t))
	f.put(formatKey(0), 3, makeSeparatedValue(0))
	require.NoError(t, f.Flush())
	for _, options := range []ScanOptions{{}, {IsReverse: true}, {Since: 1}, {Since: 1, IsReverse: true}} {
		options.At, options.IsKeysOnly = hlc.Max, true
		items, _ := f.scanPages(options)
		require.GreaterOrEqual(t, len(items), separatedKeyCount/2)
		require.Zero(t, readCount.Load(), "%+v", options)
	}
	reader := f.NewReader()
	usage, _, err := reader.MeasurePage(keyspace.FullSpan(), hlc.Max)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.Greater(t, usage.ValueBytes, uint64(len(makeSeparatedValue(0))))
	require.Zero(t, readCount.Load())
	f.scanPages(ScanOptions{At: hlc.Max, IsReverse: true})
	require.Positive(t, readCount.Load())
	require.NoError(t, f.Close())
}

func BenchmarkScanPage(b *testing.B) {
	f := newFixture(b, Options{})
	f.write(func(batch *Batch) {
		for number := range 10 * DefaultPageItems {
			putVersion(batch, formatKey(number), 1, bytes.Clone(makeSeparatedValue(number)[:1000]))
		}
	})
	require.NoError(b, f.Flush())
	for _, options := range []ScanOptions{{}, {IsReverse: true}, {IsKeysOnly: true}, {IsReverse: true, IsKeysOnly: true}} {
		options.At = hlc.Max
		b.Run(fmt.Sprintf("reverse=%t/keys_only=%t", options.IsReverse, options.IsKeysOnly), func(b *testing.B) {
			f.read(func(reader *Reader) {
				for b.Loop() {
					items, _, err := reader.ScanPage(keyspace.TenantSpan(testTenant), options)
					require.NoError(b, err)
					require.Len(b, items, DefaultPageItems)
				}
			})
		})
	}
}
