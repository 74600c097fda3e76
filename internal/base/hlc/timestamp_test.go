package hlc

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTimestampLayout(t *testing.T) {
	instant := time.Date(2027, 1, 2, 3, 4, 5, 6_999_999, time.UTC)
	timestamp := FromTime(instant) + 7
	require.Equal(t, Timestamp(instant.UnixMilli()<<18|7), timestamp)
	require.Equal(t, instant.Truncate(time.Millisecond), timestamp.Time())
	require.Equal(t, uint32(7), timestamp.Logical())

	lastInMillisecond := FromTime(instant) + 1<<LogicalBits - 1
	require.Equal(t, FromTime(instant.Add(time.Millisecond)), lastInMillisecond+1)
}

func TestArithmeticClampsToRange(t *testing.T) {
	require.Zero(t, FromTime(time.Unix(-1, 0)))
	require.Equal(t, maxMilliseconds, FromTime(time.UnixMilli(maxMilliseconds+1)).UnixMilli())
	require.Equal(t, Timestamp(3), Timestamp(3).Add(-time.Hour))
	require.Equal(t, Max, Max.Add(time.Hour))
	require.Equal(t, time.Duration(math.MaxInt64), Max.Sub(0))
	require.Equal(t, time.Duration(math.MinInt64), Timestamp(0).Sub(Max))
}

func TestSubInvertsAdd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestamp := Timestamp(rapid.Uint64Range(1<<50, 1<<63).Draw(t, "timestamp"))
		duration := time.Duration(rapid.Int64Range(-int64(time.Hour), int64(time.Hour)).Draw(t, "duration"))
		sum := timestamp.Add(duration)
		require.Equal(t, duration.Truncate(time.Millisecond), sum.Sub(timestamp))
		require.Equal(t, timestamp.Logical(), sum.Logical())
	})
}

func TestParseAcceptsDecimalAndRFC3339(t *testing.T) {
	for text, expected := range map[string]Timestamp{
		"0":                              0,
		"18446744073709551615":           Max,
		"1970-01-01T00:00:01Z":           1000 << LogicalBits,
		"1970-01-01T01:00:00.0029+01:00": 2 << LogicalBits,
	} {
		actual, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
}

func TestParseNamesTheCauseOfRefusal(t *testing.T) {
	for _, text := range []string{"", "-1", "1.5", " 1", "18446744073709551616", "2027-01-02"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "neither an unsigned 64-bit decimal nor an RFC 3339 time", text)
	}
	for _, text := range []string{"1969-12-31T23:59:59.9999Z", "9999-01-01T00:00:00Z"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "outside the range 1970-01-01T00:00:00Z to ", text)
	}
}

func TestJSONEncodesTimestampAsString(t *testing.T) {
	data, err := json.Marshal(Max)
	require.NoError(t, err)
	require.Equal(t, `"18446744073709551615"`, string(data))
	var decoded Timestamp
	require.NoError(t, json.Unmarshal(data, &decoded))
	require.Equal(t, Max, decoded)
	require.Error(t, json.Unmarshal([]byte(`"now"`), &decoded))
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"", "0", "007", "18446744073709551616", "2027-01-02T03:04:05.678+02:00", "0000-01-01T00:00:00Z", strings.Repeat("\x00", 1000)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		timestamp, err := Parse(text)
		if err != nil {
			require.Less(t, len(err.Error()), 1000, "the error must quote a bounded prefix of text")
			return
		}
		if instant, err := time.Parse(time.RFC3339Nano, text); err == nil {
			require.Equal(t, instant.UnixMilli(), timestamp.UnixMilli())
			require.Zero(t, timestamp.Logical())
		} else {
			require.Equal(t, strings.TrimLeft(text, "0"), strings.TrimLeft(timestamp.String(), "0"))
		}
	})
}
