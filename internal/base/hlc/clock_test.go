package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOffsetStepsOnlyTheWallClock(t *testing.T) {
	const offset = -1000 * time.Hour
	clock := NewSystemClock()
	before := clock.Read()
	clock.SetOffset(offset)
	after := clock.Read()
	require.GreaterOrEqual(t, after.Monotonic, before.Monotonic)
	require.Equal(t, offset, (after.Wall - before.Wall).Round(time.Hour))
	require.Zero(t, (after.Monotonic - before.Monotonic).Round(time.Hour))
}

func TestReadingTimestampTruncatesAndClamps(t *testing.T) {
	require.Equal(t, Timestamp(2<<LogicalBits), Reading{Wall: 2999 * time.Microsecond}.Timestamp())
	require.Zero(t, Reading{Wall: -time.Hour}.Timestamp())
}
