package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/clustertime"
)

type suspendableClock struct{ monotonic time.Duration }

func (c *suspendableClock) Read() hlc.Reading { return hlc.Reading{Monotonic: c.monotonic} }

// A system suspend advances hlc.Reading.Monotonic (CLOCK_BOOTTIME), but not the runtime's clock (CLOCK_MONOTONIC).
func TestSuspendDuringReportExpiresTheConfirmation(t *testing.T) {
	clock := &suspendableClock{monotonic: time.Hour}
	s := &Store{config: Config{Clock: clustertime.New(clustertime.Config{Source: clock}), Runtime: task.System{}}}
	askedAt := s.ReadMonotonic()
	clock.monotonic += time.Minute
	s.SetSafePoint(100, nil, ExactHolds{})
	s.ConfirmSafePoint(askedAt, 0)
	bound, _ := s.safePoints.getWatermarkBound(keyspace.TenantSpan(7), clock.monotonic)
	require.Equal(t, hlc.Max, bound)
	s.ConfirmSafePoint(s.ReadMonotonic(), 0)
	bound, _ = s.safePoints.getWatermarkBound(keyspace.TenantSpan(7), clock.monotonic)
	require.EqualValues(t, 100, bound)
}
