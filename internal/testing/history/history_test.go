package history

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

const testOrigin = Time(1_800_000_000 * time.Second)

func newTestPut() *Record {
	return &Record{
		Kind: KindPut, Tenant: 7, Shard: 3, Key: "parcel-000000000042", Digest: math.MaxUint64, ValueBytes: 300, IdempotencyID: 5,
		Condition: wire.Condition_CONDITION_MATCH, Expected: testOrigin.Timestamp() - 1, After: testOrigin.Timestamp(),
		Timestamp: testOrigin.Add(time.Minute).Timestamp(), Invoked: testOrigin.Add(time.Minute), Returned: testOrigin.Add(time.Minute + time.Millisecond),
	}
}

func writeFile(t *testing.T, header Header, records ...*Record) string {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := Create(path, header)
	require.NoError(t, err)
	for _, r := range records {
		writer.Finish(0, r)
	}
	require.NoError(t, writer.Close())
	return path
}

func TestRecordsSurviveARoundTrip(t *testing.T) {
	records := slices.Repeat([]*Record{
		newTestPut(),
		{Kind: KindGet, Code: wire.Code_CODE_KEY_NOT_FOUND, Key: "\x00\xff", At: hlc.Max, Version: 1, Invoked: testOrigin, Returned: testOrigin},
		{Kind: KindPut, BatchID: 8, Increment: &Increment{Amount: math.MinInt64, Floor: -5, HasFloor: true}, Invoked: 1, Returned: 2},
		{Kind: KindTransaction, BatchID: 8, IdempotencyID: 9, At: 3, Invoked: 1, Returned: 2, Detail: &Detail{ReadRanges: []Range{MakeKeyRange("a"), {}}}},
		{Kind: KindSetQuota, Invoked: 1, Returned: 2, Detail: &Detail{QuotaBytes: 1 << 40}},
		{Kind: KindUsage, Invoked: 1, Returned: 2, Detail: &Detail{Usage: Usage{1, 2, 3}}},
		{Kind: KindScan, Invoked: 1, Returned: 2, Detail: &Detail{IsReverse: true}},
		{Kind: KindScan, IsFinal: true, Invoked: 1, Returned: 2, Detail: &Detail{
			Name: "acme", End: "z", Before: 4, HasMore: true, IsKeysOnly: true, SnapshotID: 9, TTL: time.Hour, SafePoint: 6,
			Items: []Item{{Key: "a", Timestamp: 3, Digest: 8}, {IsDeleted: true}},
		}},
	}, 5000)
	header := Header{RunID: "run", ProcessCount: 1, Seed: math.MaxUint64, Origin: testOrigin}
	loaded := Load(writeFile(t, header, records...))
	require.Equal(t, &History{Headers: []Header{header}, Records: records}, loaded)
}

func TestCallWithoutReturnHasAnUnknownOutcome(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := Create(path, Header{Origin: testOrigin})
	require.NoError(t, err)
	begun := newTestPut()
	begun.Returned, begun.Timestamp = 0, 0
	writer.Begin(begun)
	writer.Finish(writer.Begin(begun), newTestPut())
	require.NoError(t, writer.Close())

	loaded := Load(path)
	require.Equal(t, []*Record{begun, newTestPut()}, loaded.Records)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, loaded.Records[0].Outcome())
}

func TestEveryTruncationAndBitFlipIsADefect(t *testing.T) {
	path := writeFile(t, Header{Origin: testOrigin}, newTestPut())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	requireDefect := func(content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NotEmpty(t, Load(path).Defects)
	}
	for offset := range data {
		requireDefect(data[:offset])
		flipped := slices.Clone(data)
		flipped[offset] ^= 1
		requireDefect(flipped)
	}
	requireDefect(append(slices.Clone(data), 0))
	data[len(magic)] = 9
	requireDefect(data)
	require.ErrorContains(t, Load(path).Defects[0], "format version 9")
}

func TestMissingOrRepeatedFileIsADefect(t *testing.T) {
	first := writeFile(t, Header{RunID: "run", ProcessCount: 2})
	second := writeFile(t, Header{RunID: "run", ProcessIndex: 1, ProcessCount: 2})
	require.Empty(t, Load(first, second).Defects)
	require.ErrorContains(t, Load(first).Defects[0], "no file is from process 1")
	require.ErrorContains(t, Load(first, second, first).Defects[0], "repeats process 0")
	require.ErrorIs(t, Load(first + ".absent").Defects[0], os.ErrNotExist)
}

func BenchmarkWriter(b *testing.B) {
	writer, err := Create(os.DevNull, Header{Origin: testOrigin})
	require.NoError(b, err)
	b.RunParallel(func(iterations *testing.PB) {
		for r := newTestPut(); iterations.Next(); {
			writer.Finish(0, r)
		}
	})
	require.NoError(b, writer.Close())
}
