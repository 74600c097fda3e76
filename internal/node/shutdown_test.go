package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopIsDelayedOnlyAfterARecentSuccessfulProbe(t *testing.T) {
	var unready, ready, forgotten shutdownState
	require.Error(t, unready.wrapProbe(func() error { return errors.New("catching up") })())
	require.Zero(t, unready.failProbes(time.Second))

	forgotten.probedAt.Store(new(time.Now().Add(-2 * probeLifetime)))
	require.Zero(t, forgotten.failProbes(time.Second))

	probe := ready.wrapProbe(func() error { return nil })
	require.NoError(t, probe())
	require.Equal(t, time.Second, ready.failProbes(time.Second))
	require.ErrorContains(t, probe(), "the node is stopping")
}
