package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func (f *fixture) listExpiries(since, until hlc.Timestamp, maxKeyBytes int) (expiries []Expiry, pageCount int) {
	f.read(func(reader *Reader) {
		for span := keyspace.FullSpan(); span.Start != nil; pageCount++ {
			page, resumeKey, err := reader.ListExpiries(span, since, until, maxKeyBytes)
			require.NoError(f.t, err)
			expiries, span.Start = append(expiries, page...), resumeKey
		}
	})
	return expiries, pageCount
}

func FuzzSuffixWithExpiry(f *testing.F) {
	for combination := range uint32(8) {
		f.Add(uint64(combination&1), uint64(combination&2), combination&4)
	}
	f.Fuzz(func(t *testing.T, request, expiresAt uint64, separatedBytes uint32) {
		entry := suffix{timestamp: 7, kind: kindValue, expiresAt: hlc.Timestamp(expiresAt), separatedBytes: separatedBytes}
		if request != 0 {
			entry.request = makeRequestID(request)
		}
		key := entry.appendTo(appendPrefix(nil, tagVersion, testTenant, []byte("key")))
		require.NoError(t, validateEntryKey(key))
		require.Equal(t, entry, decodeSuffix(key))
	})
}

func TestSearchFindsExactlyTheCurrentExpiries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, keys := newFixture(t, Options{ManualFlush: true}), []string{"a", "a\x00", "b", "c"}
		var clock hlc.Timestamp
		newest := map[string]Version{}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				clock++
				key := rapid.SampledFrom(keys).Draw(t, "key")
				newest[key] = Version{Timestamp: clock, Deleted: rapid.Bool().Draw(t, "isDeleted"), ExpiresAt: hlc.Timestamp(rapid.IntRange(0, 4).Draw(t, "expiresAt"))}
				f.write(func(batch *Batch) {
					batch.PutVersion(testShard, testTenant, []byte(key), newest[key], makeRequestID(uint64(clock)))
				})
			},
			"flush": func(t *rapid.T) { require.NoError(t, f.db.Flush()) },
			"sweep": func(*rapid.T) { f.sweepAll(testShard, keyspace.FullSpan(), clock) },
			"": func(t *rapid.T) {
				since, until := hlc.Timestamp(rapid.IntRange(0, 3).Draw(t, "since")), hlc.Timestamp(rapid.IntRange(1, 4).Draw(t, "until"))
				var expected []Expiry
				for _, key := range keys {
					if version := newest[key]; !version.Deleted && since < version.ExpiresAt && version.ExpiresAt <= until {
						expected = append(expected, Expiry{keyspace.MakeKey(testTenant, []byte(key)), version.Timestamp, version.ExpiresAt})
					}
				}
				found, _ := f.listExpiries(since, until, rapid.SampledFrom([]int{1, 1000}).Draw(t, "maxKeyBytes"))
				require.Equal(t, expected, found)
			},
		})
	})
}

func TestSweepRemovesExpiringVersions(t *testing.T) {
	f := newFixture(t, Options{})
	for index, expiresAt := range []hlc.Timestamp{0, 100, 100, 0, 100, 0} {
		f.write(func(batch *Batch) {
			batch.PutVersion(testShard, testTenant, []byte("key"), Version{Timestamp: hlc.Timestamp(1 + index), Value: []byte("v"), ExpiresAt: expiresAt}, makeRequestID(1))
		})
		f.sweepAll(testShard, keyspace.FullSpan(), hlc.Timestamp(1+index))
		require.Equal(t, 1, f.countKeys(makeTagRange(tagVersion)), "the sweep has left an expiring version")
	}
}

func TestKeysWithoutAnExpiryAreNeitherIndexedNorSearched(t *testing.T) {
	const keyCount = 5 * maxScanSteps
	f := newFixture(t, Options{ManualFlush: true})
	f.write(func(batch *Batch) {
		for index := range keyCount {
			putVersion(batch, fmt.Sprintf("%06d", index), 1, []byte("v"))
		}
		batch.PutVersion(testShard, testTenant, []byte("050000-expiring"), Version{Timestamp: 2, ExpiresAt: 9}, keyspace.RequestID{})
	})
	require.NoError(t, f.db.Flush())
	expiries, pageCount := f.listExpiries(0, hlc.Max, 1000)
	require.Len(t, expiries, 1)
	require.Equal(t, 1, pageCount, "the search has read blocks without an expiry")

	collector, key := newExpiryCollector(), suffix{timestamp: 1, kind: kindValue, request: makeRequestID(1), separatedBytes: 1}.appendTo(appendPrefix(nil, tagVersion, testTenant, nil))
	require.NoError(t, collector.AddPointKey(pebble.InternalKey{UserKey: key}, nil))
	property, err := collector.FinishDataBlock(nil)
	require.NoError(t, err)
	require.Empty(t, property)
}
