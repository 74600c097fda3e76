package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestTimestampFromTimeIsLowestOfItsMillisecond(t *testing.T) {
	instant := time.UnixMilli(1_600_000_000_123)
	const expected = client.Timestamp(1_600_000_000_123 << 18)
	require.Equal(t, expected, client.TimestampFromTime(instant))
	require.Equal(t, expected, client.TimestampFromTime(instant.Add(time.Millisecond-1)))
	require.True(t, instant.Equal(expected.Time()))
	require.Zero(t, client.TimestampFromTime(time.Time{}), "a time before 1970 must not wrap around")
}

func TestParseTimestampAcceptsDecimalAndRFC3339(t *testing.T) {
	const expected = client.Timestamp(1_600_000_000_123 << 18)
	for _, text := range []string{"419430400032243712", "2020-09-13T12:26:40.123Z", "2020-09-13T14:26:40.1239+02:00"} {
		parsed, err := client.ParseTimestamp(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, parsed, text)
	}
	for _, text := range []string{"", "-1", "18446744073709551616", "2020-09-13", "1969-12-31T23:59:59Z"} {
		_, err := client.ParseTimestamp(text)
		require.ErrorContains(t, err, `timestamp "`+text+`"`)
	}
}
