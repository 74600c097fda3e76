package catalog_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// steppedClock is an hour behind the shards' clock, and unverified, while isStepped is set.
type steppedClock struct {
	hlc.Clock
	isStepped atomic.Bool
}

func (c *steppedClock) Read() hlc.Reading {
	reading := c.Clock.Read()
	if c.isStepped.Load() {
		reading.Wall, reading.IsUnverified = reading.Wall-time.Hour, true
	}
	return reading
}

func runWithSteppedClock(t *testing.T, test func(*fixture, *steppedClock)) {
	runWithFixture(t, func(f *fixture) {
		clock := &steppedClock{Clock: f.clock}
		f.controllerClock = clock
		f.takeOver()
		test(f, clock)
	})
}

func TestUnverifiedClockSetsNoSnapshotExpiry(t *testing.T) {
	runWithSteppedClock(t, func(f *fixture, clock *steppedClock) {
		origin, request := f.newOrigin(), &wire.CreateSnapshotRequest{TtlMs: time.Minute.Milliseconds()}
		clock.isStepped.Store(true)
		_, err := f.catalog.CreateSnapshot(f.ctx, origin, request)
		requireCode(f, wire.Code_CODE_CLOCK_SKEW, err)
		for _, isStepped := range []bool{false, true} { // The repeat of a committed request needs no clock.
			clock.isStepped.Store(isStepped)
			snapshot, err := f.catalog.CreateSnapshot(f.ctx, origin, request)
			require.NoError(f, err)
			require.Equal(f, time.Minute, hlc.Timestamp(snapshot.ExpiresAt).Sub(f.now()).Round(time.Second))
		}
	})
}

func TestUnverifiedClockDoesNotDelayTheSafePoint(t *testing.T) {
	runWithSteppedClock(t, func(f *fixture, clock *steppedClock) {
		before := f.advanceFor(2 * retention)
		clock.isStepped.Store(true)
		f.advanceFor(tick)
		clock.isStepped.Store(false)
		require.Greater(f, f.advanceFor(tick).Timestamp, before.Timestamp)
	})
}
