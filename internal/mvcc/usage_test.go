package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
)

func TestMeasureNewestAgreesWithAScan(t *testing.T) {
	t.Parallel()
	const lastTimestamp = 60
	values := [][]byte{nil, nil, {}, {1}, makeSeparatedValue(1)}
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
			maxSteps := rapid.IntRange(0, 8).Draw(t, "maxSteps")
			f.read(func(reader *Reader) {
				span := keyspace.TenantSpan(testTenant)
				expected, _, err := reader.MeasurePage(span, hlc.Max)
				require.NoError(t, err)
				var total Usage
				for hasMore := true; hasMore; {
					page, resumeKey, err := reader.MeasureNewest(span, maxSteps)
					require.NoError(t, err)
					require.LessOrEqual(t, int(page.KeyCount), max(maxSteps, 1))
					total = Usage{total.KeyCount + page.KeyCount, total.KeyBytes + page.KeyBytes, total.ValueBytes + page.ValueBytes}
					span.Start, hasMore = keyspace.MakeKey(testTenant, resumeKey), resumeKey != nil
				}
				require.Equal(t, expected, total)
			})
		}
	})
}
