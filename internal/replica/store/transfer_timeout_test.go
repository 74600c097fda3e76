package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferTimeoutStaysExtendedWhilePartsArrive(t *testing.T) {
	var timeout transferTimeout
	now := time.Hour
	timeout.recordPart(15*time.Second, now)
	for range 100 {
		now += 10 * time.Second
		timeout.recordPart(time.Millisecond, now)
	}
	require.Equal(t, 30*time.Second, timeout.getDuration(transferIdleTimeout, now))
	require.Equal(t, transferIdleTimeout, timeout.getDuration(transferIdleTimeout, now+time.Minute))
	timeout.recordPart(time.Hour, now)
	require.Equal(t, maxTransferTimeout, timeout.getDuration(transferIdleTimeout, now))
}
