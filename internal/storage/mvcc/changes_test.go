package mvcc

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// drawChanges writes random versions, and returns the parameters of a scan of their changes.
func drawChanges(t *rapid.T, f *fixture) (since, at hlc.Timestamp, limit int) {
	const lastTimestamp = 40
	for timestamp := hlc.Timestamp(1); timestamp <= lastTimestamp; timestamp++ {
		f.put(rapid.SampledFrom([]string{"a", "a\x00", "ab", "b", "c"}).Draw(t, "key"),
			timestamp, rapid.SampledFrom([][]byte{nil, {}, {1}}).Draw(t, "value"))
	}
	since = hlc.Timestamp(rapid.IntRange(1, lastTimestamp).Draw(t, "since"))
	return since, hlc.Timestamp(rapid.IntRange(int(since), lastTimestamp).Draw(t, "at")), rapid.IntRange(0, 3).Draw(t, "limit")
}

func TestChangesAreTheDifferenceOfTwoScans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, span := newFixture(t, Options{}), keyspace.TenantSpan(testTenant)
		since, at, limit := drawChanges(t, f)
		expected := map[string]string{}
		f.read(func(reader *Reader) {
			before, _ := scanAll(t, reader, span, since, 0)
			after, _ := scanAll(t, reader, span, at, 0)
			for _, item := range before {
				expected[string(item.Key)] = "deleted"
			}
			for _, item := range after {
				expected[string(item.Key)] = fmt.Sprintf("%d %x", item.Timestamp, item.Value)
				if item.Timestamp <= uint64(since) {
					delete(expected, string(item.Key))
				}
			}
		})
		f.sweepAll(testShard, span, hlc.Timestamp(rapid.IntRange(0, int(since)).Draw(t, "watermark")))
		var keys []string
		f.read(func(reader *Reader) {
			for start := []byte{}; start != nil; {
				items, resumeKey, err := reader.ScanPage(keyspace.UserSpan(testTenant, start, nil), ScanOptions{Since: since, At: at, Limit: limit})
				require.NoError(t, err)
				for _, item := range items {
					actual := fmt.Sprintf("%d %x", item.Timestamp, item.Value)
					if item.Deleted {
						actual = "deleted"
					}
					require.Equal(t, expected[string(item.Key)], actual)
					keys = append(keys, string(item.Key))
				}
				start = resumeKey
			}
		})
		require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
	})
}

func TestPageOfChangesEndsAmongUnchangedKeys(t *testing.T) {
	f := newFixture(t, Options{})
	f.write(func(batch *Batch) {
		for index := range 2 * maxScanSteps {
			putVersion(batch, fmt.Sprintf("%06d", index), 1, []byte("value"))
		}
	})
	f.read(func(reader *Reader) {
		items, resumeKey, err := reader.ScanPage(keyspace.TenantSpan(testTenant), ScanOptions{Since: 1, At: 2})
		require.NoError(t, err)
		require.Empty(t, items)
		require.NotNil(t, resumeKey)
	})
}

func (f *fixture) sumScanChecksums(since, at hlc.Timestamp, limit int) (checksums ScanChecksums) {
	f.read(func(reader *Reader) {
		for start := []byte{}; start != nil; {
			var page ScanChecksums
			var err error
			_, start, err = reader.ScanPage(keyspace.UserSpan(testTenant, start, nil),
				ScanOptions{Since: since, At: at, Limit: limit, Checksums: &page})
			require.NoError(f.t, err)
			checksums.Since, checksums.At = checksums.Since+page.Since, checksums.At+page.At
		}
	})
	return checksums
}

func TestScanChecksumsDependOnlyOnVisibleVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, span := newFixture(t, Options{}), keyspace.TenantSpan(testTenant)
		since, at, limit := drawChanges(t, f)
		expected := ScanChecksums{Since: f.sumScanChecksums(0, since, 0).At, At: f.sumScanChecksums(0, at, 0).At}
		f.read(func(reader *Reader) {
			changes, _, err := reader.ScanPage(span, ScanOptions{Since: since, At: at})
			require.NoError(t, err)
			require.Equal(t, len(changes) == 0, expected.Since == expected.At)
		})
		f.sweepAll(testShard, span, hlc.Timestamp(rapid.IntRange(0, int(since)).Draw(t, "watermark")))
		require.Equal(t, expected, f.sumScanChecksums(since, at, limit))
	})
}

// Backups store the checksum, so another value needs another checksumVersion in package backup.
func TestScanChecksumIsStable(t *testing.T) {
	f := newFixture(t, Options{})
	f.put("key", 1, []byte("value"))
	require.Equal(t, ScanChecksums{At: 0x720f530998c606f}, f.sumScanChecksums(0, 1, 0))
}
